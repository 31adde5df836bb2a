package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// This file has the flaws of journal/direct-rounds.md that need a dishonest leader, on one log.

// runDirectRogue is runRogue for a script of direct rounds.
func runDirectRogue(t *testing.T, attack func(*rogue)) {
	t.Helper()
	requireDirectRounds(t)
	runWithDishonest(t, 1, func(s *scenario, dishonest []*node) {
		attack(s.startWithholdingRogue(len(dishonest)).rogue)
		s.monitor.references[0].checkImport()
	})
}

// startRogueBesideSiblings makes operators 1 and 2 dishonest, and gives 3 and 4 a second node.
func startRogueBesideSiblings(w *world) *rogue {
	s := newScenarioWithSiblings(w, cluster.NewOperatorSet(3, 4))
	s.tuning.CheckpointThreshold = 1 << 20 // A rogue proposes no checkpoint.
	restartNodes(s.nodes[cluster.OperatorCount:]...)
	r := s.startWithholdingRogue(2).rogue
	r.denyVotes()
	return r
}

// Flaw 1.
func TestMaskOfADirectRoundOpensOnePosition(t *testing.T) {
	runDirectRogue(t, func(r *rogue) {
		id := r.openDirectRound(directRoundPlan{requests: r.signValidPayments(1), ordinals: make([]uint32, logformat.MaxRoundSize)})
		pin, sumCount, signatureCount := r.committed.pinsByMember[roundMember{round: id}], 0, 0
		for position := range logformat.Position(logformat.MaxRoundSize) {
			if sum := r.findSum(roundMember{id, position}); !sum.IsZero() {
				if sumCount++; r.openByVotes(pin, sum) != nil {
					signatureCount++
				}
			}
		}
		r.require(sumCount == logformat.MaxRoundSize && r.coverage["pin"] == 1, "the round has %d sums and %d pins, expected 64 early ones and one pin", sumCount, r.coverage["pin"])
		r.require(signatureCount == 1, "one mask opens %d signatures", signatureCount)
	})
}

// Flaw 4, in the ledger: an evaluation after the first gets no pin, whatever the leader proposes.
func TestLeaderCannotPinASecondEvaluation(t *testing.T) {
	runDirectRogue(t, func(r *rogue) {
		p := r.newValidPayment()
		r.require(r.appendRequest(r.signPayment(p)) != nil, "the payment has no reservation")
		r.openDirectRound(directRoundPlan{requests: []*logformat.Request{r.signPayment(p)}})
		r.runFor(ledger.SigningTimeout * time.Millisecond)
		r.appendEntry(0, nil)
		r.require(r.getCommittedPayment(p).Status == api.StatusApproved, "the evaluation has not expired")
		p.body.Transaction = solanaModel{}.buildTransaction(p.transfer, p.requestID, r.getUnixMilli())
		id := r.openDirectRound(directRoundPlan{requests: []*logformat.Request{r.signPayment(p)}})
		open := r.committed.ledger.ListOpenPayments()[0]
		r.require(open.Evaluation.Index == id.Index && r.coverage["pin"] == 0, "the payment was evaluated at index %d with %d pins, expected %d and none", open.Evaluation.Index, r.coverage["pin"], id.Index)
	})
}

// Flaw 22, in the ledger.
func TestLeaderCannotPinThePaymentOfAnExpiringAgent(t *testing.T) {
	runDirectRogue(t, func(r *rogue) {
		policy := *r.wallet.policy
		policy.Version, policy.AgentExpiry = 2, map[api.Key]time.Time{policy.Agents[0]: r.startTime.Add(time.Hour)}
		r.appendRequest(r.signRequest(r.credentials.admin, "PUT", r.wallet.getPath()+"/policy", &policy))
		r.openDirectRound(directRoundPlan{requests: r.signValidPayments(1)})
		r.require(len(r.committed.ledger.ListOpenPayments()) == 1 && r.coverage["pin"] == 0, "expected an ordinary reservation")
	})
}

// Flaw 21, in the ledger.
func TestLeaderCannotRotateAKeyAroundItsPin(t *testing.T) {
	runDirectRogue(t, func(r *rogue) {
		c, policy, newAgent := r.credentials, *r.wallet.policy, newActor(r.source)
		policy.Version, policy.AgentLimits = 2, map[api.Key]api.AgentLimits{c.agent.key: {TotalCap: new(api.Amount(paymentAmount))}}
		r.appendRequest(r.signRequest(c.admin, "PUT", r.wallet.getPath()+"/policy", &policy))
		pin := r.pinPayment(cluster.AllOperators)
		rotation := r.signRequest(c.admin, "POST", r.businesses[0].getPath()+"/agent-rotations", &api.AgentRotation{OldKey: c.agent.key, NewKey: &newAgent.key, Wallets: []string{r.wallet.name}})
		r.appendRequest(rotation)
		r.appendEntry(0, logformat.AppendRecordBlock(nil, logformat.RecordBlock{{Payment: pin.payment, Signature: r.openByVotes(pin, r.findSum(pin.roundMember))}}))
		r.appendRequest(rotation)
		c.agent = newAgent
		p := r.newValidPayment()
		r.require(!r.canSign(r.signPayment(p)), "the new key has exceeded the agent's total_cap")
		reason := r.getCommittedPayment(p).Reason
		r.require(reason.Code == api.ReasonAgentTotalCapExceeded, "the reason is %+v, expected the agent's total_cap", reason)
	})
}

// The end of rule 8: a forged request counts in no cap, although only three operators void it.
func TestHonestLeaderRefusesAPinnedForgery(t *testing.T) {
	runDirectRogue(t, func(r *rogue) {
		forged := *r.signPayment(r.newValidPayment())
		forged.Signature[40] ^= 1
		pin := r.committed.pinsByMember[roundMember{round: r.openDirectRound(directRoundPlan{requests: []*logformat.Request{&forged}})}]
		r.require(r.findSum(pin.roundMember).IsZero(), "the signers have approved a forged request")
		r.requireHonestCompletion()
		r.require(pin.final != nil && pin.final.Status == api.StatusRefused, "the forged payment has ended as %+v, expected a refusal", pin.final)
		r.requireCoverage("Abort after a Void by three")
	})
}

// Flaw 12.
func TestLeaderCannotSpendThePreviousDaysCap(t *testing.T) {
	requireDirectRounds(t)
	runWithDishonest(t, 1, func(s *scenario, dishonest []*node) {
		s.killAll()
		s.startTime = scriptMidnight.Add(-s.now - 20*time.Second)
		s.healAll()
		s.pay(s.newOverLimitPayment(), api.StatusRefused)
		r := s.startRogue(dishonest)
		remaining := scriptMidnight.Sub(s.startTime) - s.now
		r.require(remaining > 0, "the day has ended %v before the script", -remaining)
		r.runFor(remaining + time.Second)

		id := r.openDirectRound(directRoundPlan{requests: r.signValidPayments(1), offset: -2 * time.Second, isUnsigned: true})
		pin := r.committed.pinsByMember[roundMember{round: id}]
		r.require(pin.evaluation.Time < scriptMidnight.UnixMilli(), "the entry is not of the previous day")
		r.voidByThree(pin, cluster.AllOperators)
		seal := r.runRound(r.committed.ledger.GetOpenPayment(pin.payment))
		r.appendEntry(0, appendSeal(nil, *seal))
		r.require(r.canOpen(seal), "the voided payment has no signature")
		for count := 2; count <= capPaymentCount+1; count++ {
			isSigned := r.canSign(r.signPayment(r.newValidPayment()))
			r.require(isSigned == (count <= capPaymentCount), "signature %d of a day with a cap of %d has isSigned = %v", count, capPaymentCount, isSigned)
		}
		r.committed.checkImport()
	})
}

// Flaw 25, in the ledger.
func TestLeaderCannotAbortAPinInAnUnnamedOperatorsName(t *testing.T) {
	runDirectRogue(t, func(r *rogue) {
		pin := r.pinPayment(0)
		abort := logformat.AppendAbort(nil, r.signAbort(pin.payment, pin.evaluation.Digest, 1))
		r.voidByThree(pin, 0)
		r.appendEntry(0, abort)
		r.require(pin.state == record.PinVoided, "an unnamed operator's Abort has ended the payment")
		r.appendClose(pin, cluster.NewOperatorSet(1))
		r.appendEntry(0, abort)
		r.require(pin.final != nil && pin.final.Status == api.StatusFailed, "a named operator's Abort gave %+v, expected a failure", pin.final)
	})
}

// Nothing but a Record, a Seal of its sums or a valid Void decides a round that has opened.
func TestLeaderCannotEndAnOpenedRound(t *testing.T) {
	runDirectRogue(t, func(r *rogue) {
		other := r.pinPayment(0)
		r.appendClose(other, 0)
		pin := r.pinPayment(cluster.NewOperatorSet(2, 3, 4))
		signature := r.openByVotes(pin, r.findSum(pin.roundMember))
		r.require(signature != nil, "the round has not opened")
		r.denyVotes()
		r.appendClose(pin, cluster.AllOperators)
		r.runFor(time.Second)
		r.appendEntry(0, logformat.AppendVoidRound(nil, r.buildVoid(pin, logformat.VoidApplied)))

		copied := r.buildVoid(other, logformat.VoidCleared)
		copied.Round = pin.round
		repeated := r.buildVoid(pin, logformat.VoidCleared)
		for i := range repeated.Signatures {
			repeated.Signatures[i] = repeated.Signatures[0]
		}
		seal := r.runRound(r.committed.ledger.GetOpenPayment(pin.payment))
		r.appendEntry(0, slices.Concat(logformat.AppendVoidRound(nil, copied), logformat.AppendVoidRound(nil, repeated), appendSeal(nil, *seal),
			logformat.AppendAbort(nil, r.signAbort(pin.payment, pin.evaluation.Digest, 1))))
		r.require(pin.isUndecided() && !r.canOpen(seal), "second signature: the payment has left its round")
		r.appendEntry(0, logformat.AppendRecordBlock(nil, logformat.RecordBlock{{Payment: pin.payment, Signature: signature}}))
		r.require(pin.final != nil && pin.final.Status == api.StatusSigned, "the Record gave %+v", pin.final)
	})
}

// Flaw 14. Operators 3 and 4 have released their shares, so operator 5 must hear of two votes.
func TestMovedVoterStillBlocksAVoid(t *testing.T) {
	requireDirectRounds(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		r := startRogueBesideSiblings(w)
		pin := r.pinPayment(cluster.NewOperatorSet(3, 4))
		r.require(r.openByVotes(pin, r.findSum(pin.roundMember)) != nil, "the round has not opened")
		r.moveReplicas(cluster.NewOperatorSet(3))
		r.nodes[2].kill()
		r.appendClose(pin, 0)
		r.runFor(2 * time.Second)
		r.require(r.buildVoid(pin, logformat.VoidApplied).Signatures[4].Level == logformat.VoidApplied && !r.canVoid(pin),
			"second signature: the Void has the signatures %+v, expected only an applied one of operator 5", r.buildVoid(pin, logformat.VoidApplied).Signatures)
	})
}

// Flaw 26.
func TestMovedVotersPreventTheFailureOfAReturnedSignature(t *testing.T) {
	requireDirectRounds(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		r, voters := startRogueBesideSiblings(w), cluster.NewOperatorSet(3, 4)
		pin := r.pinPayment(voters)
		r.require(r.openByVotes(pin, r.findSum(pin.roundMember)) != nil, "the round has not opened")
		r.moveReplicas(voters)
		r.appendEntry(0, logformat.AppendSealRound(nil, &logformat.SealRound{Round: pin.round, Members: []logformat.MemberSums{{Sums: []logformat.Sum{r.inventSum(api.ChainSolana)}}}}))
		for _, n := range r.listNodes(rogueSigners) {
			r.process.Send(n.id, 0, &peerproto.OpenRequest{Payments: []logformat.PaymentID{pin.payment}, NeedsSignatures: true})
		}
		r.runFor(time.Second)

		failure, seal := logformat.Failure{Payment: pin.payment}, r.committed.seals[pin.payment]
		visitReceived(r, func(from cluster.Operator, message *peerproto.MaskShares) {
			if share := message.Members[0]; share.Signature != nil {
				failure.Holders, failure.Shares[from-1], failure.Signatures[from-1] = failure.Holders.With(from), share.Share, *share.Signature
				if share.Sum != nil {
					failure.Votes[from-1] = *share.Sum
				}
			}
		})
		r.require(failure.Holders == rogueSigners, "operators %s have signed their shares", formatOperators(failure.Holders))
		for operator := range r.dishonest.All() {
			secrets := r.credentials.secrets[operator-1]
			failure.Shares[operator-1] = secrets.Seeds.DeriveShare(group.Ed25519, seal.DeriveMaskDigest(), nil)
			failure.Signatures[operator-1] = logformat.SignMaskShareAndVote(r.credentials.manifest, secrets.Identity, seal, failure.Shares[operator-1], logformat.Sum{})
		}
		for absent := range voters.All() {
			failure.Holders = cluster.AllOperators.Without(absent)
			withoutVotes := failure
			clear(withoutVotes.Votes[:])
			r.appendEntry(0, logformat.AppendFailure(logformat.AppendFailure(nil, &failure), &withoutVotes))
		}
		r.require(pin.state == record.PinSealed, "a Failure has ended a payment whose signature exists: %+v", pin.final)
	})
}
