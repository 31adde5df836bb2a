package admission

import "container/heap"

// flow is a competitor in a schedule: a tenant, or a member of one.
type flow struct {
	// finishTime is the virtual time at which the flow is served next.
	finishTime int64
	// nextCost is the cost that finishTime includes.
	nextCost    int
	heapIndex   int
	isScheduled bool
	waitingCost int
}

func (f *flow) getFlow() *flow { return f }

type hasFlow interface{ getFlow() *flow }

// schedule orders flows by self-clocked fair queuing. Its virtual time is the cost that a flow has been
// served if it has always had a backlog.
type schedule[T hasFlow] struct {
	virtualTime int64
	flows       flowHeap[T]
}

// add schedules a flow whose next call has the given cost. A flow earns no credit while it is absent.
func (s *schedule[T]) add(item T, cost int) {
	f := item.getFlow()
	f.finishTime, f.nextCost, f.isScheduled = s.virtualTime+int64(cost), cost, true
	heap.Push(&s.flows, item)
}

// update schedules a flow whose next call has changed. One that is scheduled keeps the credit for its wait.
func (s *schedule[T]) update(item T, cost int) {
	if f := item.getFlow(); !f.isScheduled {
		s.add(item, cost)
	} else if cost != f.nextCost {
		f.finishTime, f.nextCost = max(f.finishTime+int64(cost-f.nextCost), s.virtualTime), cost
		heap.Fix(&s.flows, f.heapIndex)
	}
}

func (s *schedule[T]) remove(item T) {
	if f := item.getFlow(); f.isScheduled {
		f.isScheduled = false
		heap.Remove(&s.flows, f.heapIndex)
	}
}

// takeNext removes the flow whose turn it is.
func (s *schedule[T]) takeNext() T {
	item := s.flows[0]
	s.virtualTime = item.getFlow().finishTime
	s.remove(item)
	return item
}

// flowHeap implements heap.Interface.
type flowHeap[T hasFlow] []T

func (h *flowHeap[T]) Len() int { return len(*h) }

func (h *flowHeap[T]) Less(i, j int) bool {
	return (*h)[i].getFlow().finishTime < (*h)[j].getFlow().finishTime
}

func (h *flowHeap[T]) Swap(i, j int) {
	items := *h
	items[i], items[j] = items[j], items[i]
	items[i].getFlow().heapIndex, items[j].getFlow().heapIndex = i, j
}

func (h *flowHeap[T]) Push(value any) {
	item := value.(T)
	item.getFlow().heapIndex = len(*h)
	*h = append(*h, item)
}

func (h *flowHeap[T]) Pop() any {
	items, lastIndex := *h, len(*h)-1
	item := items[lastIndex]
	clear(items[lastIndex:])
	*h = items[:lastIndex]
	return item
}
