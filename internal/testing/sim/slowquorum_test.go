package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// The leader reaches only a slow node and one that has just been slow. The latter is the only possible successor.
func TestLeaderWhoseQuorumNeedsASlowNodeTransfersToARecoveringOne(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(4), func(w *world) {
		s := newScenario(w)
		s.wallet = s.addWallet(1000 * paymentAmount)
		slow, returning := s.nodes[3], s.nodes[4]
		slow.storage.syncDelay, returning.storage.syncDelay = time.Second, time.Second
		s.measureLongestWait(2 * time.Second)
		returning.storage.syncDelay = 0
		s.measureLongestWait(1500 * time.Millisecond)
		s.require(returning.process.set.GetHealth() == peerproto.HealthRecovering, "the returning node is %v", returning.process.set.GetHealth())
		s.network.partition(s.nodes[:1], s.nodes[1:3])
		longest := s.measureLongestWait(3 * time.Second)
		s.require(longest <= history.MaxWait, "a payment waited for %v", longest)
		slow.storage.syncDelay = 0
		s.network.heal()
	})
}
