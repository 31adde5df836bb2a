package sim

import (
	"testing"
	"time"
)

// With fixed timeouts, the gaps between these bursts end the leader's term.
func TestLeaderStaysWhileBurstsAreUpToASecondLate(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(4), func(w *world) {
		s := newScenario(w)
		s.wallet = s.addWallet(1000 * paymentAmount)
		var termCount uint64
		for jitter := 100 * time.Millisecond; jitter <= time.Second; jitter += 100 * time.Millisecond {
			s.network.impair(s.nodes, s.nodes, impairment{orderedJitter: jitter})
			termCount += s.requireSigning(3*time.Second, 20*time.Second)
		}
		termCount += s.requireSigning(30*time.Second, 20*time.Second)
		s.require(termCount == 0, "%d terms began without a fault", termCount)
	})
}
