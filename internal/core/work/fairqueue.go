package work

import (
	"sync"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// FairQueue is a Queue for work that peers cause. Each operator has its own capacity, and Take serves the
// operators in turn, so one operator's flood neither displaces nor starves another's items.
type FairQueue[T any] struct {
	capacity     int
	maxBatchSize int
	process      func([]T)
	notify       func()
	// getSize returns what an item counts for in the capacity, in Len and in Take.
	getSize func(T) int

	mutex sync.Mutex
	// items is indexed by owner. Owner 0 is for work that belongs to no one operator.
	items     [cluster.OperatorCount + 1][]T
	sizes     [cluster.OperatorCount + 1]int
	length    int
	nextOwner int
}

// NewFairQueue is NewQueue with capacity items for each owner.
func NewFairQueue[T any](capacity int, notify func(), process func([]T)) *FairQueue[T] {
	return NewBlockQueue(capacity, notify, func(T) int { return 1 }, process)
}

// NewBlockQueue is NewFairQueue for items that are blocks of getSize members, at least one. The capacity, Len and
// Take count members, and Take joins small blocks and splits none.
func NewBlockQueue[T any](capacity int, notify func(), getSize func(T) int, process func([]T)) *FairQueue[T] {
	return &FairQueue[T]{capacity: capacity, maxBatchSize: capacity, process: process, notify: notify, getSize: getSize}
}

// NewFairTaskQueue is NewTaskQueue with capacity items for each owner.
func NewFairTaskQueue(capacity int, notify func()) *FairQueue[func()] {
	queue := NewFairQueue(capacity, notify, func(tasks []func()) { tasks[0]() })
	queue.maxBatchSize = 1
	return queue
}

// Push appends item. It reports false if owner has used its capacity.
func (q *FairQueue[T]) Push(owner cluster.Operator, item T) bool {
	q.mutex.Lock()
	wasEmpty, hasRoom := q.length == 0, q.sizes[owner] < q.capacity
	//guard:require I7 TestFairQueueServesOwnersInTurn
	if hasRoom {
		q.items[owner] = append(q.items[owner], item)
		q.sizes[owner] += q.getSize(item)
		q.length += q.getSize(item)
	}
	q.mutex.Unlock()
	if wasEmpty {
		q.notify()
	}
	return hasRoom
}

// Len implements Runner.
func (q *FairQueue[T]) Len() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.length
}

// Take implements Runner.
func (q *FairQueue[T]) Take(limit int) (process func(), count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if limit = min(limit, q.maxBatchSize, q.length); limit == 0 {
		return nil, 0
	}
	var batch []T
	for ; count < limit; q.nextOwner = (q.nextOwner + 1) % len(q.items) {
		items := q.items[q.nextOwner]
		if len(items) == 0 {
			continue
		}
		size := q.getSize(items[0])
		if count > 0 && count+size > limit {
			break
		}
		batch, q.items[q.nextOwner] = append(batch, items[0]), items[1:]
		clear(items[:1])
		q.sizes[q.nextOwner] -= size
		count += size
	}
	q.length -= count
	return func() { q.process(batch) }, count
}
