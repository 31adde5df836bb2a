package faults

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

const clockPollInterval = 10 * time.Millisecond

func writeClockOffset(path string, offset time.Duration) error {
	return renameio.WriteFile(path, []byte(offset.String()), 0o600)
}

// WatchClock returns a wall clock that is offset by the duration in the file at path, which it reads
// again every 10 ms until ctx ends. Until the file exists, the offset is 0.
func WatchClock(ctx context.Context, path string) func() time.Time {
	var offset atomic.Int64
	readOffset := func() {
		text, _ := os.ReadFile(path)
		if value, err := time.ParseDuration(string(text)); err == nil {
			offset.Store(int64(value))
		}
	}
	readOffset()
	go func() {
		for SleepUntil(ctx, time.Now().Add(clockPollInterval)) == nil {
			readOffset()
		}
	}()
	// Round(0) drops the monotonic reading, which Add would otherwise shift along with the wall clock.
	return func() time.Time { return time.Now().Round(0).Add(time.Duration(offset.Load())) }
}

// SleepUntil returns at deadline, or earlier with the error of ctx.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	if remaining := time.Until(deadline); remaining > 0 {
		_ = ctxtime.Sleep(ctx, remaining)
	}
	return ctx.Err()
}
