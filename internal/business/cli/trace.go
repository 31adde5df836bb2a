package cli

import (
	"crypto/rand"
	"fmt"
	"sync"

	"github.com/cuvane/cuvane/client"
)

// startTrace prints a new traceparent for the session's calls. printAttempts prints those of their attempts that have ended.
func (s *session) startTrace() (printAttempts func()) {
	var ids [24]byte
	_, _ = rand.Read(ids[:]) // It never fails.
	traceparent := fmt.Sprintf("00-%x-%x-01", ids[:16], ids[16:])
	_, _ = fmt.Fprintln(s.messages, "traceparent", traceparent)
	var mutex sync.Mutex
	var lines []string
	s.ctx = client.WithTrace(s.ctx, client.Trace{Traceparent: traceparent, OnAttempt: func(attempt client.Attempt) {
		result := fmt.Sprintf("%d %.200q", attempt.Status, attempt.ServerTiming)
		if attempt.Err != nil {
			result = fmt.Sprintf("%.300q", attempt.Err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		lines = append(lines, fmt.Sprintf("at %d ms, for %d ms: %s %s%s: %s",
			attempt.StartedAt.Sub(s.startedAt).Milliseconds(), attempt.Duration.Milliseconds(), attempt.Method, attempt.NodeURL, attempt.Target, result))
	}})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		for _, line := range lines {
			_, _ = fmt.Fprintln(s.messages, line)
		}
	}
}
