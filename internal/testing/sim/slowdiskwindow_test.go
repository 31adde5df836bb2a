package sim

import (
	"testing"
	"time"
)

// The shards' input delay is that of a node at peak load, so it could explain the payments' latency of 0.4 s.
func TestSlowDisksDoNotShrinkTheWindow(t *testing.T) {
	const rate, duration, maxWait = 200, 5 * time.Second, time.Second
	for name, test := range map[string]struct{ runningCount, fastCount int }{"all five": {5, 0}, "one of three": {3, 2}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(10_000 * paymentAmount)
				for i, n := range s.nodes {
					if n.process.passDelay = 2 * time.Millisecond; i >= test.runningCount {
						n.kill()
					} else if i >= test.fastCount {
						n.storage.syncDelay = 120 * time.Millisecond
					}
				}
				s.runFor(time.Second)
				for end := s.now + duration; s.now < end; s.runFor(time.Second / 10) {
					for range rate / 10 {
						start := s.now
						s.putPayment(s.newValidPayment(), func() { s.require(s.now-start <= maxWait, "a payment waited for %v", s.now-start) })
					}
				}
				s.waitForCalls(maxWait)
			})
		})
	}
}
