package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// requireSigningAtPeakInputDelay sends rate payments a second for 5 s. The shards of nodes get the input delay of peak load, which
// could explain a latency of 0.6 s.
func (s *scenario) requireSigningAtPeakInputDelay(nodes []*node, rate int) {
	const maxWait = time.Second
	for _, n := range nodes {
		n.process.passDelay = 2 * time.Millisecond
	}
	s.runFor(time.Second)
	for end := s.now + 5*time.Second; s.now < end; s.runFor(100 * time.Millisecond) {
		for range rate / 10 {
			start := s.now
			s.putPayment(s.newValidPayment(), func() { s.require(s.now-start <= maxWait, "a payment waited for %v", s.now-start) })
		}
	}
	s.waitForCalls(maxWait)
}

func TestSlowDisksDoNotShrinkTheWindow(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct{ runningCount, fastCount int }{"all five": {5, 0}, "one of three": {3, 2}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(10_000 * paymentAmount)
				for i, n := range s.nodes {
					if i >= test.runningCount {
						n.kill()
					} else if i >= test.fastCount {
						n.storage.syncDelay = 120 * time.Millisecond
					}
				}
				s.requireSigningAtPeakInputDelay(s.nodes[:test.runningCount], 200)
			})
		})
	}
}

// The fourth operator is as slow as one that replays the log, and each fork check waits for its answer.
func TestSlowFourthOperatorDoesNotShrinkTheWindow(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(10_000 * paymentAmount)
		s.nodes[4].kill()
		s.nodes[3].process.passDelay = 300 * time.Millisecond
		s.requireSigningAtPeakInputDelay(s.nodes[:3], 600)
		s.nodes[3].process.passDelay = 0
	})
}
