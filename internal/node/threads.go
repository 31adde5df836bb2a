package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"time"

	"github.com/cuvane/cuvane/internal/usage"
)

const (
	threadTuningInterval = 250 * time.Millisecond
	minThreadCount       = 4
	// The node adds threads when they are busier than maxUtilization, and aims for targetUtilization.
	targetUtilization, maxUtilization = 0.7, 0.8
	// spareIntervalCount intervals in a row must have had a thread to spare before one is removed.
	spareIntervalCount = 4
)

// threadTuner fits GOMAXPROCS to the load. Go wakes an idle processor for nearly every event, and it
// then spins and sleeps again, which costs a moderately loaded node about 7% for each spare thread
// (journal/scheduling.md).
type threadTuner struct {
	count, maxCount int
	spareCount      int
}

// update returns the thread count for the next interval, given the cores used in the last.
func (t *threadTuner) update(usedCores float64) int {
	neededCount := min(max(int(math.Ceil(usedCores/targetUtilization)), minThreadCount), t.maxCount)
	if t.spareCount++; neededCount >= t.count {
		t.spareCount = 0
	}
	switch {
	case usedCores > maxUtilization*float64(t.count):
		t.count = min(neededCount+1, t.maxCount) // The load may be more than the threads could show.
	case t.spareCount >= spareIntervalCount:
		t.count, t.spareCount = (t.count+neededCount)/2, 0
	}
	return t.count
}

// newThreadTuner returns a function to call every threadTuningInterval. GOMAXPROCS never exceeds its
// present value.
func newThreadTuner() func(context.Context) error {
	tuner := threadTuner{count: runtime.GOMAXPROCS(0), maxCount: runtime.GOMAXPROCS(0)}
	var previous usage.Sample
	var previousTime time.Time
	return func(context.Context) error {
		sample, now := usage.ReadProcess(os.Getpid()), time.Now()
		if previous.CPUSeconds != nil && sample.CPUSeconds != nil {
			runtime.GOMAXPROCS(tuner.update((*sample.CPUSeconds - *previous.CPUSeconds) / now.Sub(previousTime).Seconds()))
		}
		previous, previousTime = sample, now
		return nil
	}
}
