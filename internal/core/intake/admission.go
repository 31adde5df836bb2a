package intake

import (
	"math"
	"time"
)

const (
	// maxWaitingCount bounds each class, and the calls that await verification.
	maxWaitingCount = 1 << 17
	// answerTimeout is the time within which an admitted call should have its result.
	answerTimeout = 1600 * time.Millisecond
	// limitedAnswerTimeout replaces it while OT limits the rate. That begins with a restart, whose backlog is older than the
	// node can see, because clients have repeated their calls.
	limitedAnswerTimeout = 1100 * time.Millisecond
	// standingDelay is how long a call may wait in a lasting overload. A longer wait serves no more calls.
	standingDelay = 100 * time.Millisecond
	// An overload outlasts a shed call by overloadTimeout, because shedding itself ends a backlog.
	overloadTimeout = 500 * time.Millisecond
	// A backlog shows the rate of the CPUs only after measurementTime and growthRoundCount latencies, because the window and
	// the batches must first grow.
	measurementTime, growthRoundCount = 200 * time.Millisecond, 3
	// Once admitted, a call is shed only if it would be late at errorMargin times the estimated rate.
	errorMargin = 2
)

// An arrival is what admission knows about a call.
type arrival struct {
	path   Path
	source Source
	// age is the time since a node has received the call.
	age time.Duration
	// isCopy says that the same signed payment waits or runs. It adds no work, and its 429 could end the client's call.
	isCopy bool
	// unverifiedCount is the number of calls that are verified before it.
	unverifiedCount int
}

// getUnverifiedPath returns the call's path in class.unverified. Forged calls thus count only against their own connection.
func (a *arrival) getUnverifiedPath() Path {
	return Path{a.source.GetID(), a.path[0] ^ a.path[1], a.path[2]}
}

// estimateCapacity returns the commands that can start in a second. It errs on the high side, since that sheds no burst.
func (c *class) estimateCapacity() float64 {
	_, runningCount := c.queue.GetCosts()
	capacity := c.window.estimateWindowRate(max(runningCount, c.getWindowSize()*2/3, 1))
	if c.chain != 0 && c.serviceTime-c.queue.root.backlogStart > measurementTime+growthRoundCount*c.idleLatency {
		return min(capacity, c.window.estimateCPURate())
	}
	return capacity
}

// getMaxWait returns the wait after which a call would probably not finish in time.
func (c *class) getMaxWait() time.Duration {
	timeout := answerTimeout
	if c.limit.estimate != math.MaxInt || c.limit.pauseTicks > 0 {
		timeout = limitedAnswerTimeout
	}
	return max(timeout-c.window.latency, 2*standingDelay)
}

// shouldShed reports whether a call would wait for too long, at margin times the estimated rates. A burst may fill getMaxWait.
// A backlog that has lasted for as long as it leaves to spare, and is still growing, is an overload and may fill standingDelay.
func (c *class) shouldShed(a *arrival, margin float64) bool {
	waitingCount, _ := c.queue.GetCosts()
	if waitingCount >= maxWaitingCount {
		return true
	} else if a.isCopy || !c.queue.root.hasBacklog(c.serviceTime) {
		return false
	}
	// A 429 would come late for a call that has already waited, as for a leader. It counts as admitted, and later calls are shed instead.
	isNew := a.age < standingDelay/2
	if !isNew {
		margin = errorMargin
	}
	_, ownUnverifiedCount := c.unverified.countAheadInTenant(a.getUnverifiedPath())
	tenant, tenantCount, totalCount := c.queue.countAhead(a.path, ownUnverifiedCount)
	capacity, maxWait := margin*c.estimateCapacity(), (c.getMaxWait() - a.age).Seconds()
	wait := float64(totalCount+ownUnverifiedCount) / capacity
	slack := maxWait - float64(totalCount+max(ownUnverifiedCount, a.unverifiedCount))/capacity
	if tenant == nil {
		return slack < 0
	}

	// The later calls of other tenants pass this one. It gets the rate that they leave, and at least that of overdue calls.
	isPassed := float64(totalCount) > maxWait*(capacity-c.rates.getPassingRate(a.path)) && float64(tenantCount) > maxWait*capacity*overdueShare

	backlogStart := c.contendedSince
	if tenant.hasBacklog(c.serviceTime) {
		backlogStart = min(backlogStart, tenant.backlogStart)
	}
	isOverloaded := (c.serviceTime-backlogStart).Seconds() > max(slack, overloadTimeout.Seconds()) && c.rates.arrivals*margin > capacity
	isShed := slack < 0 || isNew && (isPassed || isOverloaded && wait > standingDelay.Seconds())
	if isShed && tenant.waitingCost > 0 {
		tenant.overloadedUntil = c.serviceTime + overloadTimeout
		c.queue.root.overloadedUntil = tenant.overloadedUntil
		c.rates.removeTenant(a.path)
	}
	return isShed
}

// updateBacklog runs once in each tick. A backlog that many tenants share is that of each, since their own ones may be short.
func (c *class) updateBacklog() {
	if !c.queue.root.hasBacklog(c.serviceTime) {
		c.idleLatency = c.window.latency
	}
	if c.queue.countWaitingTenants() > BusinessesPerWindow {
		c.lastContendedAt = c.serviceTime
	} else if c.serviceTime >= min(c.queue.root.overloadedUntil, c.lastContendedAt+overloadTimeout) {
		c.contendedSince = c.serviceTime
	}
}

// countUnverified makes s count in a backlog at once. Otherwise a tenant whose backlog has just fallen below its bound would
// pass all the calls that arrive during one verification.
func (c *class) countUnverified(s *submission, a *arrival) {
	if c.queue.root.hasBacklog(c.serviceTime) {
		s.unverifiedItem = &Item[*submission]{Path: a.getUnverifiedPath(), Cost: 1}
		c.unverified.Push(s.unverifiedItem, 0)
	}
}

// enqueue adds a verified command to the queue, unless its tenant's calls on other connections have filled that meanwhile.
func (c *class) enqueue(s *submission, now time.Duration) (isQueued bool) {
	if waitingCount, _ := c.queue.GetCosts(); waitingCount >= c.getWindowSize()/4 {
		if c.shouldShed(&arrival{path: s.path, age: now - s.receivedAt, isCopy: s.intake.isCopy(s.paymentHash)}, errorMargin) {
			return false
		}
		_, _, s.startIndex = c.queue.countAhead(s.path, 0)
	}
	s.item.Path, s.item.Order, s.startIndex, s.isWaiting = s.path, s.Request.Timestamp, s.startIndex+c.startedCount, true
	c.queue.Push(&s.item, c.serviceTime)
	return true
}

// removeLate removes the calls that have timed out, and those that cannot finish in time because the rate has fallen since their
// admission. While no call completes, the cause is not overload, so each waits until its deadline.
func (c *class) removeLate(now time.Duration) []*Item[*submission] {
	maxWait, isCompleting := c.getMaxWait()+max(standingDelay, c.window.latency/4), now-c.lastCompletionAt < maxLatency
	startInterval := time.Duration(float64(time.Second) / (errorMargin * c.estimateCapacity()))
	isOverloaded := c.queue.root.isOverloaded(c.serviceTime)
	late := c.queue.RemoveWaiting(func(s *submission) bool {
		wait := time.Duration(max(0, s.startIndex-c.startedCount)) * startInterval
		// In an overload, a call that was overdue when it arrived waits no longer than a new one would.
		waitsAgain := isOverloaded && s.arrivedAt-s.receivedAt >= overdueAge && now-s.arrivedAt > standingDelay
		return now >= s.deadline || isCompleting && (waitsAgain || now-s.receivedAt+wait > maxWait)
	})
	for _, item := range late {
		c.endWait(item.Value)
	}
	c.findOldest() // An empty queue must not keep its calls in memory.
	return late
}
