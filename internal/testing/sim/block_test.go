package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func appendSeal(commands []byte, seal logformat.Seal) []byte {
	return logformat.AppendSealBlock(commands, logformat.SealBlock{seal})
}

func newOpenRequest(payments ...logformat.PaymentID) *peerproto.OpenRequest {
	return &peerproto.OpenRequest{Payments: payments}
}

// rewriteMembers is rewriteMessages for each member of a reply, and of a block of mask shares.
func rewriteMembers(editReply func(*peerproto.MemberReply), editShare func(*peerproto.MaskShare)) func(*packet) []*packet {
	return rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
		switch message := message.(type) {
		case *peerproto.SignReply:
			for i := range message.Members {
				editReply(&message.Members[i])
			}
		case *peerproto.MaskShares:
			for i := range message.Members {
				editShare(&message.Members[i])
			}
		}
	})
}

func rewriteMemberReplies(edit func(*peerproto.MemberReply)) func(*packet) []*packet {
	return rewriteMembers(edit, func(*peerproto.MaskShare) {})
}

func TestSignerUsesOnlyTheNamedKeysAndScheme(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		open := r.reserveValidPayment()
		for i, edit := range []func(*peerproto.SignRequest){
			func(*peerproto.SignRequest) {},
			func(request *peerproto.SignRequest) { request.Members[0].KeyBatch = 99 },
			func(request *peerproto.SignRequest) { request.Seeds.Epoch = 1 },
			func(request *peerproto.SignRequest) { request.Seeds.SeedBatch = 1 },
			func(request *peerproto.SignRequest) { request.NonceIDs, request.Parameters = nil, []byte{1, 1, 1} },
		} {
			r.nodes[0].rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) { edit(request) })
			hasShare := r.obtainsShare(follower, open.ID, open.Evaluation.Index)
			r.require(hasShare == (i == 0), "hasShare = %v after edit %d", hasShare, i)
		}
	})
}

// signBlock gives count payments to leader in one pass, and returns the number of answers with each status.
func (w *world) signBlock(leader *node, count int, describe func(i int) history.Request) map[api.Status]int {
	statusCounts, answerCount := map[api.Status]int{}, 0
	for i := range count {
		submitCommand(leader.process.set, 0, w.signPayment(w.newPayment(w.wallets[0], describe(i))), func(outcome ledger.Outcome, err error) {
			mustSucceed(err)
			statusCounts[outcome.Payment.Status]++
			answerCount++
		})
	}
	w.waitUntil(history.MaxWait, "the block is answered", func() bool { return answerCount == count })
	return statusCounts
}

func runOnBothChains(t *testing.T, script func(w *world, leader *node, followers []*node)) {
	t.Helper()
	t.Parallel()
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		runScenario(t, 1, func(w *world) {
			leader, followers := w.startBaseCluster(chain)
			script(w, leader, followers)
		})
	}
}

// The leader's own share needs no message.
func TestIdleLeaderRequestsOnlyTwoShares(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnBothChains(t, func(w *world, leader *node, _ []*node) {
		w.runFor(time.Second)
		requestCount := 0
		leader.rewrite = rewriteMessages(func(cluster.NodeID, cluster.Shard, *peerproto.SignRequest) { requestCount++ })
		statusCounts := w.signBlock(leader, 1, func(int) history.Request { return history.Request{Payee: w.wallets[0].payees[0], Amount: 1} })
		if statusCounts[api.StatusSigned] != 1 || requestCount != cluster.Threshold-1 {
			w.fail("the statuses are %v after %d requests, expected one signature and two requests", statusCounts, requestCount)
		}
	})
}

func TestEachStepOfABlockTakesOneMessage(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnBothChains(t, func(w *world, leader *node, followers []*node) {
		const count = peerproto.MaxBlockSize + 6
		w.signBlock(leader, 3*count, func(int) history.Request { return history.Request{Payee: w.wallets[0].payees[0], Amount: 1} }) // This enlarges the intake's window.
		w.runFor(time.Second)
		type step struct {
			kind     string
			follower cluster.Operator
			size     int
		}
		actual, signersBySize, isDirect := map[step]int{}, map[int]cluster.OperatorSet{}, map[int]bool{}
		for _, n := range w.nodes {
			n.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
				switch message := message.(type) {
				case *peerproto.SignRequest:
					actual[step{"request", to.Operator(), len(message.Members)}]++
					signersBySize[len(message.Members)], isDirect[len(message.Members)] = message.Signers, message.IsDirect
				case *peerproto.SignReply:
					actual[step{"reply", n.id.Operator(), len(message.Members)}]++
				case *peerproto.MaskShares:
					actual[step{"mask shares", n.id.Operator(), len(message.Members)}]++
				}
			})
		}
		statusCounts := w.signBlock(leader, count, func(int) history.Request { return history.Request{Payee: w.wallets[0].payees[0], Amount: 1} })
		w.runFor(time.Second)
		// Each block has one round. The leader is one of its three signers unless its own nonces have run out.
		expected := map[step]int{}
		for _, size := range []int{peerproto.MaxBlockSize, count - peerproto.MaxBlockSize} {
			if signers := signersBySize[size]; signers.Len() != cluster.Threshold {
				w.fail("the block of %d has the signers %v, expected three", size, signers.ListNumbers())
			}
			for _, n := range followers {
				operator := n.id.Operator()
				if expected[step{"mask shares", operator, size}] = 1; signersBySize[size].Contains(operator) {
					expected[step{"request", operator, size}], expected[step{"reply", operator, size}] = 1, 1
				}
			}
			for signer := range signersBySize[size].All() {
				if isDirect[size] { // Each signer replies to the four other voters.
					expected[step{"reply", signer, size}] = cluster.OperatorCount - 1
				}
			}
		}
		if statusCounts[api.StatusSigned] != count || !maps.Equal(actual, expected) {
			w.fail("the statuses are %v, and the numbers of messages %v, expected %v", statusCounts, actual, expected)
		}
	})
}

func TestMembersDropOutOfABlockAlone(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnBothChains(t, func(w *world, leader *node, followers []*node) {
		const refused, abstained, objected, unusable, count = 1, 2, 4, 5, 7
		followers[2].kill()
		followers[3].kill()
		w.runFor(time.Second)
		var requestSizes []int
		leader.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) {
			if to == followers[0].id {
				requestSizes = append(requestSizes, len(request.Members))
			}
		})
		followers[0].rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) {
			if len(reply.Members) == count {
				reply.Members[abstained].Verdict = peerproto.VerdictAbstain
				reply.Members[objected].Digest[0]++
				reply.Members[unusable].R[1]++
			}
		})
		statusCounts := w.signBlock(leader, count, func(i int) history.Request {
			return history.Request{Payee: w.wallets[0].payees[0], Amount: map[bool]api.Amount{false: 1, true: 2}[i == refused]}
		})
		if !maps.Equal(statusCounts, map[api.Status]int{api.StatusSigned: count - 2, api.StatusRefused: 2}) || !slices.Equal(requestSizes, []int{count, 2}) {
			w.fail("the statuses are %v after rounds of %v members, expected two refusals, and a second round of two", statusCounts, requestSizes)
		}
	})
}
