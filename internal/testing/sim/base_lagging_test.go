package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// A signer that lacks the payment's entry holds up the other two, so none of the three replies.
func TestBaseRoundsAvoidSignersWhoseLogIsStuck(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, limitUnderRace(8), func(w *world) {
		leader, followers := w.startBaseCluster(api.ChainBase)
		if w.drawPercent(50) {
			w.signPayments(1)
			w.runFor(w.drawDuration(time.Second))
		}
		w.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
		hasOmittedLeader := false
		inspectRounds := rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) {
			hasOmittedLeader = hasOmittedLeader || !request.Signers.Contains(leader.id.Operator())
		})
		for _, n := range w.nodes {
			n.rewrite = func(sent *packet) []*packet {
				if sent.to == followers[0].id || sent.to == followers[1].id {
					return dropMessages[*peerproto.ReplicaMessage](sent)
				}
				return inspectRounds(sent)
			}
		}
		if w.signPayments(8); hasOmittedLeader {
			w.fail("the leader blamed itself for a round that waited for another signer's log")
		}
	})
}
