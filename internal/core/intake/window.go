package intake

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/replica"
)

const (
	// minWindow is also added once in each latency. That makes leaders which share a bottleneck converge to equal parts of it.
	minWindow = 32
	// maxLatency bounds the latency that a window aims for.
	maxLatency = time.Second
	// maxRoundTripCount is about three times the round trips of a payment, which leaves a margin for jitter.
	maxRoundTripCount = 10
	// A payment waits for the CPUs for at most maxInputDelayRatio times Delays.Input.
	maxInputDelayRatio = 300
	// maxWriteCount has the three log writes of a payment, and a margin for jitter.
	maxWriteCount = 4
	// maxUnmaskRatio leaves a margin for jitter. In an overload, Delays.Unmask is under a third of the latency.
	maxUnmaskRatio = 2
	// A round trip or a log write includes at most maxRoundTripInputRatio times Delays.Input.
	maxRoundTripInputRatio = 6
	// maxGrowth bounds the factor by which a window grows in one latency. Idle CPUs allow about that.
	maxGrowth = 4
)

// Delays are a node's recent measurements.
type Delays struct {
	// Input is the mean time until a shard has processed an input.
	Input time.Duration
	// RoundTrip is the lowest recent one to a quorum. It grows with the load.
	RoundTrip time.Duration
	// Write is the time in which a quorum makes a log write durable, after each node's SubtractInputDelay.
	Write time.Duration
	// Unmask is the result of coordinator.Service.MeasureUnmaskDelay.
	Unmask time.Duration
	// WorkerUtilization is the result of peers.View.ComputeWorkerUtilization.
	WorkerUtilization float64
}

// SubtractInputDelay returns the part of a round trip or a log write that a node's Delays.Input does not explain.
func SubtractInputDelay(duration, input time.Duration) time.Duration {
	return max(0, duration-maxRoundTripInputRatio*input)
}

// window is the number of one chain's payments that may run. By Little's law it is the rate of completions times
// targetLatency, so each completion is replaced by targetLatency/latency payments. journal/window-without-an-estimator.md has the alternatives.
type window struct {
	size float64
	// targetLatency is queueingDelay, which keeps every stage busy, plus the time that payments spend off the CPUs.
	targetLatency, queueingDelay time.Duration
	// idleRoundTrip follows Delays.RoundTrip, except for a rise that the load explains. Slow CPUs need larger
	// blocks, so such a rise may add queueingDelay to the target. Beyond that, the load and the target would raise each other.
	idleRoundTrip time.Duration
	// diskTime is what targetLatency allows for log writes, and unmaskTime for a slow operator. The latter includes a write and a round trip.
	diskTime, unmaskTime time.Duration
	// latency is the recent mean. It changes only gradually, so that neither a stall nor a burst of retries decides what is shed.
	latency time.Duration
	// These describe the completions since the last update.
	latencySum      time.Duration
	completionCount int
}

func newWindow(initialSize float64, queueingDelay time.Duration) window {
	return window{size: initialSize, targetLatency: queueingDelay, queueingDelay: queueingDelay}
}

func (w *window) recordCompletion(latency time.Duration) {
	w.latencySum, w.completionCount = w.latencySum+latency, w.completionCount+1
}

// update runs once in each tick.
func (w *window) update(delays Delays, runningCount int) {
	if w.completionCount == 0 {
		return
	}
	count, latency := float64(w.completionCount), max(w.latencySum/time.Duration(w.completionCount), maxBlockInterval)
	w.idleRoundTrip = min(max(w.idleRoundTrip, SubtractInputDelay(delays.RoundTrip, delays.Input)), delays.RoundTrip)
	networkTime := min(maxRoundTripCount*delays.RoundTrip, maxRoundTripCount*w.idleRoundTrip+w.queueingDelay)
	w.diskTime, w.unmaskTime = maxWriteCount*delays.Write, maxUnmaskRatio*delays.Unmask
	w.targetLatency = min(w.queueingDelay+max(networkTime+w.diskTime, w.unmaskTime, maxGrowth*(latency-maxInputDelayRatio*delays.Input)), maxLatency)
	growth := min(w.targetLatency.Seconds()/latency.Seconds(), maxGrowth) - 1 + minWindow/w.size
	// A window that the demand does not fill says nothing about the capacity.
	maxSize := max(w.size, count*w.targetLatency.Seconds()/replica.TickInterval.Seconds())
	if w.latency > w.targetLatency {
		maxSize = min(maxSize, 2*(float64(runningCount)+count))
	}
	w.size = max(min(w.size+count*growth, maxSize), minWindow)
	w.latency = min(max(latency, w.latency/2), w.latency+replica.TickInterval)
	w.latencySum, w.completionCount = 0, 0
}

// getShares leaves a third of the queueing delay to other shards and businesses, and two thirds to other wallets.
func (w *window) getShares() Shares {
	scale := w.targetLatency.Seconds() / w.queueingDelay.Seconds()
	return Shares{2 * scale, 2 * scale, scale / 2}
}
