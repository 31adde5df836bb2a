// Package admission shares a resource between tenants, and sheds the load that exceeds it.
//
// A [Queue] lets calls run while their total cost fits in a window, of which one tenant may hold a
// third, and with [Config.LendsIdleShare] a second third that no other tenant uses. The other calls wait.
// They start in an order that gives each tenant the same cost per second, and each member of a tenant the
// same part of that.
//
// A call is shed when it has waited for [MaxDelay], so a burst or the backlog of a stall is served in
// full. A backlog that does not drain while calls complete is an overload. The limit on the delay is then
// short, and a call that is expected to exceed it is shed on arrival. Both spare the tenants that send less
// than their share. The overload ends once the unused capacity could have served the calls that were shed.
//
// The window must not depend on shedding, which would then sustain itself. It is not learned from latency alone either,
// because a failover, a cold start and a distant quorum raise latency as an overload does. With [Config.GetMinWindow],
// it shrinks only under a load that it could not serve at its full size.
// journal/overload.md has the measurements.
package admission

import (
	"sync"
	"time"
)

const (
	// MaxDelay is the longest time for which a call waits.
	MaxDelay = 1500 * time.Millisecond
	// TenantsPerWindow is the number of tenants that it takes to fill a window.
	TenantsPerWindow = 3
	// memberBucketCount is the size of Queue.memberCosts.
	memberBucketCount = 256
)

// Config describes the resource of a Queue.
type Config struct {
	// GetWindow returns the total cost of running calls at which no further call starts. It must be quick.
	GetWindow func() int
	// GetMinWindow, if set, returns the size to which the window may shrink while new calls alone would overload
	// all of it. That shortens the queues of a resource that other calls use too. It must be quick.
	GetMinWindow func() int
	// TargetDelay is the longest wait that a new call may expect during an overload. A call that has
	// waited twice as long is shed then too. With zero, every call may wait for MaxDelay, which also slows
	// a client that repeats a shed call at once.
	TargetDelay time.Duration
	// LendsIdleShare lets a tenant exceed its share while a whole share of the window stays free for others.
	// A single member never exceeds one share. The tenant must also complete all its running cost within
	// TargetDelay at its current rate, because on a saturated node more running calls would only take longer.
	LendsIdleShare bool
	// RetryInterval is the time that GetRetryDelay leaves between the retries of two shed calls.
	RetryInterval time.Duration
}

// Request describes a call.
type Request struct {
	// Tenant identifies a business, and Member a wallet or a key within it.
	Tenant, Member uint64
	// Sender is the source of a call whose Tenant and Member are not verified yet. Only a Limiter uses it.
	Sender Sender
	// Hash is the same for a call and its retries. Only a queue with Config.GetMinWindow needs it.
	Hash uint64
	// Cost is positive, and has the unit of the window.
	Cost int
	// IsRetry puts the call before its member's other calls.
	IsRetry bool
	// IsEssential lets the call wait for MaxDelay even during an overload.
	IsEssential bool
}

func (r *Request) hashMember() uint64 { return r.Tenant ^ r.Member }

func (r *Request) getMemberBucket() int { return int(r.hashMember() % memberBucketCount) }

// Decision is the result of Queue.TryAdmit.
type Decision uint8

// The decisions on a new call.
const (
	Admitted Decision = iota
	MustWait
	Shed
)

// Queue is a fair queue in front of one resource. Its methods are safe for concurrent use.
type Queue struct {
	config  Config
	retries *retrySchedule

	mutex sync.Mutex
	// fullWindow is the latest result of Config.GetWindow, and window what demand leaves of it.
	fullWindow, window int
	// demand is nil without Config.GetMinWindow.
	demand *demandMeter
	// tenants holds the tenants that have a running or a waiting call.
	tenants map[uint64]*tenant
	// ready holds the tenants that have a waiting call and are below their share of the window.
	ready                    schedule[*tenant]
	runningCost, waitingCost int
	fairRate                 rateMeter
	backlogClock             backlogClock
	overload                 overloadDetector
	excess                   excessMeter
	lastShedAt               time.Time
	// memberCosts holds the running cost by Request.getMemberBucket. A collision only denies a member the idle share.
	memberCosts [memberBucketCount]int
}

// NewQueue returns an empty queue.
func NewQueue(config Config) *Queue {
	q := &Queue{config: config, retries: newRetrySchedule(), tenants: make(map[uint64]*tenant)}
	if config.GetMinWindow != nil {
		q.demand = newDemandMeter()
	}
	return q
}

// lock also accounts for the time since the last call, and applies a change of the window.
func (q *Queue) lock() {
	window := q.config.GetWindow()
	q.mutex.Lock()
	if q.excess.cost > 0 {
		q.excess.drainCost(q.getUnusedCost(), q.config.TargetDelay)
	}
	if q.fullWindow, q.window = window, window; q.demand != nil && q.demand.halvingCount > 0 {
		q.window = min(max(window>>q.demand.halvingCount, q.config.GetMinWindow()), window)
	}
	q.startWaiters()
}

// TryAdmit admits the call if it need not wait. Otherwise it charges the tenant nothing, so the caller
// can authenticate the call before it passes it to Wait.
func (q *Queue) TryAdmit(request Request) (Ticket, Decision) {
	q.lock()
	defer q.mutex.Unlock()
	q.demand.recordArrival(&request)
	t := q.tenants[request.Tenant]
	switch {
	case q.canStart(t, &request):
		return q.issueTicket(q.openTenant(request.Tenant), request.getMemberBucket(), request.Cost), Admitted
	case t != nil && q.shedOnArrival(t, request):
		return Ticket{}, Shed
	}
	return Ticket{}, MustWait
}

// TryShed sheds the call if TryAdmit would, and otherwise does nothing with it.
func (q *Queue) TryShed(request Request) bool {
	q.lock()
	defer q.mutex.Unlock()
	q.demand.recordArrival(&request)
	t := q.tenants[request.Tenant]
	return t != nil && !q.canStart(t, &request) && q.shedOnArrival(t, request)
}

// canStart reports whether a new call of t need not wait. t is nil for a tenant without calls.
func (q *Queue) canStart(t *tenant, request *Request) bool {
	return q.runningCost < q.window && (t == nil || t.waitingCost == 0 && q.isBelowShare(t, request.getMemberBucket()))
}

// Admit is TryAdmit followed by Wait, for a call that is already authenticated.
func (q *Queue) Admit(request Request, deadline time.Time) (ticket Ticket, isAdmitted bool) {
	ticket, decision := q.TryAdmit(request)
	if decision == MustWait {
		return q.Wait(request, deadline)
	}
	return ticket, decision == Admitted
}

// Wait blocks until the call may start. It sheds the call for its delay, or at deadline.
func (q *Queue) Wait(request Request, deadline time.Time) (ticket Ticket, isAdmitted bool) {
	w := &waiter{cost: request.Cost, memberBucket: request.getMemberBucket(), started: make(chan Ticket, 1)}
	q.lock()
	q.addWaiter(w, request)
	q.startWaiters()
	q.mutex.Unlock()

	if latest := time.Now().Add(MaxDelay); latest.Before(deadline) {
		deadline = latest
	}
	checkInterval := 2 * q.config.TargetDelay
	if checkInterval == 0 || request.IsEssential {
		checkInterval = MaxDelay
	}
	for {
		select {
		case ticket = <-w.started:
			return ticket, true
		case <-time.After(min(checkInterval, time.Until(deadline))):
			if q.shedWaiter(w, deadline) {
				return Ticket{}, false
			}
		}
	}
}

// isOverloaded stays true until the shed calls could have been served, because shedding itself drains the backlog.
func (q *Queue) isOverloaded() bool {
	return q.config.TargetDelay > 0 && (q.overload.isOverloaded() || q.excess.cost > 0)
}

func (q *Queue) shedWaiter(w *waiter, deadline time.Time) bool {
	q.lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if len(w.started) > 0 || now.Before(deadline) && !q.isOverloaded() {
		return false
	}
	q.removeWaiter(w)
	q.updateTenant(w.member.tenant)
	q.recordShed(now, w.cost)
	return true
}

// shedOnArrival reports whether a call that cannot start is shed.
func (q *Queue) shedOnArrival(t *tenant, request Request) bool {
	now := time.Now()
	allowedCost := q.fairRate.measure(q.backlogClock.getTime(now), q.ready.virtualTime) * q.config.TargetDelay.Seconds()
	if !q.isOverloaded() || request.IsEssential || float64(t.estimateCostAhead(request)) <= allowedCost {
		return false
	}
	q.recordShed(now, request.Cost)
	return true
}

func (q *Queue) recordShed(now time.Time, cost int) {
	q.lastShedAt = now
	if q.runningCost >= q.window { // A tenant that exceeds only its own share must not delay the retries of others.
		q.retries.addRetry(now, q.config.RetryInterval)
	}
	if q.config.TargetDelay > 0 {
		q.excess.addShedCost(now, cost, q.window)
	}
}

// getUnusedCost returns the part of the window that a shed call could use now. A backlog shows that there is
// none, even if only its tenant's share is full.
func (q *Queue) getUnusedCost() int {
	if q.waitingCost > 0 {
		return 0
	}
	return max(q.window-q.runningCost, 0)
}

// isBelowShare reports whether t may start a call of a member in memberBucket.
func (q *Queue) isBelowShare(t *tenant, memberBucket int) bool {
	if t.runningCost*TenantsPerWindow < q.window {
		return true
	}
	return q.config.LendsIdleShare && (q.window-q.runningCost)*TenantsPerWindow > q.window &&
		q.memberCosts[memberBucket]*TenantsPerWindow < q.window && float64(t.runningCost) < t.completionRate.rate*q.config.TargetDelay.Seconds()
}

func (q *Queue) issueTicket(t *tenant, memberBucket, cost int) Ticket {
	q.runningCost += cost
	t.runningCost += cost
	q.memberCosts[memberBucket] += cost
	return Ticket{queue: q, tenant: t, memberBucket: memberBucket, cost: cost, issuedAt: time.Now()}
}

// Ticket is an admitted call's part of the window. The zero value holds nothing.
type Ticket struct {
	queue              *Queue
	tenant             *tenant
	memberBucket, cost int
	issuedAt           time.Time
}

// Release ends the call. It has no effect on a ticket that holds nothing.
func (t *Ticket) Release() { t.ReleaseWithPenalty(0) }

// ReleaseWithPenalty frees the window for other tenants at once, but leaves the cost in the tenant's own
// share for penalty. That limits the rate of work that outlasts the call, such as bytes to replicate.
func (t *Ticket) ReleaseWithPenalty(penalty time.Duration) {
	q, owner, memberBucket, cost := t.queue, t.tenant, t.memberBucket, t.cost
	if q == nil {
		return
	}
	if q.demand != nil {
		q.mutex.Lock()
		q.demand.recordCompletion(time.Since(t.issuedAt), q.fullWindow)
		q.mutex.Unlock()
	}
	*t = Ticket{}
	if penalty < time.Millisecond { // A timer would take longer than that.
		q.release(owner, memberBucket, cost, cost)
		return
	}
	q.release(owner, memberBucket, cost, 0)
	time.AfterFunc(penalty, func() { q.release(owner, memberBucket, 0, cost) })
}

func (q *Queue) release(t *tenant, memberBucket, windowCost, tenantCost int) {
	q.lock()
	defer q.mutex.Unlock()
	q.runningCost -= windowCost
	t.runningCost -= tenantCost
	q.memberCosts[memberBucket] -= tenantCost
	if t.completedCost += int64(tenantCost); q.config.LendsIdleShare {
		t.completionRate.measure(time.Now(), t.completedCost)
	}
	q.updateTenant(t)
	q.startWaiters()
	q.overload.recordCompletion(windowCost, q.waitingCost, q.window)
}

// Status is a snapshot of a Queue.
type Status struct {
	Window, RunningCost, WaitingCost int
	// IsShedding says that a call was shed within the last MaxDelay.
	IsShedding bool
}

// GetStatus returns the queue's current load.
func (q *Queue) GetStatus() Status {
	q.lock()
	defer q.mutex.Unlock()
	return Status{Window: q.window, RunningCost: q.runningCost, WaitingCost: q.waitingCost, IsShedding: time.Since(q.lastShedAt) < MaxDelay}
}
