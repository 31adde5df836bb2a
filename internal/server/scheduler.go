package server

import (
	runtimemetrics "runtime/metrics"
	"time"
)

// schedulerProbe measures how long this process's goroutines wait for a CPU.
type schedulerProbe struct {
	sample     [1]runtimemetrics.Sample
	count, sum float64
}

// measureDelay returns the mean wait since the previous call.
func (p *schedulerProbe) measureDelay() time.Duration {
	p.sample[0].Name = "/sched/latencies:seconds"
	runtimemetrics.Read(p.sample[:])
	histogram := p.sample[0].Value.Float64Histogram()
	var count, sum float64
	for i, bucketCount := range histogram.Counts {
		count += float64(bucketCount)
		sum += float64(bucketCount) * max(histogram.Buckets[i], 0) // The first bucket starts at -Inf.
	}
	meanSeconds := (sum - p.sum) / max(count-p.count, 1)
	p.count, p.sum = count, sum
	return time.Duration(meanSeconds * float64(time.Second))
}
