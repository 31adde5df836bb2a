package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestInvalidSignatureOnAMaskShareDoesNotBlockAFailure(t *testing.T) {
	runScript(t, func(s *scenario) {
		dishonest := s.nodes[1]
		dishonest.isDishonest = true
		dishonest.rewrite = rewriteMembers(
			func(reply *peerproto.MemberReply) { corruptScalar(&reply.Masked) }, func(share *peerproto.MaskShare) { share.Signature = new([64]byte) })
		s.network.impair(s.nodes[3:], s.nodes[:1], impairment{delay: 20 * time.Millisecond}) // The leader prefers the others.
		s.runFor(time.Second)
		s.pay(s.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: 1, ToleratedReason: api.ReasonBadShare}), api.StatusFailed)
	})
}

// requireConsumed requires p's status and its wallet's signed total, and that its request ID gets no further signature.
func (r *rogue) requireConsumed(p *payment, expectedStatus api.Status, expectedTotal api.Amount) {
	r.require(!r.canSign(r.signPayment(p)), "request ID %s was signed again", p.requestID)
	committed, agent := r.committed.ledger, r.credentials.agent.key
	status := must(committed.GetPayment(agent, p.wallet.business.name, p.wallet.name, p.requestID, r.getUnixMilli())).Status
	budget := must(committed.GetWallet(agent, p.wallet.business.name, p.wallet.name, r.getUnixMilli())).Budget
	r.require(status == expectedStatus && budget.Signed == expectedTotal && budget.Reserved == 0,
		"the status is %s and the budget %+v, expected %s and %s signed", status, budget, expectedStatus, expectedTotal)
}

// reportGoodSealAsFailed signs p. Operators 1 and 2 then add (x-3)(x-4) to their mask shares, which agree with those of 3 and 4.
func (s *scenario) reportGoodSealAsFailed(p *payment) *rogue {
	s.nodes[0].isDishonest, s.nodes[1].isDishonest = true, true
	r := s.startRogue(s.nodes[:2])
	s.require(r.canSign(s.signPayment(p)), "the dishonest leader cannot sign a valid payment")
	seal := r.committed.ledger.ListOpenPayments()[0].Seal
	failure := &logformat.Failure{Payment: seal.Payment}
	failure.Holders = cluster.AllOperators.Without(5)
	for i, secrets := range s.credentials.secrets[:4] {
		offset := group.Ed25519.ConvertInteger((i - 2) * (i - 3)).Encode()
		failure.Shares[i] = must(group.Ed25519.Add(secrets.Seeds.DeriveShare(group.Ed25519, seal.Digest, seal.R), offset))
		failure.Signatures[i] = logformat.SignMaskShareAndVote(s.credentials.manifest, secrets.Identity, seal, failure.Shares[i], logformat.Sum{})
	}
	r.appendEntry(0, logformat.AppendFailure(nil, failure))
	return r
}

func TestGoodSealThatTwoOperatorsFailStaysCounted(t *testing.T) {
	runScript(t, func(s *scenario) {
		p := s.newValidPayment()
		s.reportGoodSealAsFailed(p).requireConsumed(p, api.StatusFailed, paymentAmount)
	})
}

func TestTwoOperatorsCannotFailAGoodSeal(t *testing.T) {
	runScript(t, func(s *scenario) {
		var violation error
		if r := s.reportGoodSealAsFailed(s.newValidPayment()); len(r.committed.ledger.ListOpenPayments()) == 0 {
			violation = errors.New("a payment has failed, although its seal opens to a valid signature")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// appendSpoiledSeal appends a copy of correct with another masked sum, and returns that copy.
func (r *rogue) appendSpoiledSeal(correct *logformat.Seal) *logformat.Seal {
	spoiled := *correct
	corruptScalar(&spoiled.Masked)
	r.appendEntry(0, appendSeal(nil, spoiled))
	return &spoiled
}

func TestLeaderThatSpoilsASealHoldsOneCountedSignature(t *testing.T) {
	runRogue(t, func(r *rogue) {
		p := r.newValidPayment()
		open := r.appendRequest(r.signPayment(p))
		correct, other := r.runRound(open), r.runRound(open)
		spoiled := r.appendSpoiledSeal(correct)
		r.appendEntry(0, appendSeal(nil, *other))
		r.require(r.canOpen(correct) && !r.canOpen(spoiled) && !r.canOpen(other), "expected a signature from the sealed round only")
		r.requireConsumed(p, api.StatusSigning, 2*paymentAmount) // runRogue has signed one payment.
	})
}

func TestLeaderThatSpoilsASealHoldsNoSignature(t *testing.T) {
	runRogue(t, func(r *rogue) {
		correct := r.runRound(r.appendRequest(r.signPayment(r.newValidPayment())))
		var violation error
		if spoiled := r.appendSpoiledSeal(correct); r.canOpen(correct) && !r.canOpen(spoiled) {
			violation = errors.New("only the leader can open a signature of the sealed payment")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestLeaderThatAbortsAnAllowedPaymentHoldsNoSignature(t *testing.T) {
	runRogue(t, func(r *rogue) {
		p := r.newValidPayment()
		seal := r.runRound(r.appendRequest(r.signPayment(p)))
		r.appendEntry(0, logformat.AppendAbort(nil, r.signAbort(seal.Payment, seal.Digest, 1)))
		r.appendEntry(0, appendSeal(nil, *seal))
		r.require(!r.canOpen(seal), "the leader has a signature of the aborted payment")
		r.requireConsumed(p, api.StatusRefused, paymentAmount) // runRogue has signed one payment.
	})
}

// Four operators are connected at any time. Each of five leaders is isolated as soon as it leads.
func TestFaultsInARowDelayNoPaymentBeyondTheLimit(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.setLatency(35 * time.Millisecond)
		s.runFor(3 * time.Second)
		p, deadline := s.newValidPayment(), s.now+history.MaxWait
		var violation error
		s.putPayment(p, func() {
			if s.now > deadline {
				violation = fmt.Errorf("the answer was %v late", s.now-deadline)
			}
		})
		for term, faultCount := uint64(0), 0; faultCount < 5 && p.answer == nil && s.now < deadline+recoveryTimeout; s.runFor(time.Millisecond) {
			for index, n := range s.nodes {
				if status := n.getStatus(0); status.IsLeader && status.Term > term {
					term, faultCount = status.Term, faultCount+1
					s.network.heal()
					s.network.partition([]*node{n}, slices.Delete(slices.Clone(s.nodes), index, index+1))
				}
			}
		}
		s.waitForCalls(completionTimeout)
		knownbug.ExpectFailure(t, violation)
	})
}
