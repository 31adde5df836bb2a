package keygen

import (
	"sync"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/work"
)

// maxActiveChecks bounds the checks for one operator that are running or in the background queue.
const maxActiveChecks = 8

// CheckQueues holds the long checks that each operator causes, such as those of its forwarded dealings. It
// passes only a few at a time to the background queue, so that one operator's flood delays neither the
// others' dealings nor this node's own verdicts. It is safe for concurrent use.
type CheckQueues struct {
	background *work.Queue[func()]

	mutex sync.Mutex
	// The callers bound waiting, for dealings by maxForwardedDealings for each operator and shard.
	waiting      [cluster.OperatorCount][]func()
	activeCounts [cluster.OperatorCount]int
}

// NewCheckQueues returns empty queues whose checks run on background.
func NewCheckQueues(background *work.Queue[func()]) *CheckQueues {
	return &CheckQueues{background: background}
}

// AddCheck reports whether check will run.
func (q *CheckQueues) AddCheck(sender cluster.Operator, check func()) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch index := sender - 1; {
	//guard:reject I2 TestFloodOfForwardedDealingsDoesNotDelayAnotherOperator
	case q.activeCounts[index] >= maxActiveChecks:
		q.waiting[index] = append(q.waiting[index], check)
	case q.scheduleCheck(sender, check):
		q.activeCounts[index]++
	default:
		return false
	}
	return true
}

// scheduleCheck queues check as a background task, which afterwards queues the same sender's next check. If the
// background queue is full by then, the task runs that check itself.
func (q *CheckQueues) scheduleCheck(sender cluster.Operator, check func()) bool {
	return q.background.Push(func() {
		check()
		for next := q.takeNextCheck(sender); next != nil && !q.scheduleCheck(sender, next); next = q.takeNextCheck(sender) {
			next()
		}
	})
}

// takeNextCheck returns the check that replaces a finished one, or nil if none waits.
func (q *CheckQueues) takeNextCheck(sender cluster.Operator) (check func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if waiting := q.waiting[sender-1]; len(waiting) > 0 {
		check, waiting[0], q.waiting[sender-1] = waiting[0], nil, waiting[1:]
	} else {
		q.activeCounts[sender-1]--
	}
	return check
}
