package shard

import (
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/core/work"
)

// maxThrottlePause keeps one long task from delaying the next for minutes.
const maxThrottlePause = 300 * time.Millisecond

// throttle passes the tasks of checkpoints to the background workers. They take CPU, disk and cache from payments. So
// without spare capacity a task starts only at a tick, if no other is running and the pause after the last one has ended.
type throttle struct {
	background *work.Queue[func()]
	spare      *work.SpareCapacity
	getTime    func() time.Duration

	mutex sync.Mutex
	// deferred is bounded, because a snapshot or a fetcher has at most one task for each operator.
	deferred     []func()
	runningCount int
	pauseEnd     time.Duration
}

func (t *throttle) isActive() bool { return t.spare.GetFraction() < 1 }

func (t *throttle) addTask(task func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deferred = append(t.deferred, task); !t.isActive() {
		t.startTasksLocked()
	}
}

func (t *throttle) tick() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTasksLocked()
}

func (t *throttle) startTasksLocked() {
	for len(t.deferred) > 0 && (!t.isActive() || t.runningCount == 0 && t.getTime() >= t.pauseEnd) {
		task := t.deferred[0]
		if !t.background.Push(func() { t.runTask(task) }) {
			return // the next tick tries again
		}
		t.deferred[0], t.deferred = nil, t.deferred[1:]
		t.runningCount++
	}
}

func (t *throttle) runTask(task func()) {
	startedAt := t.getTime()
	task()
	now := t.getTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runningCount--
	t.pauseEnd = now + min(t.spare.ComputePause(now-startedAt), maxThrottlePause)
}
