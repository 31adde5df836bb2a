package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// With fixed timeouts, the gaps between these bursts end the leader's term.
func TestLeaderStaysWhileBurstsAreUpToASecondLate(t *testing.T) {
	slowtest.SkipIfShort(t)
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

// The simulation has no CPU time. Messages that are suddenly late stand for an overload of nodes with one core.
func TestLeaderStaysWhenLateBurstsBeginSuddenly(t *testing.T) {
	runScript(t, func(s *scenario) {
		firstTerm := s.nodes[0].getStatus(0).Term
		s.network.impair(s.nodes, s.nodes, impairment{orderedJitter: time.Second})
		s.runFor(10 * time.Second)
		var violation error
		if status := s.nodes[0].getStatus(0); !status.IsLeader || status.Term != firstTerm {
			violation = errors.New("the leader was deposed, although no node failed")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
