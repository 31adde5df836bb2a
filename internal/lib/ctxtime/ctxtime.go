// Package ctxtime has a sleep that a context can end.
package ctxtime

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
