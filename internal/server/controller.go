package server

import (
	"math"
	"time"
)

// journal/overload.md gives the measurements behind these values.
const (
	intervalDuration = 100 * time.Millisecond
	// Rates are means over rateIntervals, and the capacity is the highest rate in historyIntervals.
	rateIntervals    = 4
	historyIntervals = 16

	// roundTripsPerPayment times the round trip to a quorum is the latency that is not queueing delay.
	roundTripsPerPayment = 4
	// A call is slow if its queueing delay exceeds slowDelay.
	slowDelay = 100 * time.Millisecond
	// The allowed delay stays between minAllowedDelay, which batching needs for the peak rate, and
	// maxAllowedDelay, which absorbs a stall.
	minAllowedDelay = 120 * time.Millisecond
	maxAllowedDelay = 700 * time.Millisecond
	// The allowed delay falls while calls are shed and the arrivals exceed the capacity by more than
	// toleratedExcess. It rises while less than that fraction of them is shed.
	toleratedExcess = 0.1

	// No limit applies until calls have been slow for growingIntervals.
	growingIntervals = 3
	// A queue is standing if it is slow for standingIntervals, does not shrink, and exceeds both minimums.
	standingIntervals = 7
	minStandingDelay  = 200 * time.Millisecond
	minStandingQueue  = 512
	minLimit          = 128
)

// interval holds what happened during one intervalDuration.
type interval struct {
	// arrivals includes the calls shed. slowCount includes timeouts, and completions does not.
	arrivals, admissions, completions, fastCount, slowCount int
	// inFlight is the count at the interval's end.
	inFlight int
}

// isSlow is false during a pause, in which nothing ends.
func (i interval) isSlow() bool { return i.slowCount > i.fastCount }

func sumIntervals(intervals []interval) (total interval) {
	for _, past := range intervals {
		total.arrivals += past.arrivals
		total.admissions += past.admissions
		total.completions += past.completions
		total.fastCount += past.fastCount
		total.slowCount += past.slowCount
	}
	return total
}

// controller bounds the queueing delay of one shard's payments, or of all that a node leads.
//
// While calls are slow and arrive faster than they complete, the rate of completions is the capacity,
// and by Little's law capacity times the allowed delay is the in-flight limit. The allowed delay starts
// high, so the backlog of a stall or a failover waits. It falls only while the arrivals exceed the
// capacity, because a long queue then gains nothing.
type controller struct {
	getRoundTrip func() time.Duration

	inFlight  int
	startedAt time.Time
	current   interval
	// history holds the finished intervals, newest first.
	history [historyIntervals]interval

	networkLatency, allowedDelay time.Duration
	// capacity is in calls per second.
	capacity float64
	// slowIntervalCount is the number of consecutive slow intervals since the last probe.
	slowIntervalCount int
	limit             int
	// isFast says that most recent calls had no queueing delay.
	isFast bool
	// heaviestBusiness is the slot of the business with the most calls in flight.
	heaviestBusiness uint16
}

// noLimit is the limit of a controller that sees no overload.
const noLimit = math.MaxInt32

func newController(getRoundTrip func() time.Duration) controller {
	return controller{getRoundTrip: getRoundTrip, allowedDelay: maxAllowedDelay, limit: noLimit}
}

// recordArrival returns the unused part of the limit. When the limit falls, one business's backlog
// beyond its share does not count, or else it would shut out the others while it drains.
func (c *controller) recordArrival(now time.Time, businesses *flowCounts) (room int) {
	c.advance(now)
	c.current.arrivals++
	share := c.limit - c.limit/(shareFactor+1)
	return c.limit - c.inFlight + max(int(businesses[c.heaviestBusiness])-share, 0)
}

func (c *controller) recordAdmission(business uint16, businesses *flowCounts) {
	if businesses[business] > businesses[c.heaviestBusiness] {
		c.heaviestBusiness = business
	}
	c.inFlight++
	c.current.admissions++
}

func (c *controller) recordEnd(now time.Time, latency time.Duration, isCompleted bool) {
	c.advance(now)
	c.inFlight--
	if isCompleted {
		c.current.completions++
	}
	if latency > c.networkLatency+slowDelay {
		c.current.slowCount++
	} else if isCompleted {
		c.current.fastCount++
	}
}

// advance finishes the intervals that ended before now.
func (c *controller) advance(now time.Time) {
	if now.Sub(c.startedAt) < intervalDuration {
		return
	}
	if c.limit == noLimit { // An overload lengthens the measured round trip.
		c.networkLatency = roundTripsPerPayment * c.getRoundTrip()
	}
	if oldest := now.Add(-historyIntervals * intervalDuration); c.startedAt.Before(oldest) {
		c.startedAt = oldest
	}
	for ; now.Sub(c.startedAt) >= intervalDuration; c.startedAt = c.startedAt.Add(intervalDuration) {
		c.current.inFlight = c.inFlight
		copy(c.history[1:], c.history[:])
		c.history[0], c.current = c.current, interval{}
		c.updateLimit()
	}
}

func (c *controller) updateLimit() {
	recent := sumIntervals(c.history[:rateIntervals])
	c.isFast = recent.fastCount > recent.slowCount
	if c.slowIntervalCount++; !c.history[0].isSlow() {
		c.slowIntervalCount = 0
	}
	if c.slowIntervalCount < growingIntervals && c.allowedDelay == maxAllowedDelay {
		c.limit = noLimit
		return
	}
	total := sumIntervals(c.history[:])
	c.updateCapacity(total)
	// A rate far below the capacity is a pause or a failover, and its backlog will drain.
	isWorking := computeRate(recent.completions) > c.capacity/4
	isGrowing := c.history[0].admissions < c.history[0].arrivals || c.inFlight > max(c.history[1].inFlight, c.history[growingIntervals].inFlight)
	if c.allowedDelay == maxAllowedDelay && (!isWorking || !isGrowing && !c.isQueueStanding()) {
		c.limit = noLimit
		return
	}
	c.updateAllowedDelay(recent, total)
	c.limit = max(int(c.capacity*(c.networkLatency+c.allowedDelay).Seconds()), minLimit)
}

// updateCapacity lets the capacity fall under a limit only while the delay is excessive. Otherwise a
// slow disk would lower the rate of completions, that would lower the limit, and so on.
func (c *controller) updateCapacity(total interval) {
	if c.limit == noLimit || c.estimateDelay(computeRate(total.completions*rateIntervals/historyIntervals)) > maxAllowedDelay {
		c.capacity = 0
	}
	for start := range historyIntervals - rateIntervals + 1 {
		c.capacity = max(c.capacity, computeRate(sumIntervals(c.history[start:start+rateIntervals]).completions))
	}
}

func (c *controller) updateAllowedDelay(recent, total interval) {
	if excess := computeRate(recent.arrivals)/c.capacity - 1 - toleratedExcess; excess > 0 && recent.admissions < recent.arrivals {
		c.allowedDelay -= time.Duration(excess * float64(intervalDuration))
	} else if float64(total.arrivals-total.admissions) <= toleratedExcess*float64(total.arrivals) {
		c.allowedDelay += c.allowedDelay / 4
	}
	// The rest of a standing queue may be in clients that have no free connection. A few 429s free
	// some, and the arrivals then show the real load.
	if c.isQueueStanding() {
		c.allowedDelay, c.slowIntervalCount = min(c.allowedDelay, c.estimateDelay(c.capacity)*9/10), 0
	}
	c.allowedDelay = min(max(c.allowedDelay, minAllowedDelay), maxAllowedDelay)
}

func (c *controller) isQueueStanding() bool {
	return c.slowIntervalCount >= standingIntervals && c.estimateDelay(c.capacity) > minStandingDelay &&
		c.inFlight >= max(c.history[standingIntervals/2].inFlight, minStandingQueue)
}

// estimateDelay returns the queueing delay of the calls in flight if they complete at rate.
func (c *controller) estimateDelay(rate float64) time.Duration {
	return time.Duration(float64(c.inFlight)/rate*float64(time.Second)) - c.networkLatency
}

// computeRate converts a count over rateIntervals to a rate per second, which is never zero.
func computeRate(count int) float64 {
	return float64(max(count, 1)) / (rateIntervals * intervalDuration).Seconds()
}
