package server

import (
	"sync/atomic"
	"time"
)

const activityTimeout = time.Second

// activity says whether an event occurred within activityTimeout.
type activity struct {
	epoch time.Time
	// expiresAt is a duration since epoch.
	expiresAt atomic.Int64
}

func newActivity() *activity { return &activity{epoch: time.Now()} }

func (a *activity) recordEvent() { a.expiresAt.Store(int64(time.Since(a.epoch) + activityTimeout)) }

func (a *activity) isRecent() bool { return int64(time.Since(a.epoch)) < a.expiresAt.Load() }
