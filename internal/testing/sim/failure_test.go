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
		dishonest.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
			switch message := message.(type) {
			case *peerproto.SignReply:
				corruptScalar(&message.Masked)
			case *peerproto.MaskShare:
				message.Signature = new([64]byte)
			}
		})
		s.network.impair(s.nodes[3:], s.nodes[:1], impairment{delay: 20 * time.Millisecond}) // The leader prefers the others.
		s.runFor(time.Second)
		s.pay(s.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: 1, ToleratedReason: api.ReasonBadShare}), api.StatusFailed)
	})
}

// Operators 1 and 2 add (x-3)(x-4) to their mask shares, which then agree with those of 3 and 4.
func TestTwoOperatorsCannotFailAGoodSeal(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[0].isDishonest, s.nodes[1].isDishonest = true, true
		r := s.startRogue(s.nodes[:2])
		s.require(r.canSign(s.signPayment(s.newValidPayment())), "the dishonest leader cannot sign a valid payment")
		seal := r.committed.ledger.ListOpenPayments()[0].Seal
		failure := &logformat.Failure{Payment: seal.Payment}
		failure.Holders = cluster.AllOperators.Without(5)
		for i, secrets := range s.credentials.secrets[:4] {
			offset := group.Ed25519.ConvertInteger((i - 2) * (i - 3)).Encode()
			failure.Shares[i] = must(group.Ed25519.Add(secrets.Seeds.DeriveShare(group.Ed25519, seal.Digest, seal.R), offset))
			failure.Signatures[i] = logformat.SignMaskShare(secrets.Identity, seal, failure.Shares[i])
		}
		r.appendEntry(0, logformat.AppendFailure(nil, failure))
		var violation error
		if r.committed.ledger.GetOpenPayment(seal.Payment) == nil {
			violation = errors.New("a payment whose seal opens to a valid signature is failed")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestSignerOfBadECDSASharesIsBanned(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, followers := w.startBaseCluster(api.ChainBase)
		followers[0].isDishonest = true
		followers[0].rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.SignReply) { reply.Masked[16] ^= 1 })
		w.network.impair(followers[2:], w.nodes, impairment{delay: 20 * time.Millisecond}) // The leader prefers the others.
		w.runFor(time.Second)
		if w.checkPaymentIsSigned(w.wallets[0]) == nil {
			w.fail("the payment was signed, expected a bad seal")
		}
		var violation error
		if !leader.bans.Contains(followers[0].id.Operator()) {
			violation = errors.New("the sender of a bad share is not banned")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestLeaderThatSpoilsASealHoldsNoSignature(t *testing.T) {
	runRogue(t, func(r *rogue) {
		correct := r.runRound(r.appendRequest(r.signPayment(r.newValidPayment())))
		corrupted := *correct
		corruptScalar(&corrupted.Masked)
		r.appendEntry(0, logformat.AppendSeal(nil, corrupted))
		var violation error
		if !r.canOpen(&corrupted) && r.canOpen(correct) {
			violation = errors.New("the leader has a signature, although the log's seal opens to none")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestLeaderCannotAbortAnAllowedPayment(t *testing.T) {
	runRogue(t, func(r *rogue) {
		open := r.appendRequest(r.signPayment(r.newValidPayment()))
		paymentID := open.ID
		r.appendEntry(0, logformat.AppendAbort(nil, r.signAbort(paymentID, open.Evaluation.Digest, 1)))
		var violation error
		if r.committed.ledger.GetOpenPayment(paymentID) == nil {
			violation = errors.New("one operator's abort has refused an allowed payment")
		}
		knownbug.ExpectFailure(t, violation)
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
