package admission

import (
	"sync/atomic"
	"time"
)

// MaxRetryDelay bounds the result of Queue.GetRetryDelay. It leaves the SDKs several attempts in a call.
const MaxRetryDelay = 8 * time.Second

// retryBurstTime is the length of the schedule that delays no retry. A short backlog drains sooner if all its
// calls come back at once.
const retryBurstTime = 4 * time.Second

// retrySchedule spaces the retries of shed calls. If all came back after the same delay, their rate would grow
// with the clients' backlog, until shedding them took the capacity that should drain it.
type retrySchedule struct {
	// baseTime is retryBurstTime before the creation of the queue.
	baseTime time.Time
	// lastRetryAt is a duration since baseTime.
	lastRetryAt atomic.Int64
}

func newRetrySchedule() *retrySchedule {
	return &retrySchedule{baseTime: time.Now().Add(-retryBurstTime)}
}

// addRetry schedules a retry at interval after the last one. It must not run concurrently with itself.
func (s *retrySchedule) addRetry(now time.Time, interval time.Duration) {
	elapsed := now.Sub(s.baseTime)
	next := max(time.Duration(s.lastRetryAt.Load()), elapsed-retryBurstTime) + interval
	s.lastRetryAt.Store(int64(min(next, elapsed+MaxRetryDelay)))
}

// getDelay bounds its result again, because now may precede a concurrent addRetry.
func (s *retrySchedule) getDelay(now time.Time) time.Duration {
	return min(max(time.Duration(s.lastRetryAt.Load())-now.Sub(s.baseTime), 0), MaxRetryDelay)
}

// GetRetryDelay returns how long the caller of a call that was just shed should wait. It takes no lock.
func (q *Queue) GetRetryDelay() time.Duration { return q.retries.getDelay(time.Now()) }
