package node

import (
	"slices"
	"time"
)

// stepWeight is how many times the wait of a step counts against that of a batch. Steps that never waited would cost a
// saturated node a tenth of its rate, because each would take less input (journal/waits-on-many-machines.md).
const stepWeight = 4

// taskKind decides a task's position in a taskQueue.
type taskKind uint8

const (
	// taskStep is a pass of a shard, or a flush. A payment needs about twenty in a row, and each takes a tenth of the time of
	// a batch. So steps pass the batches, and a replica that is busy with its catch-up still answers its peers.
	taskStep taskKind = iota
	taskBatch
	// taskContinuation is a batch that continues the turn of the latest one. It precedes the other batches, and is overdue at once.
	taskContinuation
)

type queuedTask struct {
	run            func()
	queuedAt       time.Time
	isContinuation bool
}

// taskQueue orders the tasks of a workerPool. It is not safe for concurrent use.
type taskQueue struct {
	steps, batches []queuedTask
	// turnQueuedAt is when the latest batch that is no continuation was queued.
	turnQueuedAt time.Time
	// These describe the batches that have started since the last measureBatchDelay.
	delaySum   time.Duration
	delayCount int
}

func (q *taskQueue) isEmpty() bool { return len(q.steps)+len(q.batches) == 0 }

func (q *taskQueue) push(kind taskKind, run func(), now time.Time) {
	switch kind {
	case taskStep:
		q.steps = append(q.steps, queuedTask{run: run, queuedAt: now})
	case taskBatch:
		q.batches = append(q.batches, queuedTask{run: run, queuedAt: now})
	case taskContinuation:
		q.batches = slices.Insert(q.batches, 0, queuedTask{run: run, queuedAt: q.turnQueuedAt, isContinuation: true})
	}
}

// isOverdue reports whether a task has waited for maxQueueDelay.
func (q *taskQueue) isOverdue(now time.Time) bool {
	isFirstOverdue := func(tasks []queuedTask) bool {
		return len(tasks) > 0 && (tasks[0].isContinuation || now.Sub(tasks[0].queuedAt) >= maxQueueDelay)
	}
	return isFirstOverdue(q.steps) || isFirstOverdue(q.batches)
}

// take requires a queue that is not empty.
func (q *taskQueue) take(now time.Time) (run func()) {
	if len(q.batches) == 0 || len(q.steps) > 0 && stepWeight*now.Sub(q.steps[0].queuedAt) >= now.Sub(q.batches[0].queuedAt) {
		run = q.steps[0].run
		q.steps = slices.Delete(q.steps, 0, 1)
		return run
	}
	run, q.turnQueuedAt = q.batches[0].run, q.batches[0].queuedAt
	q.batches = slices.Delete(q.batches, 0, 1)
	q.delaySum, q.delayCount = q.delaySum+now.Sub(q.turnQueuedAt), q.delayCount+1
	return run
}

// measureBatchDelay returns the mean wait of the batches since its last call. Those that are still queued count too.
func (q *taskQueue) measureBatchDelay(now time.Time) time.Duration {
	sum, count := q.delaySum, q.delayCount+len(q.batches)
	for _, batch := range q.batches {
		sum += now.Sub(batch.queuedAt)
	}
	q.delaySum, q.delayCount = 0, 0
	return sum / time.Duration(max(count, 1))
}
