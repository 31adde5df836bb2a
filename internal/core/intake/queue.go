package intake

import (
	"container/heap"
	"time"
)

// Path names the flows of an Item: a group of tenants, a tenant in that group, and a member of that tenant.
type Path [3]uint64

// Shares limits the flows at each level of a Path. A flow starts an item only while its running cost is below its share
// times the free part of the window. So with a share of 1/2 a single flow gets a third of the window, and with 2 two thirds.
type Shares [len(Path{})]float64

// Item is one call in a Queue.
type Item[T any] struct {
	Value T
	Path  Path
	// Cost is positive, and has the unit of the window.
	Cost int
	// Order sorts the items of one member. The lowest starts first.
	Order int64
	// Turn is set by RemoveWaiting. A later item of the same member that has it resumes that member's position in the round robin.
	Turn uint64

	member    *flow[T]
	heapIndex int
	sequence  uint64
}

type flowKey[T any] struct {
	parent *flow[T]
	id     uint64
}

// A flow is a node of a Queue's tree. It exists while it has a cost or a child.
type flow[T any] struct {
	flowKey[T]
	waitingCost, runningCost, penaltyCost, childCount int
	// The children with waiting items form a ring of ringSize flows. nextChild has the next turn.
	nextChild, next, previous *flow[T]
	ringSize                  int
	// The flow's items have waited since backlogStart. A break does not count if it ends before overloadedUntil.
	backlogStart, overloadedUntil time.Duration
	items                         itemHeap[T]
	// turn orders the members of a ring. It is renewed when a member joins, and at each of its starts.
	turn uint64
}

// Queue shares a window by hierarchical round robin. It is not safe for concurrent use. Its zero value is empty.
type Queue[T any] struct {
	root   flow[T]
	flows  map[flowKey[T]]*flow[T]
	unused []*flow[T]
	// eventCount counts the pushes and the starts.
	eventCount uint64
}

// GetCosts returns the total costs of the waiting items and of the running ones.
func (q *Queue[T]) GetCosts() (waitingCost, runningCost int) {
	return q.root.waitingCost, q.root.runningCost
}

// getGroupCost returns the cost of the waiting items whose Path starts with groupID.
func (q *Queue[T]) getGroupCost(groupID uint64) int {
	if group := q.flows[flowKey[T]{&q.root, groupID}]; group != nil {
		return group.waitingCost
	}
	return 0
}

// Push adds a waiting item.
func (q *Queue[T]) Push(item *Item[T], now time.Duration) {
	member := &q.root
	for _, id := range item.Path {
		member = q.openFlow(flowKey[T]{member, id})
	}
	q.eventCount++
	item.member, item.sequence = member, q.eventCount
	heap.Push(&member.items, item)
	isJoining := member.waitingCost == 0
	for f := member; f != nil; f = f.parent {
		if !f.hasBacklog(now) {
			f.backlogStart = now
		}
		if f.waitingCost == 0 && f.parent != nil {
			f.joinRing()
		}
		f.waitingCost += item.Cost
	}
	if isJoining {
		if member.turn = q.eventCount; item.Turn != 0 {
			member.resumeTurn(item.Turn)
		}
	}
}

func (f *flow[T]) hasBacklog(now time.Duration) bool {
	return f.waitingCost > 0 || f.isOverloaded(now)
}

func (f *flow[T]) isOverloaded(now time.Duration) bool { return now < f.overloadedUntil }

// resumeTurn moves f, which is the last in its ring, ahead of the flows whose turns are later than turn.
func (f *flow[T]) resumeTurn(turn uint64) {
	f.turn = turn
	successor := f.parent.nextChild
	for successor != f && successor.turn < turn {
		successor = successor.next
	}
	if successor == f {
		return
	}
	f.next.previous, f.previous.next = f.previous, f.next
	f.next, f.previous = successor, successor.previous
	f.next.previous, f.previous.next = f, f
	if f.parent.nextChild == successor {
		f.parent.nextChild = f
	}
}

func (q *Queue[T]) openFlow(key flowKey[T]) *flow[T] {
	f := q.flows[key]
	if f != nil {
		return f
	}
	if last := len(q.unused) - 1; last >= 0 {
		f, q.unused = q.unused[last], q.unused[:last]
	} else if f = new(flow[T]); q.flows == nil {
		q.flows = make(map[flowKey[T]]*flow[T])
	}
	f.flowKey, f.overloadedUntil, q.flows[key] = key, 0, f
	f.parent.childCount++
	return f
}

// joinRing gives f the last turn.
func (f *flow[T]) joinRing() {
	if f.parent.ringSize++; f.parent.ringSize == 1 {
		f.parent.nextChild, f.previous = f, f
	}
	f.next, f.previous = f.parent.nextChild, f.parent.nextChild.previous
	f.next.previous, f.previous.next = f, f
}

func (f *flow[T]) leaveRing() {
	if f.parent.ringSize--; f.parent.nextChild == f {
		f.parent.nextChild = f.next
	}
	f.next.previous, f.previous.next = f.previous, f.next
}

// Take starts the item whose turn it is, and returns nil if none may start. The item runs until Release. The groups
// have equal guaranteed parts of half the window, so that one whose items do not end cannot block the others.
func (q *Queue[T]) Take(window int, shares Shares) *Item[T] {
	member := q.root.selectMember(window-q.root.runningCost, window/(2*q.root.childCount+1), shares[:])
	if member == nil {
		return nil
	}
	q.eventCount++
	item := member.items[0]
	member.turn = q.eventCount
	q.start(item)
	return item
}

// TakeOutOfTurn starts the first item of the member that holds waiting, whatever its shares. It returns nil if the window is
// full, or if that member's tenant holds a quarter of it or its group two thirds.
func (q *Queue[T]) TakeOutOfTurn(waiting *Item[T], window int) *Item[T] {
	if tenant := waiting.member.parent; q.root.runningCost >= window || 4*tenant.runningCost >= window || 3*tenant.parent.runningCost >= 2*window {
		return nil
	}
	item := waiting.member.items[0]
	q.start(item)
	return item
}

// selectMember passes the turn at each level, and skips the flows that exceed their shares.
func (f *flow[T]) selectMember(freeCost, guaranteedCost int, shares []float64) *flow[T] {
	if len(shares) == 0 {
		return f
	}
	for range f.ringSize {
		child := f.nextChild
		f.nextChild = child.next
		availableCost := max(freeCost, guaranteedCost-child.runningCost)
		if float64(child.runningCost+child.penaltyCost) < shares[0]*float64(availableCost-child.penaltyCost) {
			if member := child.selectMember(availableCost, 0, shares[1:]); member != nil {
				return member
			}
		}
	}
	return nil
}

func (q *Queue[T]) start(item *Item[T]) {
	heap.Remove(&item.member.items, item.heapIndex)
	for f := item.member; f != nil; f = f.parent {
		f.runningCost += item.Cost
		if f.waitingCost -= item.Cost; f.waitingCost == 0 && f.parent != nil {
			f.leaveRing()
		}
	}
}

// Release ends a running item.
func (q *Queue[T]) Release(item *Item[T]) { q.subtractRunningCost(item.member, item.Cost) }

// AddPenalty keeps the cost of a running item in its tenant's share, but not in the window, from its Release until the
// call of removePenalty.
func (q *Queue[T]) AddPenalty(item *Item[T]) (removePenalty func()) {
	tenant := item.member.parent
	tenant.penaltyCost += item.Cost
	return func() {
		tenant.penaltyCost -= item.Cost
		q.subtractRunningCost(tenant, 0)
	}
}

func (q *Queue[T]) subtractRunningCost(f *flow[T], cost int) {
	for ; f != nil; f = f.parent {
		if f.runningCost -= cost; f.runningCost+f.waitingCost+f.penaltyCost == 0 && f.parent != nil && f.childCount == 0 {
			delete(q.flows, f.flowKey)
			f.parent.childCount--
			q.unused = append(q.unused, f)
		}
	}
}

// RemoveWaiting drops and returns the waiting items that match.
func (q *Queue[T]) RemoveWaiting(matches func(T) bool) []*Item[T] {
	items := q.root.appendWaiting(nil, matches)
	for _, item := range items {
		item.Turn = item.member.turn
		q.remove(item)
	}
	return items
}

// remove drops a waiting item.
func (q *Queue[T]) remove(item *Item[T]) {
	q.start(item)
	q.Release(item)
}

func (f *flow[T]) appendWaiting(items []*Item[T], matches func(T) bool) []*Item[T] {
	for _, item := range f.items {
		if matches(item.Value) {
			items = append(items, item)
		}
	}
	for i, child := 0, f.nextChild; i < f.ringSize; i, child = i+1, child.next {
		items = child.appendWaiting(items, matches)
	}
	return items
}

// countAheadInTenant returns path's tenant, which is nil if it has no item, and how many of its items of cost 1 start before
// a new one if no other arrives.
func (q *Queue[T]) countAheadInTenant(path Path) (tenant *flow[T], count int) {
	if tenant = q.flows[flowKey[T]{q.flows[flowKey[T]{&q.root, path[0]}], path[1]}]; tenant != nil {
		if member := q.flows[flowKey[T]{tenant, path[2]}]; member != nil {
			count = member.waitingCost
		}
	}
	return tenant, tenant.countAhead(count)
}

// countAhead is countAheadInTenant that also counts the items of the whole queue. The new one follows extraCount further ones of its tenant.
func (q *Queue[T]) countAhead(path Path, extraCount int) (tenant *flow[T], tenantCount, totalCount int) {
	tenant, tenantCount = q.countAheadInTenant(path)
	tenantCount += extraCount
	return tenant, tenantCount, q.root.countAhead(q.flows[flowKey[T]{&q.root, path[0]}].countAhead(tenantCount))
}

// countWaitingTenants returns the number of tenants that have a waiting item.
func (q *Queue[T]) countWaitingTenants() (count int) {
	for i, group := 0, q.root.nextChild; i < q.root.ringSize; i, group = i+1, group.next {
		count += group.ringSize
	}
	return count
}

// countAhead returns how many of f's items start before one that has childCount items ahead of it in a child of f.
func (f *flow[T]) countAhead(childCount int) int {
	if f == nil {
		return 0
	}
	return min((childCount+1)*f.ringSize, f.waitingCost)
}

// itemHeap implements heap.Interface.
type itemHeap[T any] []*Item[T]

func (h *itemHeap[T]) Len() int { return len(*h) }

func (h *itemHeap[T]) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.Order < b.Order || a.Order == b.Order && a.sequence < b.sequence
}

func (h *itemHeap[T]) Swap(i, j int) {
	items := *h
	items[i], items[j] = items[j], items[i]
	items[i].heapIndex, items[j].heapIndex = i, j
}

func (h *itemHeap[T]) Push(value any) {
	item := value.(*Item[T])
	item.heapIndex, *h = len(*h), append(*h, item)
}

func (h *itemHeap[T]) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return item
}
