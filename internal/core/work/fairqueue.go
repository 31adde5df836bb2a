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

	mutex sync.Mutex
	// items is indexed by owner. Owner 0 is for work that belongs to no one operator.
	items     [cluster.OperatorCount + 1][]T
	length    int
	nextOwner int
}

// NewFairQueue is NewQueue with capacity items for each owner.
func NewFairQueue[T any](capacity int, notify func(), process func([]T)) *FairQueue[T] {
	return &FairQueue[T]{capacity: capacity, maxBatchSize: capacity, process: process, notify: notify}
}

// NewFairTaskQueue is NewTaskQueue with capacity items for each owner.
func NewFairTaskQueue(capacity int, notify func()) *FairQueue[func()] {
	return &FairQueue[func()]{capacity: capacity, maxBatchSize: 1, process: func(tasks []func()) { tasks[0]() }, notify: notify}
}

// Push appends item. It reports false if owner has used its capacity.
func (q *FairQueue[T]) Push(owner cluster.Operator, item T) bool {
	q.mutex.Lock()
	wasEmpty, hasRoom := q.length == 0, len(q.items[owner]) < q.capacity
	//guard:require I7 TestFairQueueServesOwnersInTurn
	if hasRoom {
		q.items[owner] = append(q.items[owner], item)
		q.length++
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
	count = min(limit, q.maxBatchSize, q.length)
	if count == 0 {
		return nil, 0
	}
	batch := make([]T, 0, count)
	for q.length -= count; len(batch) < count; q.nextOwner = (q.nextOwner + 1) % len(q.items) {
		if items := q.items[q.nextOwner]; len(items) > 0 {
			batch, q.items[q.nextOwner] = append(batch, items[0]), items[1:]
			clear(items[:1])
		}
	}
	return func() { q.process(batch) }, count
}
