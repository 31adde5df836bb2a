package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// withholdingRogue sends its entries to follower alone, so that none is committed before commit.
type withholdingRogue struct {
	*rogue
	follower *node
}

// startWithholdingRogue makes operator 1 the leader. It first has a payment refused for each wallet, because a preparation
// finds a new wallet only in the cache or after a flush.
func (s *scenario) startWithholdingRogue(dishonestCount int) *withholdingRogue {
	for _, n := range s.nodes[:dishonestCount] {
		n.isDishonest = true
	}
	r := &withholdingRogue{rogue: s.startRogue(s.nodes[:dishonestCount]), follower: s.nodes[4]}
	for _, loaded := range s.wallets {
		r.appendRequest(s.signPayment(s.newPayment(loaded, history.Request{Payee: s.drawAddress(api.ChainSolana), Amount: 1})))
	}
	return r
}

// runWithholdingRogue requires at the end that no early share was for an entry that the log has refused.
func runWithholdingRogue(t *testing.T, script func(*withholdingRogue)) {
	t.Helper()
	runScript(t, func(s *scenario) {
		r := s.startWithholdingRogue(1)
		script(r)
		r.commit()
		r.monitor.checkUnsealedRounds()
	})
}

// withhold appends an entry, and returns its index.
func (r *withholdingRogue) withhold(timestamp int64, commands []byte) uint64 {
	r.nodes[0].rewrite = func(sent *packet) []*packet {
		if sent.to != r.follower.id && len(sent.data) > len(commands) {
			return dropMessages[*peerproto.ReplicaMessage](sent)
		}
		return []*packet{sent}
	}
	mustSucceed(r.replica.Propose(logformat.EncodeEntry(timestamp, commands)))
	r.advance()
	return r.replica.GetStatus().LastIndex
}

func (r *withholdingRogue) withholdRequests(requests ...*logformat.Request) uint64 {
	return r.withhold(r.getUnixMilli(), r.encodeRequests(requests...))
}

func (r *rogue) encodeRequests(requests ...*logformat.Request) (commands []byte) {
	for _, request := range requests {
		commands = r.committed.ledger.AppendRequest(commands, request)
	}
	return commands
}

func (r *withholdingRogue) commit() {
	r.nodes[0].rewrite = nil
	r.waitUntil(recoveryTimeout, "the log is committed", func() bool { return r.follower.getStatus(0).Applied >= r.replica.GetStatus().LastIndex })
	r.runFor(stepDuration)
}

// newEarlyRequest returns a round of the operators 1, 2 and signer, with new nonces of signer.
func (r *rogue) newEarlyRequest(signer *node, index uint64, requests ...*logformat.Request) *peerproto.SignRequest {
	r.roundCount++
	request := &peerproto.SignRequest{Index: index, Round: r.roundCount, Signers: cluster.NewOperatorSet(1, 2, signer.id.Operator())}
	nonces := r.ask(signer.id.Operator(), &peerproto.NonceRequest{Count: uint16(cluster.Threshold * len(requests))}).(*peerproto.Commitments)
	for i, member := range requests {
		request.Members = append(request.Members, peerproto.RoundMember{Tag: peerproto.GetRequestTag(member)})
		request.NonceIDs = append(request.NonceIDs, nonces.FirstID+uint64(cluster.Threshold*i+2))
	}
	for _, commitment := range nonces.Commitments {
		request.Parameters = append(request.Parameters, commitment[:]...)
	}
	return request
}

// requireEarlyVerdicts asks for requests of the entry at index. No verdicts means that the follower must wait.
func (r *withholdingRogue) requireEarlyVerdicts(index uint64, requests []*logformat.Request, expected ...peerproto.Verdict) {
	reply := r.ask(r.follower.id.Operator(), r.newEarlyRequest(r.follower, index, requests...))
	r.require(r.follower.getStatus(0).Applied < index && r.follower.getStatus(0).LastIndex >= index, "the follower's status is %+v at index %d", r.follower.getStatus(0).Status, index)
	r.requireVerdicts(reply, true, expected)
}

// requireAppliedVerdicts commits the log, and requires the answer to the round that has waited.
func (r *withholdingRogue) requireAppliedVerdicts(expected ...peerproto.Verdict) {
	r.commit()
	r.requireVerdicts(r.inbox[r.follower.id.Operator()], false, expected)
}

func (r *rogue) requireVerdicts(message peerproto.Message, isEarly bool, expected []peerproto.Verdict) {
	var actual []peerproto.Verdict
	if reply, isReply := message.(*peerproto.SignReply); isReply {
		r.require(reply.IsEarly == isEarly, "IsEarly = %t, expected %t", reply.IsEarly, isEarly)
		for _, member := range reply.Members {
			actual = append(actual, member.Verdict)
		}
	}
	r.require(slices.Equal(actual, expected), "the verdicts are %v with isEarly = %t, expected %v", actual, isEarly, expected)
}

func (s *scenario) signValidPayments(count int) (requests []*logformat.Request) {
	for range count {
		requests = append(requests, s.signPayment(s.newValidPayment()))
	}
	return requests
}

const (
	approves = peerproto.VerdictApprove
	abstains = peerproto.VerdictAbstain
)

func TestSignerCountsUnappliedRequests(t *testing.T) {
	t.Parallel()
	for _, hasBusinessCap := range []bool{false, true} {
		t.Run(fmt.Sprint("business cap ", hasBusinessCap), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				requests := s.signValidPayments(capPaymentCount)
				if hasBusinessCap {
					s.editBusinessCap(s.businesses[0], dailyCap)
					s.wallet = s.addWallet(dailyCap)
				}
				requests = append(requests, s.signValidPayments(1)...)
				r := s.startWithholdingRogue(1)
				r.withholdRequests(requests[0])
				index := r.withholdRequests(requests[1:]...)
				r.requireEarlyVerdicts(index, requests[1:3], approves, approves)
				r.requireEarlyVerdicts(index, requests[2:])
				r.requireAppliedVerdicts(approves, abstains)
			})
		})
	}
}

func TestSignerWaitsIfAnUnappliedEntryMayReleaseTheCap(t *testing.T) {
	runWithholdingRogue(t, func(r *withholdingRogue) {
		var open *ledger.Payment
		for range capPaymentCount {
			open = r.reserveValidPayment()
		}
		r.withhold(r.getUnixMilli(), logformat.AppendAbort(nil, r.signAbort(open.ID, open.Evaluation.Digest, 1)))
		requests := r.signValidPayments(1)
		r.requireEarlyVerdicts(r.withholdRequests(requests...), requests)
		r.requireAppliedVerdicts(approves)
	})
}

func TestNoEarlyShareForARefusedOrPendingPayment(t *testing.T) {
	runWithholdingRogue(t, func(r *withholdingRogue) {
		policy, payee := *r.wallet.policy, r.wallet.payees[0]
		policy.Version, policy.DailyCap, policy.Approvals = 2, 2*dailyCap, []api.ApprovalTier{{Above: 1, Required: 1}}
		r.appendRequest(r.signRequest(r.credentials.admin, "PUT", r.wallet.getPath()+"/policy", &policy))
		var requests []*logformat.Request
		for _, request := range []history.Request{
			{Payee: payee, Amount: 1, Defect: api.ReasonTransactionMismatch}, {Payee: r.drawAddress(api.ChainSolana), Amount: 1},
			{Payee: payee, Amount: paymentAmount + 1}, {Payee: payee, Amount: 2}, {Payee: payee, Amount: 1},
		} {
			requests = append(requests, r.signPayment(r.newPayment(r.wallet, request)))
		}
		r.requireEarlyVerdicts(r.withholdRequests(requests...), requests, abstains, abstains, abstains, abstains, approves)
	})
}

func TestSignerWaitsForAnUnappliedRestriction(t *testing.T) {
	t.Parallel()
	for name, sign := range map[string]func(*rogue) *logformat.Request{
		"wallet": func(r *rogue) *logformat.Request {
			return r.signRequest(r.credentials.admin, "POST", r.wallet.getPath()+"/freeze", nil)
		},
		"business": func(r *rogue) *logformat.Request {
			return r.signRequest(r.credentials.admin, "POST", r.wallet.business.getPath()+"/freeze", nil)
		},
		"payee": func(r *rogue) *logformat.Request {
			return r.signRestriction(r.wallet.business, r.wallet.payees, true, api.Hash{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithholdingRogue(t, func(r *withholdingRogue) {
				requests := r.signValidPayments(2)
				index := r.withholdRequests(requests[0], sign(r.rogue), requests[1])
				r.requireEarlyVerdicts(index, requests[:1], approves)
				r.requireEarlyVerdicts(index, requests[1:])
				r.requireAppliedVerdicts(abstains)
			})
		})
	}
}

func TestEarlyShareFollowsAFallingTimestamp(t *testing.T) {
	runWithholdingRogue(t, func(r *withholdingRogue) {
		requests := r.signValidPayments(2)
		r.withhold(r.getUnixMilli()+10, r.encodeRequests(requests[0]))
		r.requireEarlyVerdicts(r.withhold(r.getUnixMilli(), r.encodeRequests(requests[1])), requests[1:], approves)
	})
}

// The first entry starts the next day, although the timestamp of the second is before midnight.
func TestEarlyShareUsesTheCapOfTheEntrysDay(t *testing.T) {
	runWithholdingRogue(t, func(r *withholdingRogue) {
		for range capPaymentCount {
			r.require(r.canSign(r.signValidPayments(1)[0]), "a valid payment was not signed")
		}
		for _, n := range r.nodes {
			n.clockOffset = 12*time.Hour - r.now - time.Second
		}
		r.runFor(stepDuration)
		beforeMidnight := r.follower.process.GetWallTime()
		var requests []*logformat.Request
		for range 2 {
			p := r.newValidPayment()
			requests = append(requests, r.signRequestAt(beforeMidnight, r.credentials.agent, "PUT", p.getPath(), &p.body))
		}
		r.requireEarlyVerdicts(r.withhold(beforeMidnight, r.encodeRequests(requests[0])), requests[:1], abstains)
		r.withhold(beforeMidnight+1000, r.encodeRequests(requests[0]))
		r.requireEarlyVerdicts(r.withhold(beforeMidnight, r.encodeRequests(requests[1])), requests[1:], approves)
	})
}

func TestUntrustedReplicaSendsNoEarlyShare(t *testing.T) {
	runWithholdingRogue(t, func(r *withholdingRogue) {
		r.follower.stopCleanly()
		r.follower.storage.restore(r.follower.storage.disks)
		r.network.partition([]*node{r.follower}, r.nodes[1:4])
		r.follower.start()
		r.runFor(3 * time.Second)
		requests := r.signValidPayments(1)
		reply := r.ask(r.follower.id.Operator(), r.newEarlyRequest(r.follower, r.withholdRequests(requests...), requests...))
		r.requireVerdicts(reply, false, []peerproto.Verdict{abstains})
		r.network.heal()
	})
}

// withholdPadding appends more entries than replaceWithheldEntries does, so that the rogue can use the next index again.
func (r *withholdingRogue) withholdPadding() {
	for range 40 {
		r.withholdRequests(r.signPaymentTo(r.wallet.payees[0]))
	}
}

// replaceWithheldEntries has the other followers elect a leader that lacks the entries, and then lets the rogue lead again.
func (r *withholdingRogue) replaceWithheldEntries() {
	isolated := []*node{r.nodes[0], r.follower}
	r.network.partition(isolated, r.nodes[1:4])
	r.waitUntil(recoveryTimeout, "another node leads", func() bool {
		return slices.ContainsFunc(r.nodes[1:4], func(n *node) bool { return n.getStatus(0).IsLeader })
	})
	r.runFor(time.Second)
	r.nodes[0].rewrite = nil
	r.network.heal()
	r.runFor(time.Second)
	r.forceLeader(r.nodes, func() bool { return r.replica.GetStatus().IsLeader })
	r.runFor(2 * time.Second)
}

func TestSignerPredictsNoEntryOfAnEarlierLeader(t *testing.T) {
	runWithholdingRogue(t, func(r *withholdingRogue) {
		requests := r.signValidPayments(2)
		r.withholdPadding()
		index := r.withholdRequests(requests...)
		other, request := r.nodes[1].process, r.newEarlyRequest(r.follower, index, requests[0])
		r.follower.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) {
			r.require(!reply.IsEarly, "an early reply to an operator that has not appended the entry")
		})
		other.Send(r.follower.id, 0, request)
		r.runFor(stepDuration)
		r.follower.rewrite = nil
		r.requireEarlyVerdicts(index, requests, approves, approves)

		r.replaceWithheldEntries()
		r.require(r.replica.GetStatus().LastIndex < index, "the log has reached index %d", index)
		for r.replica.GetStatus().LastIndex < index-1 {
			r.appendEntry(0, nil)
		}
		request = r.newEarlyRequest(r.follower, index, requests[1])
		r.requireVerdicts(r.ask(r.follower.id.Operator(), request), true, nil)
		r.withholdRequests(requests[1])
		r.runFor(stepDuration)
		r.requireVerdicts(r.inbox[r.follower.id.Operator()], true, []peerproto.Verdict{approves})
	})
}

// collectEarlySeal returns the seal of a round of the two dishonest operators and the follower. Its Payment is not set.
func (r *withholdingRogue) collectEarlySeal(timestamp int64, request *logformat.Request) (*logformat.Seal, *ledger.Evaluation) {
	round, commands := r.prepareRound(), r.encodeRequests(request)
	for !round.signers.Contains(r.follower.id.Operator()) {
		round = r.prepareRound()
	}
	index := r.replica.GetStatus().LastIndex + 1
	entry := r.committed.ledger.NewEntry(index, logformat.EncodeEntry(timestamp, commands))
	ledger.PrepareParts(entry.Decode())
	predictions, _ := r.committed.ledger.PredictReservations([]*ledger.PreparedEntry{entry})
	r.withhold(timestamp, commands)
	approvals := r.requestMemberShares(round, peerproto.RoundMember{Tag: peerproto.GetRequestTag(request)}, index)
	r.require(len(approvals) == 1 && uint64(len(r.committed.entries)) < index, "%d early shares for index %d, expected one", len(approvals), index)
	return r.completeRound(round, 0, &predictions[0].Evaluation, approvals), &predictions[0].Evaluation
}

// runTruncatingRogue gives the leader an accomplice, so that it needs the early share of only one honest operator.
func runTruncatingRogue(t *testing.T, script func(*withholdingRogue)) {
	t.Helper()
	runScript(t, func(s *scenario) { script(s.startWithholdingRogue(2)) })
}

func TestLeaderThatTruncatesOpensNoEarlyShare(t *testing.T) {
	runTruncatingRogue(t, func(r *withholdingRogue) {
		for range capPaymentCount - 1 {
			r.require(r.canSign(r.signValidPayments(1)[0]), "a valid payment was not signed")
		}
		// Each of these payments takes the rest of the cap.
		requests, seals, evaluations := r.signValidPayments(3), make([]*logformat.Seal, 3), make([]*ledger.Evaluation, 3)
		for i, request := range requests {
			if seals[i], evaluations[i] = r.collectEarlySeal(r.getUnixMilli()+1000, request); i < 2 {
				r.replaceWithheldEntries()
			}
		}
		r.commit()
		open := r.committed.ledger.ListOpenPayments()
		r.appendEntry(0, r.encodeRequests(requests[:2]...))
		for _, seal := range seals {
			seal.Payment = open[len(open)-1].ID
			r.appendEntry(0, appendSeal(nil, *seal))
		}
		for i, seal := range seals {
			isOpened := r.canOpenAs(seal, evaluations[i])
			r.require(isOpened == (i == 2), "isOpened = %t for the early shares of payment %d, of which only payment 2 was committed", isOpened, i)
		}
	})
}

// The ledger refunds a forged request whose seal fails, and charges it to the agent that it names.
func TestLeaderCannotSealEarlySharesForAForgedRequest(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*logformat.SignedCall){
		"authentic": func(*logformat.SignedCall) {},
		"signature": func(call *logformat.SignedCall) { call.Signature[63]++ },
		"timestamp": func(call *logformat.SignedCall) { call.Timestamp++ },
		"body":      func(call *logformat.SignedCall) { call.Body = append(call.Body, ' ') },
	} {
		t.Run(name, func(t *testing.T) {
			runTruncatingRogue(t, func(r *withholdingRogue) {
				r.withholdPadding()
				request, timestamp := r.signValidPayments(1)[0], r.getUnixMilli()+time.Minute.Milliseconds()
				seal, evaluation := r.collectEarlySeal(timestamp, request)
				r.replaceWithheldEntries()
				for r.replica.GetStatus().LastIndex < evaluation.Index-1 {
					r.appendEntry(0, nil)
				}
				call := request.GetSignedCall()
				forge(&call)
				r.withhold(timestamp, r.encodeRequests(must(call.Parse())))
				r.commit()
				open := r.committed.ledger.ListOpenPayments()[0]
				r.require(open.Evaluation.StatementDigest == evaluation.StatementDigest, "the replacing entry has another statement")
				seal.Payment = open.ID
				r.appendEntry(0, appendSeal(nil, *seal))
				isOpened := r.canOpenAs(seal, evaluation)
				r.require(isOpened == (name == "authentic"), "isOpened = %t", isOpened)
			})
		})
	}
}

// runWithOtherDigest has the first remote signer of a payment's early round answer with another digest, if edit returns true.
func runWithOtherDigest(t *testing.T, expected api.Status, expectedRoundCount uint64, edit func(*peerproto.SignReply) bool) {
	t.Helper()
	runScript(t, func(s *scenario) {
		var differing *node
		leader := s.nodes[0]
		s.setLatency(35 * time.Millisecond)
		leader.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, _ *peerproto.SignRequest) {
			if differing != nil {
				return
			}
			differing = s.nodes[to.Operator()-1]
			differing.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) {
				if edit(reply) {
					reply.Members[0].Digest[0]++
				}
			})
		})
		s.pay(s.newValidPayment(), expected)
		roundCount := leader.process.set.Coordinators.Counters.Rounds.Load()
		s.require(roundCount == expectedRoundCount, "the leader ran %d rounds, expected %d", roundCount, expectedRoundCount)
	})
}

func TestOtherEarlyDigestIsAskedAgain(t *testing.T) {
	runWithOtherDigest(t, api.StatusSigned, 2, func(reply *peerproto.SignReply) bool { return reply.IsEarly })
}

func TestSignerThatDiffersEarlyAndAfterTheApplyAbortsThePayment(t *testing.T) {
	runWithOtherDigest(t, api.StatusRefused, 2, func(reply *peerproto.SignReply) bool {
		reply.IsEarly = true
		return true
	})
}

func TestOtherDigestAfterTheApplyAbortsAnEarlyRound(t *testing.T) {
	runWithOtherDigest(t, api.StatusRefused, 1, func(reply *peerproto.SignReply) bool {
		reply.IsEarly = false
		return true
	})
}

func TestHotWalletGetsEarlyShares(t *testing.T) {
	t.Parallel()
	for _, id := range []api.Chain{api.ChainSolana, api.ChainBase} {
		t.Run(id.String(), func(t *testing.T) {
			runScenario(t, 1, func(w *world) {
				w.startBaseCluster(id)
				(&scenario{w, w.wallets[0]}).setLatency(35 * time.Millisecond)
				for range 20 {
					w.completePayment(w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1}))
					w.runFor(20 * time.Millisecond)
				}
				w.waitForCalls(history.MaxWait)
				for _, n := range w.nodes {
					if count, earlyCount := n.process.set.CountShares(), n.process.set.CountEarlyShares(); earlyCount != count {
						w.fail("%d of node %v's %d shares were early, expected all", earlyCount, n.id, count)
					}
				}
			})
		})
	}
}

func TestApprovedPaymentDelaysNoOtherPaymentOfItsEntry(t *testing.T) {
	runScript(t, func(s *scenario) {
		leader := s.nodes[0].process.set
		s.editWallet(s.wallet, func(policy *api.WalletPolicy) { policy.Approvals = []api.ApprovalTier{{Above: 1, Required: 1}} })
		s.waitForCalls(setupTimeout)
		approved := s.newValidPayment()
		s.pay(approved, api.StatusPendingApproval)
		s.submitTo(s.nodes[0], s.signDecision(approved, api.DecisionApprove, ""))
		indexes := map[uint64]int{}
		s.nodes[0].rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) { indexes[request.Index]++ })
		for _, p := range []*payment{approved, s.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: 1})} {
			submitCommand(leader, 0, s.signPayment(p), func(ledger.Outcome, error) {})
		}
		s.runFor(time.Second)
		s.require(len(indexes) == 1, "the rounds have the indexes %v, expected one", indexes)
		s.require(leader.CountShares() == 2 && leader.CountEarlyShares() == 1, "%d of the leader's %d shares were early, expected one of two", leader.CountEarlyShares(), leader.CountShares())
	})
}
