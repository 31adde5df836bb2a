package node

import (
	"sync"
	"time"
)

const (
	// A measurement is used for diskUsageLifetime, or for diskUsagePauseFactor times its duration if that is longer.
	diskUsageLifetime    = 2 * time.Second
	diskUsagePauseFactor = 50
	// diskUsageTimeout is how long the caller that starts a measurement waits for it.
	diskUsageTimeout = 100 * time.Millisecond
)

// diskUsage holds the size of a directory, whose measurement takes seconds with a long history. It is safe for concurrent use.
type diskUsage struct {
	mutex       sync.Mutex
	size        *int64
	isMeasuring bool
	expiresAt   time.Time
}

// getSize returns the latest result of measure, or nil before the first. It calls that in the background.
func (u *diskUsage) getSize(measure func() *int64) *int64 {
	if done := u.startMeasurement(measure); done != nil {
		select {
		case <-done:
		case <-time.After(diskUsageTimeout):
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.size
}

// startMeasurement returns nil unless one is due.
func (u *diskUsage) startMeasurement(measure func() *int64) <-chan struct{} {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	startedAt := time.Now()
	if u.isMeasuring || startedAt.Before(u.expiresAt) {
		return nil
	}
	u.isMeasuring = true
	done := make(chan struct{})
	go func() {
		defer close(done)
		size := measure()
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.size, u.isMeasuring, u.expiresAt = size, false, time.Now().Add(max(diskUsageLifetime, diskUsagePauseFactor*time.Since(startedAt)))
	}()
	return done
}
