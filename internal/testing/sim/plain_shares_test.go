package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// With two operators down, a payment needs the plain share of operator 2. The leader's request for it reaches
// only that operator's previous voter, and its repetitions, which follow a timeout, are dropped.
func TestNewVoterSendsPlainSharesWithoutARepeatedRequest(t *testing.T) {
	t.Parallel()
	for name, delayPayment := range map[string]func(*packet) []*packet{
		"move before the seal": dropMessages[*peerproto.SignReply], "move after the seal": dropMessages[*peerproto.MaskShares],
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2))
				leader, previous := s.nodes[0], s.nodes[1]
				s.nodes[3].kill()
				s.nodes[4].kill()
				s.runFor(time.Second)
				p := s.newValidPayment()
				previous.rewrite = delayPayment
				s.putPayment(p, nil)
				s.runFor(stepDuration)
				s.require(p.answer == nil, "the payment has an answer without operator 2")

				leader.rewrite = dropMessages[*peerproto.OpenRequest]
				previous.setDraining(true)
				s.waitForCalls(history.MaxWait)
				s.require(p.answer.Status == api.StatusSigned && s.findLeader(0) == leader, "expected a signature from the same leader")
			})
		})
	}
}

func (r *rogue) obtainsPlainShare(n *node, seal *logformat.Seal) bool {
	share, isShare := r.ask(n.id.Operator(), newOpenRequest(seal.Payment)).(*peerproto.MaskShares)
	return isShare && !share.IsFast && share.Members[0].Payment == seal.Payment
}

func TestPlainShareWaitsForForkCheckOfExactlyItsSeal(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		first, second := r.runRound(r.reserveValidPayment()), r.runRound(r.reserveValidPayment())
		r.appendEntry(0, appendSeal(nil, *first))
		r.require(r.obtainsPlainShare(follower, first), "no plain share, although heads arrive")

		// No further index can pass the fork check.
		for _, n := range r.nodes {
			n.rewrite = dropMessages[*peerproto.Heads]
		}
		r.appendEntry(0, appendSeal(nil, *second))
		r.require(r.obtainsPlainShare(follower, first), "no plain share for a checked seal after a later entry")
		r.require(!r.obtainsPlainShare(follower, second), "a plain share for the seal that follows the checked index")
		shares := r.ask(follower.id.Operator(), newOpenRequest(first.Payment, second.Payment)).(*peerproto.MaskShares)
		r.require(len(shares.Members) == 1, "a request for both seals gave %d shares, expected only that of the checked one", len(shares.Members))

		follower.stopCleanly()
		follower.start()
		r.runFor(2 * time.Second)
		r.require(!r.obtainsPlainShare(follower, second), "a plain share for a stored seal without a fork check")
		for _, n := range r.nodes {
			n.rewrite = nil
		}
		r.runFor(time.Second)
		r.require(r.obtainsPlainShare(follower, second), "no plain share for a stored seal, although heads arrive again")
	})
}
