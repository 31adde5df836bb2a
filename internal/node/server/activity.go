package server

import (
	"sync/atomic"
	"time"
)

// activity says whether an event occurred within timeout.
type activity struct {
	epoch   time.Time
	timeout time.Duration
	// expiresAt is a duration since epoch.
	expiresAt atomic.Int64
}

func newActivity(timeout time.Duration) *activity {
	return &activity{epoch: time.Now(), timeout: timeout}
}

func (a *activity) recordEvent() { a.expiresAt.Store(int64(time.Since(a.epoch) + a.timeout)) }

func (a *activity) isRecent() bool { return int64(time.Since(a.epoch)) < a.expiresAt.Load() }
