package node

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunReturnsAfterAFailureDespiteABlockedShutdown(t *testing.T) {
	for cause, expectedDuration := range map[error]time.Duration{syscall.EIO: failureTimeout, nil: time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			err := superviseRun(func(_ context.Context, fail func(error)) error {
				fail(cause)
				select {
				case <-time.After(time.Hour):
				case <-t.Context().Done():
				}
				return nil
			})
			if duration := time.Since(startedAt); !errors.Is(err, cause) || duration != expectedDuration {
				t.Errorf("error = %v after %s, expected %v after %s", err, duration, cause, expectedDuration)
			}
		})
	}
}
