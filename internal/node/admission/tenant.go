package admission

import (
	"container/list"
	"sync"
	"time"
)

// Queue.mutex guards all the types of this file.

type tenant struct {
	flow
	id          uint64
	runningCost int
	// completionRate measures the growth of completedCost, if Config.LendsIdleShare is set.
	completedCost  int64
	completionRate rateMeter
	// members and ready both hold the members that have a waiting call.
	members map[uint64]*member
	ready   schedule[*member]
}

// estimateCostAhead returns how much of the tenant's cost would start before a new call: each other member
// gets as much as the call's own. In an overload new calls replace those that start, so the limit is one whole
// backlog for each turn of the call's member.
func (t *tenant) estimateCostAhead(request Request) int {
	var ownCost int
	otherCount, turnCount := len(t.members), 1
	if m := t.members[request.Member]; m != nil {
		ownCost, otherCount, turnCount = m.waitingCost, otherCount-1, 1+m.waiters.Len()
	}
	return min(ownCost+otherCount*(ownCost+request.Cost), turnCount*t.waitingCost)
}

type member struct {
	flow
	id     uint64
	tenant *tenant
	// waiters holds *waiter values in the order in which they start.
	waiters list.List
}

func (m *member) getFirstWaiter() *waiter { return m.waiters.Front().Value.(*waiter) }

type waiter struct {
	cost, memberBucket int
	started            chan Ticket
	member             *member
	element            *list.Element
}

var tenantPool = sync.Pool{New: func() any { return &tenant{members: make(map[uint64]*member)} }}

func (q *Queue) openTenant(id uint64) *tenant {
	t := q.tenants[id]
	if t == nil {
		t = tenantPool.Get().(*tenant)
		t.id, t.completedCost, t.completionRate, q.tenants[id] = id, 0, rateMeter{}, t
	}
	return t
}

// updateTenant restores the invariants of Queue.ready and Queue.tenants after a change to t.
func (q *Queue) updateTenant(t *tenant) {
	if t.waitingCost == 0 || !q.isBelowShare(t, t.ready.flows[0].getFirstWaiter().memberBucket) {
		q.ready.remove(t)
	} else if !t.isScheduled {
		q.ready.add(t, t.ready.flows[0].getFirstWaiter().cost)
	}
	if t.waitingCost == 0 && t.runningCost == 0 {
		delete(q.tenants, t.id)
		tenantPool.Put(t)
	}
}

func (q *Queue) addWaiter(w *waiter, request Request) {
	t := q.openTenant(request.Tenant)
	m := t.members[request.Member]
	if m == nil {
		m = &member{id: request.Member, tenant: t}
		t.members[m.id] = m
	}
	if w.member = m; request.IsRetry {
		w.element = m.waiters.PushFront(w)
	} else {
		w.element = m.waiters.PushBack(w)
	}
	t.ready.update(m, m.getFirstWaiter().cost)
	q.addWaitingCost(m, w.cost)
	q.updateTenant(t)
}

// removeWaiter leaves it to the caller to call updateTenant.
func (q *Queue) removeWaiter(w *waiter) {
	m, t := w.member, w.member.tenant
	m.waiters.Remove(w.element)
	q.addWaitingCost(m, -w.cost)
	if m.waitingCost == 0 {
		t.ready.remove(m)
		delete(t.members, m.id)
	} else {
		t.ready.update(m, m.getFirstWaiter().cost)
	}
}

func (q *Queue) addWaitingCost(m *member, cost int) {
	m.waitingCost += cost
	m.tenant.waitingCost += cost
	if q.waitingCost += cost; q.waitingCost == 0 || q.waitingCost == cost {
		q.backlogClock.setRunning(time.Now(), q.waitingCost > 0)
	}
}

// startWaiters admits waiting calls until the window is full or no tenant is ready.
func (q *Queue) startWaiters() {
	for q.runningCost < q.window && len(q.ready.flows) > 0 {
		t := q.ready.takeNext()
		w := t.ready.takeNext().getFirstWaiter()
		q.removeWaiter(w)
		w.started <- q.issueTicket(t, w.memberBucket, w.cost)
		q.updateTenant(t)
	}
}
