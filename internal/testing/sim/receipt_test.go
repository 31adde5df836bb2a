package sim

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// canProveAtLevel has operator 1 ask the honest operators to confirm a claim, and reports whether their
// signatures and those of the dishonest operators make a receipt that a client accepts. The request
// understates the verdict's log index as zero.
func (s *scenario) canProveAtLevel(claim receipt.VerdictLeaf, level api.ReceiptLevel) bool {
	c, forged := s.credentials, &api.Receipt{Level: level}
	for _, n := range s.nodes[:cluster.OperatorCount] {
		addSignature := func(signature []byte) {
			forged.Signatures = append(forged.Signatures, api.OperatorSignature{Operator: int(n.id.Operator()), Signature: signature})
		}
		if n.isDishonest {
			statement := api.AppendReceiptStatement(nil, api.Hash(c.clusterID), 0, claim.Leaf, level)
			addSignature(ed25519.Sign(c.secrets[n.id.Operator()-1].Identity, statement))
			continue
		}
		n.process.crashPoint = func(sent peerproto.Message) bool { // It only observes.
			if reply, isReply := sent.(*peerproto.ReceiptReply); isReply && reply.Level == level {
				addSignature(reply.Signature[:])
			}
			return false
		}
		n.process.set.HandleMessage(peers.Link{Peer: s.nodes[0].id}, 0, &peerproto.ReceiptRequest{Level: level, Keys: []peerproto.VerdictKey{claim.Key}})
	}
	s.runFor(time.Second)
	return s.verifyReceipt(0, claim.Leaf, forged) == nil
}

func (s *scenario) canProve(claim receipt.VerdictLeaf) bool {
	return s.canProveAtLevel(claim, api.LevelApplied) || s.canProveAtLevel(claim, api.LevelCleared)
}

func (s *scenario) newOverLimitPayment() *payment {
	return s.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: paymentAmount + 1})
}

func TestLeaderCannotFakeRefusal(t *testing.T) {
	runRogue(t, func(r *rogue) {
		canProveRefusal := func(p *payment, reason *api.Reason) bool {
			shown := r.getCommittedPayment(p)
			shown.Status, shown.Reason = api.StatusRefused, reason
			return r.canProve(receipt.NewRefusalLeaf(r.wallet.business.name, shown))
		}
		sealed, reserved, refused := r.payments[0], r.newValidPayment(), r.newOverLimitPayment()
		r.appendRequest(r.signPayment(reserved))
		r.appendRequest(r.signPayment(refused))
		r.require(canProveRefusal(refused, r.getCommittedPayment(refused).Reason), "a true refusal has no receipt")
		for _, p := range []*payment{sealed, reserved, refused} {
			objection := &api.Reason{Code: api.ReasonSignerDisagreement, Objector: 5}
			r.require(!canProveRefusal(p, objection), "payment %s has a receipt for an objection that operator 5 did not make", p.requestID)
		}
	})
}

func TestLeaderCannotFakeFreezeAcknowledgement(t *testing.T) {
	runRogue(t, func(r *rogue) {
		canAcknowledge := func(request *logformat.Request) bool {
			return r.canProve(receipt.NewAcknowledgementLeaf(request.Key, request.Signature))
		}
		signFreeze := func(caller actor) *logformat.Request {
			return r.signRequest(caller, "POST", r.wallet.getPath()+"/freeze", nil)
		}
		admin := r.credentials.admin
		freeze, forbidden := signFreeze(admin), signFreeze(r.credentials.agent)
		r.require(!canAcknowledge(freeze), "a freeze that is not in the log has a receipt")
		r.appendRequest(freeze)
		r.appendRequest(forbidden)
		r.require(canAcknowledge(freeze) && !canAcknowledge(forbidden), "expected a receipt only for the admin's freeze")
		r.appendRequest(r.signPolicy(admin, 3, r.wallet.payees...))
		r.require(!canAcknowledge(signFreeze(admin)), "a second freeze has a receipt although the first was lifted")
	})
}

// submitToSide returns the outcome that the leader among side gives to request, without a receipt.
func (s *scenario) submitToSide(side []*node, request *logformat.Request) (result *ledger.Outcome) {
	for _, n := range side {
		submitCommand(n.process.set, 0, request, func(outcome ledger.Outcome, err error) {
			if err == nil {
				result = &outcome
			}
		})
	}
	s.waitUntil(history.MaxWait, "the side's leader has answered", func() bool { return result != nil })
	return result
}

// One side of a fork signs a payment, and the other freezes the wallet and refuses it. The dishonest
// operators and the two honest ones of the second side would be enough for a receipt.
func TestVerdictsOfAForkGetNoReceipt(t *testing.T) {
	runWithDishonest(t, 1, func(s *scenario, dishonest []*node) {
		s.monitor.references = nil
		honest := slices.Clone(s.nodes[len(dishonest):])
		signing := slices.Concat(s.cloneNodes(dishonest), honest[:len(honest)-2])
		refusing := slices.Concat(s.cloneNodes(dishonest), honest[len(honest)-2:])
		s.connectSides(signing, refusing)
		freeze, request := s.signRequest(s.credentials.admin, "POST", s.wallet.getPath()+"/freeze", nil), s.signPayment(s.newValidPayment())
		s.require(s.submitToSide(refusing, freeze).IsAcknowledgement(), "the freeze did not take effect on its side")
		signed, refused := s.submitToSide(signing, request).Payment, s.submitToSide(refusing, request).Payment
		s.require(signed.Status == api.StatusSigned && refused.Status == api.StatusRefused, "the sides gave %s and %s", signed.Status, refused.Status)

		for _, n := range honest {
			n.rewrite = dropMessages[*peerproto.ReplicaMessage]
		}
		s.connectSides(honest)
		s.require(!s.canProve(receipt.NewRefusalLeaf(s.wallet.business.name, refused)), "a signed payment has the receipt of a refusal")
		s.require(!s.canProve(receipt.NewAcknowledgementLeaf(freeze.Key, freeze.Signature)), "a freeze that does not hold has a receipt")
	})
}

func TestClearedReceiptNeedsOtherOperatorsHeads(t *testing.T) {
	runRogue(t, func(r *rogue) {
		for _, n := range r.nodes {
			n.rewrite = dropMessages[*peerproto.Heads]
		}
		freeze := r.signRequest(r.credentials.admin, "POST", r.wallet.getPath()+"/freeze", nil)
		r.appendRequest(freeze)
		claim := receipt.NewAcknowledgementLeaf(freeze.Key, freeze.Signature)
		r.require(r.canProveAtLevel(claim, api.LevelApplied) && !r.canProveAtLevel(claim, api.LevelCleared), "expected a receipt only at the level applied")
		for _, n := range r.nodes {
			n.rewrite = nil
		}
		r.runFor(2 * time.Second)
		r.require(r.canProveAtLevel(claim, api.LevelCleared), "no receipt at the level cleared, although heads arrive again")
	})
}

func TestInvalidReceiptSignaturesDoNotStopRefusals(t *testing.T) {
	runWithDishonest(t, 2, func(s *scenario, dishonest []*node) {
		for _, n := range dishonest {
			n.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, reply *peerproto.ReceiptReply) { reply.Signature[40]++ })
		}
		s.network.impair(s.nodes[3:], s.nodes[:1], impairment{delay: 5 * time.Millisecond}) // The invalid ones arrive first.
		s.pay(s.newOverLimitPayment(), api.StatusRefused)
	})
}

func TestRefusalIsNotSlowerThanSignature(t *testing.T) {
	runScript(t, func(s *scenario) {
		measureLatency := func(p *payment, expected api.Status) time.Duration {
			s.runFor(3 * time.Second)
			start, end := s.now, time.Duration(0)
			s.submitWithReceipt(s.nodes[0].process.set, s.signPayment(p), func(outcome ledger.Outcome, err error) {
				s.require(outcome.Payment != nil && outcome.Payment.Status == expected, "outcome is %+v with error %v, expected status %s", outcome, err, expected)
				end = s.now
			})
			s.waitUntil(history.MaxWait, "the leader has answered", func() bool { return end > 0 })
			return end - start
		}
		for downCount := range 3 {
			signature, refusal := measureLatency(s.newValidPayment(), api.StatusSigned), measureLatency(s.newOverLimitPayment(), api.StatusRefused)
			t.Logf("with %d nodes down, a refusal takes %v and a signature %v", downCount, refusal, signature)
			s.require(refusal <= signature, "a refusal is slower than a signature")
			s.nodes[4-downCount].kill()
		}
		s.require(s.coverage["receipt cleared"] > 0, "three operators gave no receipt at the level cleared")
	})
}
