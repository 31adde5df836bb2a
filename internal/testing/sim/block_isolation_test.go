package sim

import (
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

// dropSelectedMessages is dropMessages for the messages that isDropped selects.
func dropSelectedMessages[M peerproto.Message](isDropped func(M) bool) func(*packet) []*packet {
	return func(sent *packet) []*packet {
		_, message, _ := peerproto.DecodeMessage(sent.data)
		if matched, isMatch := message.(M); isMatch && isDropped(matched) {
			return nil
		}
		return []*packet{sent}
	}
}

// abstainFromWallet makes n abstain from the payments of unsignable, as if it lacked their key share, and from all members
// of its first failedRoundCount rounds.
func (n *node) abstainFromWallet(unsignable *wallet, failedRoundCount int) {
	n.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) {
		payments := n.world.monitor.references[0].ledger.ListOpenPayments()
		for i, member := range reply.Members {
			isSignable := slices.ContainsFunc(payments, func(p *ledger.Payment) bool {
				return p.Evaluation.Digest == member.Digest && p.Record.Wallet != unsignable.name
			})
			if failedRoundCount > 0 || !isSignable {
				reply.Members[i] = peerproto.MemberReply{}
			}
		}
		failedRoundCount--
	})
}

// requireSecondMemberIsSigned gives leader one payment of each wallet in one pass.
func (w *world) requireSecondMemberIsSigned(leader *node, first, second *wallet) {
	isSigned := false
	for _, paying := range []*wallet{first, second} {
		request := w.signPayment(w.newPayment(paying, history.Request{Payee: paying.payees[0], Amount: 1}))
		submitCommand(leader.process.set, 0, request, func(outcome ledger.Outcome, err error) {
			isSigned = isSigned || paying == second && err == nil && outcome.Payment.Status == api.StatusSigned
		})
	}
	w.waitUntil(time.Second, "the second member is signed", func() bool { return isSigned })
}

// The two wallets have only operators 1 and 2 in common, so no round takes both payments.
func TestUnsignableMemberDelaysNoMemberWithOtherHolders(t *testing.T) {
	runScript(t, func(s *scenario) {
		for i, unconfirmed := range [][]logformat.KeyBatchID{{3}, {2}, {2, 3}} {
			s.nodes[2+i].rewrite = dropSelectedMessages(func(proposal *peerproto.KeyProposal) bool { return slices.Contains(unconfirmed, proposal.Batch) })
		}
		first, second := s.addWallet(dailyCap), s.addWallet(dailyCap)
		s.nodes[2].kill()
		s.nodes[4].kill()
		s.nodes[3].abstainFromWallet(first, 1) // The early round takes both.
		editReply := s.nodes[3].rewrite
		s.nodes[3].rewrite = func(sent *packet) []*packet { return dropMessages[*peerproto.KeyProposal](editReply(sent)[0]) }
		s.runFor(time.Second)
		s.requireSecondMemberIsSigned(s.nodes[0], first, second)
	})
}

// After two failed rounds with the same signers, a Base round is a probe of one member.
func TestUnsignableMemberDoesNotFailEveryProbe(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, followers := w.startBaseCluster(api.ChainBase)
		w.createWallets(w.businesses[0], api.ChainBase, 1, api.WalletPolicy{PerPaymentLimit: 1, DailyCap: api.Dollar})
		w.waitForCalls(setupTimeout)
		followers[2].kill()
		followers[3].kill()
		w.runFor(time.Second)
		followers[0].abstainFromWallet(w.wallets[0], 2)
		w.requireSecondMemberIsSigned(leader, w.wallets[0], w.wallets[1])
	})
}

// Each round seals one member, so each would be followed by another at once.
func TestSignerOfUnusableRepliesIsAvoided(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnBothChains(t, func(w *world, leader *node, followers []*node) {
		const count = 16
		w.network.impair(followers[2:], w.nodes, impairment{delay: 10 * time.Millisecond})
		w.runFor(2 * time.Second)
		replyCount := 0
		followers[0].rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) {
			replyCount++
			for _, member := range reply.Members[1:] {
				member.R[1]++
			}
		})
		statusCounts := w.signBlock(leader, count, func(int) history.Request { return history.Request{Payee: w.wallets[0].payees[0], Amount: 1} })
		if statusCounts[api.StatusSigned] != count || replyCount != 1 {
			w.fail("the statuses are %v after %d rounds with the signer, expected %d signatures and one such round", statusCounts, replyCount, count)
		}
	})
}

// Two shares from one nonce, with different binding factors, are two of the three equations that reveal a key share.
func TestNonceThatARequestNamesTwiceServesOneMember(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		open := r.reserveValidPayment()
		r.nodes[0].rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) {
			request.Members, request.NonceIDs = slices.Repeat(request.Members, 2), slices.Repeat(request.NonceIDs, 2)
			commitments := request.Parameters // The second member swaps the two points of the rogue's commitment.
			request.Parameters = slices.Concat(commitments, commitments[32:64], commitments[:32], commitments[64:])
		})
		r.require(r.obtainsShare(follower, open.ID, open.Evaluation.Index), "the first member has no share")
		verdict := r.inbox[follower.id.Operator()].(*peerproto.SignReply).Members[1].Verdict
		r.require(verdict == peerproto.VerdictAbstain, "the second member has verdict %d, expected an abstention", verdict)
	})
}

func TestSignerObjectsOnlyToTheForgedMembersOfABlock(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		expected := []peerproto.Verdict{peerproto.VerdictApprove, peerproto.VerdictObject, peerproto.VerdictApprove, peerproto.VerdictObject}
		var commands []byte
		for _, verdict := range expected {
			request := r.signPaymentTo(r.wallet.payees[0])
			if verdict == peerproto.VerdictObject {
				request.Signature[40] ^= 1
			}
			commands = logformat.AppendRequest(commands, request)
		}
		r.appendEntry(0, commands)
		operator := follower.id.Operator()
		nonces := r.ask(operator, &peerproto.NonceRequest{Count: uint16(len(expected))}).(*peerproto.Commitments)
		request := &peerproto.SignRequest{Index: uint64(len(r.committed.entries)), Signers: cluster.NewOperatorSet(1, 2, operator)}
		for i, open := range r.committed.ledger.ListOpenPayments() {
			request.Members, request.NonceIDs = append(request.Members, peerproto.RoundMember{Payment: open.ID}), append(request.NonceIDs, nonces.FirstID+uint64(i))
			request.Parameters = append(request.Parameters, slices.Repeat(nonces.Commitments[i][:], cluster.Threshold)...)
		}
		var actual []peerproto.Verdict
		for _, reply := range r.ask(operator, request).(*peerproto.SignReply).Members {
			actual = append(actual, reply.Verdict)
		}
		r.require(slices.Equal(actual, expected), "the verdicts are %v, expected %v", actual, expected)
	})
}

// The other signers' sessions fail without proof, and their replies arrive first.
func TestSignerThatFailsOtherSignersSessionsIsAvoided(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const commitSize, requestHashOffset, correlationIDOffset = 163, 35, 99
	for _, offset := range []int{correlationIDOffset, requestHashOffset} {
		runScenario(t, 1, func(w *world) {
			_, followers := w.startBaseCluster(api.ChainBase)
			w.network.impair(followers[2:], w.nodes, impairment{delay: 10 * time.Millisecond})
			w.runFor(2 * time.Second)
			editCount := 0
			followers[0].rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, message *peerproto.ECDSAMessage) {
				if !message.IsBulk && len(message.Data) == commitSize {
					message.Data[offset] ^= 1
					editCount++
				}
			})
			if err := w.checkPaymentIsSigned(w.wallets[0]); err != nil || editCount == 0 {
				w.fail("%d commits were edited at offset %d: %v", editCount, offset, err)
			}
		})
	}
}

// The leader's session then waits for the third signer.
func TestSignerThatSendsSessionMessagesOnlyToTheLeaderIsAvoided(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, followers := w.startBaseCluster(api.ChainBase)
		followers[0].rewrite = func(sent *packet) []*packet {
			isWithheld := func(message *peerproto.ECDSAMessage) bool { return !message.IsBulk && sent.to != leader.id }
			return dropSelectedMessages(isWithheld)(sent)
		}
		for count := 0; count < 4 || leader.process.set.Coordinators.Counters.Hedges.Load() == 0; count++ {
			if mustSucceed(w.checkPaymentIsSigned(w.wallets[0])); count == 20 {
				w.fail("the signer was never chosen")
			}
		}
	})
}
