package intake

import (
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const (
	// controlWindow is the capacity that is reserved for the commands that are not payments.
	controlWindow = 1536
	// maxWaitingCount bounds each class, and the calls that await verification.
	maxWaitingCount = 1 << 17
	// answerTimeout is the time within which a call should have its result, whether or not it has waited.
	answerTimeout = 1600 * time.Millisecond
	// A backlog that lasts beyond maxBurstDuration is an overload. A longer wait than standingDelay then serves no more calls.
	maxBurstDuration = 2 * time.Second
	standingDelay    = 200 * time.Millisecond
	overloadTimeout  = 500 * time.Millisecond
)

// A class holds the commands that compete for one window.
type class struct {
	// chain is zero in the class of the commands that are not payments.
	chain  api.Chain
	queue  Queue[*submission]
	window window
	// started holds the commands from the oldest one that holds a part of the window on.
	started []*submission
	// overloadedUntil outlasts a shed call, because shedding itself ends a backlog.
	overloadedUntil  time.Duration
	limit            paymentLimit
	lastCompletionAt time.Duration
	// serviceTime is the clock of queue. It stops while no call completes, so that a stall is not taken for an overload.
	serviceTime time.Duration
	// recoveryEnd is the serviceTime until which a backlog is that of an outage, which ends by itself.
	recoveryEnd time.Duration
	// contendedSince is the serviceTime from which more than BusinessesPerWindow tenants have waited at each tick.
	contendedSince time.Duration
}

func (in *Intake) findClass(request *logformat.Request) *class {
	for i := range in.classes {
		if request.Kind == logformat.PutPayment && in.classes[i].chain == request.Intent.Payee.Chain {
			return &in.classes[i]
		}
	}
	return &in.classes[0]
}

func (c *class) getWindowSize() int { return min(int(c.window.size), c.limit.getSize()) }

func (c *class) recordCompletion(s *submission, now time.Duration) {
	c.window.recordCompletion(now - s.startedAt)
	c.serviceTime += min(now-c.lastCompletionAt, standingDelay/2)
	if now-c.lastCompletionAt > maxLatency {
		c.recoveryEnd = c.serviceTime + maxBurstDuration
	}
	c.lastCompletionAt = now
}

func (c *class) isOverloaded(now time.Duration) bool {
	return now < c.overloadedUntil && c.serviceTime >= c.recoveryEnd
}

// getMaxWait returns the wait after which a call would probably not finish in time.
func (c *class) getMaxWait() time.Duration {
	return max(answerTimeout-c.window.latency-c.window.queueingDelay, standingDelay)
}

// shouldShed reports whether a new call with path would wait for too long.
func (c *class) shouldShed(path Path, now time.Duration) bool {
	waitingCount, _ := c.queue.GetCosts()
	if waitingCount == 0 || waitingCount >= maxWaitingCount {
		return waitingCount > 0
	}
	tenant, tenantCount, totalCount := c.queue.countAhead(path)
	isOverloaded := c.isOverloaded(now) || c.serviceTime-c.queue.root.backlogStart > maxBurstDuration ||
		c.serviceTime >= c.recoveryEnd && c.exceedsMaxWait(waitingCount)
	return isOverloaded && tenantCount > 0 && (c.exceedsStandingDelay(tenant, tenantCount) || c.exceedsFairShare(tenant, tenantCount)) ||
		c.exceedsMaxWait(totalCount)
}

func (c *class) updateContention() {
	if c.queue.countWaitingTenants() <= BusinessesPerWindow {
		c.contendedSince = c.serviceTime
	}
}

// exceedsFairShare reports whether count calls of tenant and a new one take standingDelay while all other tenants stay busy.
// That holds in a lasting overload by many, where a tenant's own rate is known only after it has queued too many calls.
func (c *class) exceedsFairShare(tenant *flow[*submission], count int) bool {
	turnCount := (count + 1) * tenant.parent.ringSize * c.queue.root.ringSize
	return c.serviceTime-c.contendedSince > maxBurstDuration &&
		float64(turnCount)*c.window.latency.Seconds() > float64(c.getWindowSize())*standingDelay.Seconds()
}

// exceedsMaxWait reports whether count calls take that long. While the latency is below its target, the window will grow by their ratio.
func (c *class) exceedsMaxWait(count int) bool {
	latency := c.window.latency.Seconds()
	return float64(count)*latency*latency > float64(c.getWindowSize())*c.getMaxWait().Seconds()*max(latency, c.window.targetLatency.Seconds())
}

// exceedsStandingDelay reports whether count calls of tenant take that long at the rate that its backlog has been served.
func (c *class) exceedsStandingDelay(tenant *flow[*submission], count int) bool {
	duration := c.serviceTime - tenant.backlogStart
	if duration > maxBurstDuration { // The rate follows a change of the tenant's share.
		duration, tenant.backlogStart, tenant.startedCost = duration/2, c.serviceTime-duration/2, tenant.startedCost/2
	}
	return duration > standingDelay && time.Duration(count)*duration > time.Duration(tenant.startedCost)*standingDelay
}

// start records that s has been taken from the queue.
func (c *class) start(s *submission, now time.Duration) {
	s.startedAt, s.holdsWindow, c.started = now, true, append(c.started, s)
}

func (c *class) release(s *submission) {
	if s.holdsWindow {
		s.holdsWindow = false
		c.queue.Release(&s.item)
	}
}

// releaseAbandoned frees the window of the commands that are stuck, so that they do not block their wallets.
func (c *class) releaseAbandoned(now time.Duration) {
	for len(c.started) > 0 && (!c.started[0].holdsWindow || now-c.started[0].startedAt > answerTimeout) {
		c.release(c.started[0])
		c.started[0], c.started = nil, c.started[1:]
	}
}

// removeLate removes the calls that cannot finish in time. While no call completes, the cause is not overload, so
// each waits until its deadline.
func (c *class) removeLate(now time.Duration) []*Item[*submission] {
	maxWait, isCompleting := c.getMaxWait(), now-c.lastCompletionAt < maxLatency
	if c.isOverloaded(now) {
		maxWait /= 2
	}
	return c.queue.RemoveWaiting(func(s *submission) bool { return now >= s.deadline || isCompleting && now-s.receivedAt > maxWait })
}
