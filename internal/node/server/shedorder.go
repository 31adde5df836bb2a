package server

import (
	"slices"
	"sync"
	"time"
)

// positionTimeout is how long a shed member keeps its position. It exceeds the interval of the SDKs' retries.
const positionTimeout = 5 * time.Second

// minOrderedPenalty is the penalty from which two turns of one member can outlast the wait of another.
const minOrderedPenalty = 500 * time.Millisecond

// shedOrder admits the members of a tenant in the order in which they were first shed. A semaphore forgets a shed
// call, so one member could take every turn if its penalty outlasts the others' wait. The zero value is ready for use.
type shedOrder struct {
	mutex   sync.Mutex
	tenants map[uint64]*memberOrder
}

type memberOrder struct {
	positions []position
	// lastMember was admitted last, and takes no position until another member is.
	lastMember *uint64
}

type position struct {
	member    uint64
	expiresAt time.Time
}

// acquire is semaphore.acquire, but sheds a call with a long penalty if another member of its tenant was shed before it.
// It keeps a few bytes for each tenant, so the call must be authorized.
func (o *shedOrder) acquire(resource *semaphore, w *waiter, penalty time.Duration, deadline time.Time) (turn ticket, isAdmitted bool) {
	order, isFirst := o.findOrder(w)
	if isFirst || penalty < minOrderedPenalty {
		turn, isAdmitted = resource.acquire(w, deadline)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	renewed, isOwn := position{w.Path[2], time.Now().Add(positionTimeout)}, func(p position) bool { return p.member == w.Path[2] }
	switch index := slices.IndexFunc(order.positions, isOwn); {
	case isAdmitted:
		order.positions, order.lastMember = slices.DeleteFunc(order.positions, isOwn), new(w.Path[2])
	case index >= 0:
		order.positions[index] = renewed
	case order.lastMember == nil || *order.lastMember != w.Path[2]:
		order.positions = append(order.positions, renewed)
	}
	return turn, isAdmitted
}

func (o *shedOrder) findOrder(w *waiter) (order *memberOrder, isFirst bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.tenants == nil {
		o.tenants = make(map[uint64]*memberOrder)
	}
	if order = o.tenants[w.Path[1]]; order == nil {
		order = new(memberOrder)
		o.tenants[w.Path[1]] = order
	}
	order.positions = slices.DeleteFunc(order.positions, func(p position) bool { return time.Now().After(p.expiresAt) })
	return order, len(order.positions) == 0 || order.positions[0].member == w.Path[2]
}
