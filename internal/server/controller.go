package server

import (
	"cmp"
	"time"
)

// journal/overload.md gives the measurements behind these values.
const (
	intervalDuration = 100 * time.Millisecond
	// slowLatency is the latency target, and the queueing delay that an overload is allowed to add.
	slowLatency = 100 * time.Millisecond
	// toleratedStall is the backlog, in time, that a garbage collection may leave.
	toleratedStall = 400 * time.Millisecond
	// excessiveLatency is more than any healthy deployment takes, a wide-area one included.
	excessiveLatency = 600 * time.Millisecond

	// saturatedDelay is a mean wait for a CPU that a process reaches only when it has too little.
	saturatedDelay = time.Millisecond

	// growthIntervals of a growing queue, or standingIntervals of a standing one, are an overload.
	growthIntervals   = 4
	standingIntervals = 10
	// rateIntervals is the number of intervals over which rates are averaged.
	rateIntervals = 5
	// baseWindowIntervals is half the time for which the base latency is remembered.
	baseWindowIntervals = 300
	minSampleCount      = 8

	// A queue shorter than minSaturatedQueue is never an overload, however slow the machine is, and
	// one shorter than minOverloadQueue only if the CPUs are saturated.
	minSaturatedQueue = 192
	minOverloadQueue  = 512
	minLimit          = 128
	minMemberLimit    = 32
	// maxMemberLimit applies at all times. It bounds the queue that one wallet builds before an
	// overload is detected, and lets 10,000 payments a second wait for 400 ms.
	maxMemberLimit = 4096
	minBaseLatency = 10 * time.Millisecond
)

// interval holds what happened during one intervalDuration. Arrivals include the calls shed, apart
// from suspectShed.
type interval struct {
	arrivals, completions, slowCompletions int
	latencySum                             time.Duration
	// suspectArrivals come from the wallet with the most calls in flight, and the runawayLimiter shed
	// suspectShed more of its calls.
	suspectArrivals, suspectShed int
	// inFlight is the count at the interval's end, and maxMemberCount the most that one wallet held.
	inFlight, maxMemberCount int
	schedulerDelay           time.Duration
}

// sumIntervals adds up the counts of completions and of the suspect's calls.
func sumIntervals(intervals []interval) (total interval) {
	for _, past := range intervals {
		total.completions += past.completions
		total.slowCompletions += past.slowCompletions
		total.latencySum += past.latencySum
		total.suspectArrivals += past.suspectArrivals
		total.suspectShed += past.suspectShed
	}
	return total
}

func (i *interval) getMeanLatency() time.Duration {
	return i.latencySum / time.Duration(max(i.completions, 1))
}

// isCongested is false during a pause, in which nothing completes.
func (i *interval) isCongested() bool {
	return 2*i.slowCompletions > i.completions || i.completions > 0 && i.maxMemberCount >= maxMemberLimit
}

// controller detects an overload and sets the in-flight limits while it lasts.
//
// High latency alone is not an overload: a failover, a distant quorum and a slow machine cause it
// too. An overload is a queue that does not shrink although calls complete. The rate of completions
// is then the capacity, and by Little's law that rate times a latency target is the limit. The
// overload ends when the arrivals fit into that capacity and the CPUs are not saturated.
type controller struct {
	// measureSchedulerDelay returns the mean wait for a CPU since its previous call.
	measureSchedulerDelay func() time.Duration
	// minQueue and maxBaseLatency, unless zero, replace minOverloadQueue and excessiveLatency as bounds.
	// Calls that cost milliseconds need lower ones to be answered within 2 s during an overload.
	minQueue       int
	maxBaseLatency time.Duration

	startedAt time.Time
	current   interval
	// history holds the finished intervals, newest first.
	history [standingIntervals + 1]interval

	// baseLatencies are the lowest mean latencies of an interval in this window and the previous one.
	baseLatencies       [2]time.Duration
	baseWindowRemaining int

	isOverloaded bool
	// capacity is the highest rate of completions, per second, during this overload.
	capacity float64

	runaway runawayLimiter
}

// recordArrival reports whether the call must be shed as a runaway's. isSuspect marks a call of the
// wallet with the most calls in flight, and memberCount is the number that the call's wallet has.
func (c *controller) recordArrival(now time.Time, inFlight, memberCount int, isSuspect bool) (isShed bool) {
	c.advance(now, inFlight)
	if isSuspect {
		if c.runaway.limit > 0 && memberCount >= c.runaway.limit {
			c.current.suspectShed++
			return true
		}
		c.current.suspectArrivals++
	}
	c.current.arrivals++
	c.current.maxMemberCount = max(c.current.maxMemberCount, memberCount)
	return false
}

func (c *controller) recordCompletion(now time.Time, inFlight int, latency time.Duration) {
	c.advance(now, inFlight)
	c.current.completions++
	c.current.latencySum += latency
	if latency > slowLatency {
		c.current.slowCompletions++
	}
}

// advance finishes the intervals that ended before now.
func (c *controller) advance(now time.Time, inFlight int) {
	if now.Sub(c.startedAt) < intervalDuration {
		return
	}
	schedulerDelay := c.measureSchedulerDelay()
	if oldest := now.Add(-time.Duration(len(c.history)) * intervalDuration); c.startedAt.Before(oldest) {
		c.startedAt = oldest
	}
	for ; now.Sub(c.startedAt) >= intervalDuration; c.startedAt = c.startedAt.Add(intervalDuration) {
		c.current.inFlight, c.current.schedulerDelay = inFlight, schedulerDelay
		copy(c.history[1:], c.history[:])
		c.history[0], c.current = c.current, interval{}
		c.updateBaseLatency()
		c.runaway.update(c.history[:], c.isOverloaded)
		c.updateState()
	}
}

// updateBaseLatency forgets nothing during an overload, when every sample includes a queue. It skips
// an interval in which few of the admitted calls completed, because those are the quick kinds, such
// as retries and refusals.
func (c *controller) updateBaseLatency() {
	if growth := c.history[0].inFlight - c.history[1].inFlight; c.history[0].completions < max(growth, minSampleCount) {
		return
	}
	if !c.isOverloaded {
		if c.baseWindowRemaining--; c.baseWindowRemaining < 0 {
			c.baseLatencies, c.baseWindowRemaining = [2]time.Duration{0, c.baseLatencies[0]}, baseWindowIntervals
		}
	}
	mean := max(c.history[0].getMeanLatency(), minBaseLatency)
	c.baseLatencies[0] = min(cmp.Or(c.baseLatencies[0], mean), mean)
}

func (c *controller) getBaseLatency() time.Duration {
	return min(cmp.Or(c.baseLatencies[0], minBaseLatency), cmp.Or(c.baseLatencies[1], excessiveLatency), cmp.Or(c.maxBaseLatency, excessiveLatency))
}

func (c *controller) updateState() {
	if !c.isOverloaded {
		if c.isQueueStarved() || c.history[0].inFlight >= cmp.Or(c.minQueue, minOverloadQueue) && (c.isQueueGrowing() || c.isQueueStanding()) {
			c.isOverloaded, c.capacity = true, c.measurePeakRate()
		}
		return
	}
	arrivalRate, completionRate := c.measureRates(rateIntervals)
	c.capacity = max(c.capacity, completionRate)
	c.isOverloaded = arrivalRate >= 0.95*c.capacity || countSaturated(c.history[:rateIntervals]) > rateIntervals/2
}

func (c *controller) measureRates(intervalCount int) (arrivalRate, completionRate float64) {
	seconds := (time.Duration(intervalCount) * intervalDuration).Seconds()
	for _, past := range c.history[:intervalCount] {
		arrivalRate += float64(past.arrivals) / seconds
		completionRate += float64(past.completions) / seconds
	}
	return arrivalRate, completionRate
}

// measurePeakRate returns the highest rate of completions over growthIntervals in history. The newest
// rate is too low if a garbage collection or a burst of TLS handshakes is taking the CPUs.
func (c *controller) measurePeakRate() float64 {
	peak := 0
	for start := range len(c.history) - growthIntervals + 1 {
		peak = max(peak, sumIntervals(c.history[start:start+growthIntervals]).completions)
	}
	return float64(peak) / (growthIntervals * intervalDuration).Seconds()
}

func countSaturated(intervals []interval) (count int) {
	for _, past := range intervals {
		if past.schedulerDelay > saturatedDelay {
			count++
		}
	}
	return count
}

// isQueueStarved detects a lack of CPU. Arrivals and completions are then erratic, and much of the
// queue is outside the gate, in sockets and in clients that wait for a connection. So this rule
// sums the intervals and asks for no growth. A garbage collection saturates few cores for several
// intervals, so the queue must also be longer than one leaves, or the saturation must outlast one.
func (c *controller) isQueueStarved() bool {
	total, inFlight := sumIntervals(c.history[:growthIntervals]), c.history[0].inFlight
	return countSaturated(c.history[:growthIntervals]) >= growthIntervals-1 &&
		total.isCongested() && total.getMeanLatency() > 2*c.getBaseLatency() &&
		inFlight >= minSaturatedQueue && 10*inFlight >= 9*c.history[growthIntervals-1].inFlight &&
		(c.isQueueLong() || countSaturated(c.history[:]) == len(c.history) && c.history[standingIntervals-1].isCongested())
}

// isQueueLong compares the queue with the peak rate. After an idle period that rate is unknown, and a
// wide-area pipeline that is filling looks the same, so only an excessive latency counts.
func (c *controller) isQueueLong() bool {
	if c.history[standingIntervals].completions == 0 {
		return c.history[0].getMeanLatency() > excessiveLatency
	}
	return float64(c.history[0].inFlight) > c.measurePeakRate()*(c.getBaseLatency()+toleratedStall).Seconds()
}

// isQueueGrowing detects a sudden overload. The few completions of a failover do not count as
// working at capacity, so each interval must complete half as much as the oldest one in history.
func (c *controller) isQueueGrowing() bool {
	earlierCompletions := c.history[standingIntervals].completions
	for _, past := range c.history[:growthIntervals] {
		if !past.isCongested() || 4*past.arrivals <= 5*past.completions || 2*past.completions < earlierCompletions {
			return false
		}
	}
	// A rising load fills a wide-area pipeline in the same way, but at the base latency.
	return c.history[0].getMeanLatency() > 3*c.getBaseLatency()/2 && c.isQueueLong()
}

// isQueueStanding detects a mild overload, a loss of capacity, and a single wallet that keeps a long
// queue filled from a fixed number of connections.
func (c *controller) isQueueStanding() bool {
	newest := &c.history[0]
	for _, past := range c.history[:standingIntervals] {
		if !past.isCongested() || 10*newest.inFlight < 9*past.inFlight {
			return false
		}
	}
	latency := newest.getMeanLatency()
	return latency > excessiveLatency || newest.maxMemberCount >= minOverloadQueue && latency > 2*c.getBaseLatency()
}

// computeLimits allows all wallets a queue of slowLatency, which batching needs for the peak rate,
// and one wallet only as much as adds half the base latency.
func (c *controller) computeLimits() (limit, memberLimit int) {
	base := c.getBaseLatency()
	limit = int(c.capacity * (base + max(base, slowLatency)).Seconds())
	memberLimit = int(c.capacity * (3 * base / 2).Seconds())
	return max(limit, minLimit), min(max(memberLimit, minMemberLimit), maxMemberLimit)
}
