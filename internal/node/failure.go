package node

import (
	"context"
	"time"
)

// failureTimeout bounds the shutdown after a fatal error. A failed database keeps its mutex, so a
// goroutine that the shutdown waits for may never return.
const failureTimeout = 5 * time.Second

// superviseRun returns the result of run. The first call of fail with an error ends failure. If run
// has not returned failureTimeout later, superviseRun returns that error without it.
func superviseRun(run func(failure context.Context, fail func(error)) error) error {
	failure, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	results := startOperation(func() error {
		return run(failure, func(err error) {
			if err != nil {
				cancel(err)
			}
		})
	})
	select {
	case err := <-results:
		return err
	case <-failure.Done():
	}
	select {
	case err := <-results:
		return err
	case <-time.After(failureTimeout):
		return context.Cause(failure)
	}
}
