// Package latency has the histograms in which a node records how long its steps take.
package latency

import (
	"slices"
	"sync/atomic"
	"time"
)

// bounds are the inclusive upper bounds of a histogram's buckets, in seconds.
var bounds = [...]float64{0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 0.35, 0.5, 1, 2}

// Histogram counts durations. The zero value is empty, and it is safe for concurrent use.
type Histogram struct {
	// counts is not cumulative. Its last element counts what exceeds all bounds.
	counts          [len(bounds) + 1]atomic.Uint64
	sumMicroseconds atomic.Int64
}

// Record adds one duration.
func (h *Histogram) Record(duration time.Duration) { h.RecordMany(duration, 1) }

// RecordMany adds count equal durations.
func (h *Histogram) RecordMany(duration time.Duration, count int) {
	bucket, _ := slices.BinarySearch(bounds[:], duration.Seconds())
	h.counts[bucket].Add(uint64(count))
	h.sumMicroseconds.Add(duration.Microseconds() * int64(count))
}

// Snapshot is a histogram in the form that Prometheus expects, in seconds.
type Snapshot struct {
	Count uint64
	Sum   float64
	// Buckets maps each upper bound to a cumulative count.
	Buckets map[float64]uint64
}

// GetSnapshot returns all that has been recorded.
func (h *Histogram) GetSnapshot() Snapshot {
	snapshot := Snapshot{Sum: float64(h.sumMicroseconds.Load()) / 1e6, Buckets: make(map[float64]uint64, len(bounds))}
	for i := range h.counts {
		snapshot.Count += h.counts[i].Load()
		if i < len(bounds) {
			snapshot.Buckets[bounds[i]] = snapshot.Count
		}
	}
	return snapshot
}
