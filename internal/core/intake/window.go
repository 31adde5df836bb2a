package intake

import (
	"math"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
)

const (
	// TargetQueueDelay is the Delays.Queue from which a window shrinks. Each pass of a shard then has a large batch, so a
	// longer delay would add little to the rate.
	TargetQueueDelay = 11 * time.Millisecond
	// minTargetLatency is the latency below which a window never shrinks, since the queues that it reports then hold other work.
	minTargetLatency = 220 * time.Millisecond
	// maxLatency bounds the queues that Delays.Queue does not show, such as a link's.
	maxLatency = time.Second
	// minWindow is also added once in each latency. That makes leaders which share a bottleneck converge to equal parts of it.
	minWindow = 32
	// maxBaseWindow keeps the sessions of all leaders within a signer's bound, whether three or five nodes share the work. A signer
	// abstains beyond it. That wastes the other two signers' work and leaves cores idle, so the window would grow further.
	maxBaseWindow = dkls.MaxOpenMembers / cluster.Threshold
	// maxGrowth bounds the factor by which a window grows in one latency.
	maxGrowth = 4
	// These are the time constants of window.rate and window.queueDelay, and that with which an unused window shrinks.
	rateTickCount, delayTickCount, decayTickCount = 5, 3, 100
)

// window is the number of one chain's payments that may run. Each completion is replaced by TargetQueueDelay/Delays.Queue
// payments. So it needs no estimate of the time that a payment spends in the network or on disks, which the load itself
// would raise. journal/admission.md has the alternatives.
type window struct {
	size, initialSize, maxSize float64
	// targetLatency is the latency that payments would have at TargetQueueDelay.
	targetLatency time.Duration
	// latency is the recent mean. It changes only gradually, so that neither a stall nor a burst of retries decides what is shed.
	latency time.Duration
	// minLatency is a lower bound for the latency, in case the completions are not typical of the running payments.
	minLatency time.Duration
	// rate is the moving average of the completions in a second.
	rate float64
	// queueDelay is the moving average of Delays.Queue.
	queueDelay time.Duration
	// These describe the completions since the last update.
	latencySum                      time.Duration
	completionCount, emptyTickCount int
}

func newWindow(initialSize float64) window {
	return window{size: initialSize, initialSize: initialSize, maxSize: math.Inf(1), targetLatency: minTargetLatency}
}

func newBaseWindow() window {
	w := newWindow(80)
	w.maxSize = maxBaseWindow
	return w
}

func (w *window) recordCompletion(latency time.Duration) {
	w.latencySum, w.completionCount = w.latencySum+latency, w.completionCount+1
}

// getTickLatency returns the mean latency since the last update. There must be a completion.
func (w *window) getTickLatency() time.Duration {
	return max(w.latencySum/time.Duration(w.completionCount), maxBlockInterval, w.minLatency)
}

// resize precedes endTick. A window that is never resized keeps its initial size.
func (w *window) resize(queueDelay time.Duration) {
	w.queueDelay += (queueDelay - w.queueDelay) / delayTickCount
	if w.completionCount == 0 {
		return
	}
	count := float64(w.completionCount)
	latency, ratio := w.getTickLatency(), min(TargetQueueDelay.Seconds()/w.queueDelay.Seconds(), maxGrowth)
	w.targetLatency = min(max(time.Duration(ratio*float64(latency)), minTargetLatency), maxLatency)
	growth := min(w.targetLatency.Seconds()/latency.Seconds(), maxGrowth)

	// By Little's law, demand is the most that the recent load would run. A larger size says nothing about the capacity.
	demand := max(w.rate, count*ticksPerSecond/2)*w.targetLatency.Seconds() + minWindow
	size := w.size + count*(growth-1+minWindow/w.size)
	switch {
	case size <= demand:
	case growth < 1:
		size -= (size - demand) / delayTickCount
	default:
		size = min(size, max(demand, w.size-(w.size-w.initialSize)/decayTickCount))
	}
	w.size = min(max(size, minWindow), w.maxSize)
}

func (w *window) endTick() {
	w.emptyTickCount++
	if w.completionCount > 0 {
		tickCount := float64(w.emptyTickCount)
		if tickCount > rateTickCount { // A stall says nothing about the rate.
			tickCount = 1
		}
		w.rate, w.emptyTickCount = w.rate+(float64(w.completionCount)*ticksPerSecond-w.rate*tickCount)/rateTickCount, 0
		w.latency = min(max(w.getTickLatency(), w.latency/2), w.latency+replica.TickInterval)
		w.latencySum, w.completionCount = 0, 0
	}
	if w.latency > 0 {
		w.latency = max(w.latency, w.minLatency)
	}
}

// estimateWindowRate returns the rate of runningCount payments by Little's law, after the growth of the window that is due.
// It is infinite before the first completion.
func (w *window) estimateWindowRate(runningCount int) float64 {
	return float64(runningCount) / w.latency.Seconds() * min(max(w.targetLatency.Seconds()/w.latency.Seconds(), 1), maxGrowth)
}

// estimateCPURate returns the rate that the CPUs allow. It is the measured one once a larger window would only add queueing.
func (w *window) estimateCPURate() float64 {
	queueing := w.queueDelay * (minTargetLatency / TargetQueueDelay)
	return w.rate * max(min(w.latency, minTargetLatency).Seconds()/queueing.Seconds(), 1)
}

// getShares leaves a third of the queueing delay to other shards and businesses, and two thirds to other wallets.
func (w *window) getShares() Shares {
	scale := w.targetLatency.Seconds() / minTargetLatency.Seconds()
	return Shares{2 * scale, 2 * scale, scale / 2}
}
