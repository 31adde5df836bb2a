package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// A follower asks the leader's signers for a direct round of its own, under the number of the leader's next round. Their replies go
// to all voters, the leader among them. They have another mask, so the leader would ban all three if it took them for its own round's.
func TestFollowerCannotAnswerTheLeadersRoundThroughHonestSigners(t *testing.T) {
	requireDirectRounds(t)
	runScript(t, func(s *scenario) {
		signers, follower := s.nodes[:cluster.Threshold], s.nodes[4]
		s.network.impair(s.nodes[3:], s.nodes[:1], impairment{delay: 20 * time.Millisecond})
		s.setAgentLifetime(time.Hour) // Its payments get ordinary rounds.
		follower.isDishonest = true
		var latest *peerproto.SignRequest
		var commitments [cluster.Threshold]*peerproto.Commitments
		shareCount := 0
		for rank, n := range signers {
			n.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
				switch message := message.(type) {
				case *peerproto.SignRequest:
					latest = message // The numbers are consecutive, so any former signer knows the next.
				case *peerproto.Commitments:
					if to == follower.id {
						commitments[rank] = message
					}
				case *peerproto.SignReply:
					if to == s.nodes[3].id && message.Members[0].Verdict == peerproto.VerdictApprove {
						shareCount++
					}
				}
			})
		}
		s.runFor(2 * time.Second)
		for range capPaymentCount - 1 {
			s.pay(s.newValidPayment(), api.StatusSigned)
		}
		for _, n := range signers {
			follower.process.Send(n.id, 0, &peerproto.NonceRequest{Count: 1})
		}
		s.runFor(time.Second)

		// Two payments race for the rest of the cap, so the signers answer the leader only after the apply.
		request := peerproto.SignRequest{
			IsDirect: true, Index: s.nodes[0].getStatus(0).LastIndex + 1, Round: latest.Round + 1, Signers: cluster.NewOperatorSet(1, 2, 3),
			Members:    []peerproto.RoundMember{{Payment: capPaymentCount}, {Payment: capPaymentCount + 1}},
			Parameters: slices.Concat(commitments[0].Commitments[0][:], commitments[1].Commitments[0][:], commitments[2].Commitments[0][:]),
		}
		for rank, n := range signers {
			request.NonceIDs = []uint64{commitments[rank].FirstID, 0}
			follower.process.Send(n.id, 0, &request)
		}
		s.runFor(20 * time.Millisecond)
		allowed, rival := s.newValidPayment(), s.newValidPayment()
		for _, p := range []*payment{allowed, rival} {
			submitCommand(s.nodes[0].process.set, 0, s.signPayment(p), func(ledger.Outcome, error) {})
		}
		s.runFor(time.Second)
		s.require(s.nodes[0].bans == 0, "the leader has banned the honest operators %s", formatOperators(s.nodes[0].bans))
		s.require(shareCount == cluster.Threshold && latest.Round == request.Round && latest.Signers == request.Signers && len(latest.Members) == len(request.Members),
			"a voter has received %d shares of the follower's round, and the leader's request is %+v, expected 3 and one like %+v", shareCount, latest, request)
		s.pay(allowed, api.StatusSigned)
	})
}
