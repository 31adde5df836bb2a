package server

import (
	"sync/atomic"
	"time"
)

// activity says whether an event occurred within timeout.
type activity struct {
	baseTime time.Time
	timeout  time.Duration
	// expiresAt is a duration since baseTime.
	expiresAt atomic.Int64
}

func newActivity(timeout time.Duration) *activity {
	return &activity{baseTime: time.Now(), timeout: timeout}
}

func (a *activity) recordEvent() { a.expiresAt.Store(int64(time.Since(a.baseTime) + a.timeout)) }

func (a *activity) isRecent() bool { return int64(time.Since(a.baseTime)) < a.expiresAt.Load() }
