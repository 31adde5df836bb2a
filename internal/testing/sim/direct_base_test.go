package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// Flaw 2 of journal/direct-rounds.md. The leader repeats its orders of first exchanges, and then the request that has used one.
func TestRepeatedFirstExchangeGivesNoSecondShare(t *testing.T) {
	slowtest.SkipIfShort(t)
	requireDirectRounds(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		// An order is the only message of a leader that is this short.
		const maxOrderSize = 48
		d := newDirectScript(w, api.ChainBase)
		var orders []func()
		var request *peerproto.SignRequest
		d.addFilter(func(m *sentMessage) bool {
			if message, isECDSA := m.Message.(*peerproto.ECDSAMessage); isECDSA && m.from == leaderRole && len(message.Data) <= maxOrderSize {
				orders = append(orders, m.deliver)
			} else if message, isRequest := m.Message.(*peerproto.SignRequest); isRequest && message.IsDirect {
				request = message
			}
			return false
		})
		// These payments use up the stock of the setup, whose orders the filter has not seen.
		d.usePolicy(api.WalletPolicy{DailyCap: api.Dollar})
		for range 60 {
			d.pay(d.newValidPayment(), api.StatusSigned)
		}
		d.waitUntil(setupTimeout, "all replicas have converged", d.hasConverged)
		d.limitVoters(0)
		// Until the apply, the signers find the payment by its tag, which the round's hash covers.
		applyTime := d.now + 150*time.Millisecond
		for _, n := range d.nodes {
			n.storage.stalledUntil = applyTime
		}
		p, shareCount := d.newValidPayment(), len(d.committed.directReplies)
		d.submitPayment(p)
		d.waitUntil(stepDuration, "the signers have sent their shares", func() bool { return len(d.committed.directReplies) == shareCount+cluster.Threshold })

		verdictCounts, leader := map[peerproto.Verdict]int{}, d.getNode(leaderRole)
		d.filters = slices.Insert(d.filters, 0, func(m *sentMessage) bool {
			if m.isDirectReply() && m.to == leaderRole {
				verdictCounts[m.Message.(*peerproto.SignReply).Members[0].Verdict]++
			}
			return false
		})
		for _, deliver := range orders {
			deliver()
		}
		d.runFor(6 * d.latency)
		request.Round += 1 << 20
		for signer := range request.Signers.Without(leader.id.Operator()).All() {
			leader.process.Send(cluster.NewNodeID(signer, 1), 0, request)
		}
		leader.process.set.HandleMessage(peers.Link{Peer: leader.id}, 0, request)
		d.waitUntil(2*time.Second, "both signers have answered", func() bool {
			return verdictCounts[approves]+verdictCounts[abstains]+verdictCounts[peerproto.VerdictFail] >= 2
		})
		d.require(d.now < applyTime, "the signers have answered only after the apply")
		d.require(len(orders) > 0 && verdictCounts[approves] == 0, "mask reuse: after %d repeated orders, the verdicts are %v", len(orders), verdictCounts)
		d.require(!slices.ContainsFunc(d.nodes, func(n *node) bool { return n.bans != 0 }), "an operator is banned")
		d.filters = nil
		d.excuseWaits()
		d.pay(p, api.StatusSigned)
		d.finish()
	})
}
