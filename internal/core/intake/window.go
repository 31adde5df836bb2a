package intake

import (
	"cmp"
	"time"
)

const (
	// minWindow is added to every measured window. That makes leaders which share a bottleneck converge to equal parts of it.
	minWindow = 32
	// idleQueueingDelay replaces window.queueingDelay while the node's CPUs are not what delays its payments.
	idleQueueingDelay = 500 * time.Millisecond
	// maxLatency bounds the latency that a window aims for.
	maxLatency = time.Second
	// The CPUs are what delays payments unless these take maxInputDelayRatio times as long as an input to a shard.
	maxInputDelayRatio = 100
)

// A sample describes the payments that completed during about one latency.
type sample struct {
	rate    float64
	latency time.Duration
	// signingLatency omits retries and refusals, which skip round trips. Without a new payment, it is that of the previous sample.
	signingLatency time.Duration
	// isSaturated says that rate shows the capacity, and not the demand.
	isSaturated bool
}

// window is the number of one chain's payments that may run. By Little's law it is the measured rate of completions
// times the latency that it aims for. journal/flow-control.md has the alternatives.
type window struct {
	size, initialSize int
	// queueingDelay is the latency beyond baseLatency that keeps every stage of the pipeline busy.
	queueingDelay time.Duration
	// baseLatency is the latency that the network and the disks cause.
	baseLatency time.Duration
	// latency is the lower of the two latest samples, so that one stall changes nothing.
	latency       time.Duration
	targetLatency time.Duration
	// queueingFraction is the part of size that is not needed to cover baseLatency.
	queueingFraction float64

	previous                       sample
	sampleStart, firstCompletionAt time.Duration
	latencySum, signingLatencySum  time.Duration
	completionCount, signingCount  int
	// hasDrained says that, at some time since sampleStart, no payment waited.
	hasDrained bool
}

func newWindow(initialSize int, queueingDelay time.Duration) window {
	return window{size: initialSize, initialSize: initialSize, queueingDelay: queueingDelay, queueingFraction: 1}
}

func (w *window) recordCompletion(now, latency time.Duration) {
	if w.completionCount++; w.completionCount == 1 {
		w.firstCompletionAt = now
	}
	w.latencySum += latency
}

// recordSigning follows recordCompletion for a request that was neither a retry nor refused at once.
func (w *window) recordSigning(latency time.Duration) {
	w.signingLatencySum += latency
	w.signingCount++
}

// update may enlarge the window at any time, and shrink it at the end of a sample. inputDelay is the mean time in which a
// shard processes an input.
func (w *window) update(now, inputDelay time.Duration, runningCount int) {
	if w.completionCount == 0 {
		return
	}
	elapsed, current := now-w.sampleStart, sample{latency: max(1, w.latencySum/time.Duration(w.completionCount))}
	w.latency = min(current.latency, cmp.Or(w.previous.latency, current.latency))
	if current.signingLatency = w.previous.signingLatency; w.signingCount > 0 {
		current.signingLatency = w.signingLatencySum / time.Duration(w.signingCount)
	}
	signingLatency := min(current.signingLatency, cmp.Or(w.previous.signingLatency, current.signingLatency))
	minDuration := max(current.latency, signingLatency)
	current.rate = float64(w.completionCount) / max(elapsed, minDuration).Seconds()
	isBusy, queueingDelay, size := inputDelay*maxInputDelayRatio > cmp.Or(signingLatency, w.latency), w.queueingDelay, minWindow
	if !isBusy {
		queueingDelay, size = idleQueueingDelay, w.initialSize
	}
	w.baseLatency = cmp.Or(w.baseLatency, signingLatency)
	w.targetLatency = min(w.baseLatency*3/2+queueingDelay, maxLatency)
	w.queueingFraction = queueingDelay.Seconds() / w.targetLatency.Seconds()
	size += int(max(current.rate, w.previous.rate) * w.targetLatency.Seconds())
	if w.size = max(size, w.size); elapsed < minDuration || now-w.firstCompletionAt < min(current.latency, w.targetLatency) {
		return // One sample takes all the payments that a stall has delayed.
	}
	if w.completionCount < runningCount/2 && elapsed < w.targetLatency {
		return // These may be only retries, which complete at once.
	}
	weight := min(elapsed.Seconds()/w.targetLatency.Seconds(), 1) / 2
	if current.isSaturated = !w.hasDrained || current.latency > w.targetLatency; current.isSaturated && w.previous.isSaturated {
		w.size = max(size, int(float64(w.size)*(1-weight)))
	}
	if !isBusy || signingLatency < w.baseLatency {
		w.baseLatency += time.Duration(float64(signingLatency-w.baseLatency) * weight / 2)
	}
	w.previous, w.sampleStart, w.latencySum, w.completionCount, w.hasDrained = current, now, 0, 0, false
	w.signingLatencySum, w.signingCount = 0, 0
}

// getShares leaves a third of the queueing delay to other shards and businesses, and two thirds to other wallets.
func (w *window) getShares() Shares {
	return Shares{2 / w.queueingFraction, 2 / w.queueingFraction, 0.5 / w.queueingFraction}
}
