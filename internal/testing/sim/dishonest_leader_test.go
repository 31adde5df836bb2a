package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// runRogue runs attack under a dishonest leader, alone and with an accomplice. The leader first signs
// one valid payment, which shows that its attempts fail only where honest operators stop them.
func runRogue(t *testing.T, attack func(*rogue)) {
	t.Helper()
	runWithDishonest(t, 1, func(s *scenario, dishonest []*node) {
		r := s.startRogue(dishonest)
		s.require(r.canSign(s.signPayment(s.newValidPayment())), "the dishonest leader cannot sign a valid payment")
		attack(r)
	})
}

// replaceBody returns request with another body under the original signature.
func replaceBody(request *logformat.Request, body any) *logformat.Request {
	call := request.GetSignedCall()
	call.Body = must(api.Encode(body))
	return must(call.Parse())
}

func (r *rogue) signPolicy(caller actor, version uint64, payees ...api.Address) *logformat.Request {
	policy := *r.wallet.policy
	policy.Version, policy.Payees = version, payees
	return r.signRequest(caller, "PUT", r.wallet.getPath()+"/policy", &policy)
}

func (r *rogue) signPaymentTo(payee api.Address) *logformat.Request {
	return r.signPayment(r.newPayment(r.wallet, history.Request{Payee: payee, Amount: 1}))
}

func TestLeaderCannotChangePayee(t *testing.T) {
	runRogue(t, func(r *rogue) {
		changed := r.newPayment(r.wallet, history.Request{Payee: r.wallet.payees[1], Amount: 1})
		r.require(!r.canSign(replaceBody(r.signPaymentTo(r.wallet.payees[0]), &changed.body)), "signed a payment that the agent did not sign")
		r.require(r.hasAlarm(alarm.ForgedRequest, r.nodes...), "no honest signer raised an alarm")
	})
}

func TestLeaderWithAgentKeyCannotEscapePolicy(t *testing.T) {
	runRogue(t, func(r *rogue) {
		for _, request := range []history.Request{
			{Payee: r.wallet.payees[0], Amount: 1, Defect: api.ReasonTransactionMismatch},
			{Payee: r.drawAddress(api.ChainSolana), Amount: 1},
			{Payee: r.wallet.payees[0], Amount: paymentAmount + 1},
		} {
			r.require(!r.canSign(r.signPayment(r.newPayment(r.wallet, request))), "signed %+v", request)
		}
		for count := 2; count <= capPaymentCount+1; count++ {
			isSigned := r.canSign(r.signPayment(r.newValidPayment()))
			r.require(isSigned == (count <= capPaymentCount), "payment %d of a cap of %d has isSigned = %v", count, capPaymentCount, isSigned)
		}
	})
}

func TestLeaderCannotChangePolicy(t *testing.T) {
	runRogue(t, func(r *rogue) {
		thief, c := r.drawAddress(api.ChainSolana), r.credentials
		genuine := r.signPolicy(c.admin, 2, thief)
		r.appendRequest(replaceBody(r.signPolicy(c.admin, 2), genuine.WalletPolicy))
		for _, caller := range []actor{c.agent, c.approver, c.platform} {
			r.appendRequest(r.signPolicy(caller, 2, thief))
		}
		r.require(!r.canSign(r.signPaymentTo(thief)), "signed under a policy that no admin signed")
		r.appendRequest(genuine)
		r.require(r.canSign(r.signPaymentTo(thief)), "the admin's own policy had no effect")
	})
}

func TestLeaderCannotReplayCommands(t *testing.T) {
	runRogue(t, func(r *rogue) {
		payee, admin := r.drawAddress(api.ChainSolana), r.credentials.admin
		allowing, paid := r.signPolicy(admin, 2, payee), r.signPaymentTo(payee)
		r.appendRequest(allowing)
		r.require(r.canSign(paid), "the payment was not signed")
		r.require(!r.canSign(paid), "a replayed payment was signed again")
		r.appendRequest(r.signPolicy(admin, 3, r.wallet.payees...))
		r.appendRequest(allowing)
		r.require(!r.canSign(r.signPaymentTo(payee)), "a replayed policy took effect")
	})
}

func TestLeaderCannotReuseCommitment(t *testing.T) {
	runRogue(t, func(r *rogue) {
		first, second := r.appendRequest(r.signPayment(r.newValidPayment())), r.appendRequest(r.signPayment(r.newValidPayment()))
		round := r.prepareRound()
		r.require(len(r.requestShares(round, first.ID, first.Evaluation.Index)) > 0, "the first use of the commitments failed")
		r.require(len(r.requestShares(round, second.ID, second.Evaluation.Index)) == 0, "a nonce served a second payment")
		round.commitments[0] = r.prepareRound().commitments[0]
		r.require(len(r.requestShares(round, first.ID, first.Evaluation.Index)) == 0, "a nonce served a second commitment list")
	})
}

func TestLeaderOpensOnlyTheSealedRound(t *testing.T) {
	runRogue(t, func(r *rogue) {
		open := r.appendRequest(r.signPayment(r.newValidPayment()))
		first, second := r.runRound(open), r.runRound(open)
		r.require(!r.canOpen(first), "opened a round before its seal")
		r.appendEntry(0, appendSeal(appendSeal(nil, *first), *second))
		r.require(r.canOpen(first) && !r.canOpen(second), "expected only the first of two seals to open")

		released := r.runRound(r.appendRequest(r.signPayment(r.newValidPayment())))
		r.appendEntry(0, appendSeal(logformat.AppendAbort(nil, r.signAbort(released.Payment, released.Digest, 1)), *released))
		r.require(!r.canOpen(released), "opened a round whose reservation was released")
	})
}

func TestLeaderCannotAdvanceLogTime(t *testing.T) {
	runRogue(t, func(r *rogue) {
		const offset = 24 * time.Hour // would reset the daily cap
		for _, accomplice := range r.listNodes(r.dishonest) {
			accomplice.clockOffset = offset
		}
		entryCount := len(r.committed.entries)
		r.appendEntry(offset, nil)
		for _, n := range r.listNodes(cluster.AllOperators &^ r.dishonest) {
			r.require(n.getStatus(0).LastIndex == uint64(entryCount), "node %v appended a future timestamp", n.id)
		}
		r.runFor(time.Second) // The followers elect another leader, which appends entries of its own.
		r.require(r.committed.ledger.GetHead().Time <= r.getUnixMilli(), "an honest replica applied a future timestamp")
	})
}

func TestLeaderCannotMisreportSealedPayment(t *testing.T) {
	runRogue(t, func(r *rogue) {
		seal := r.committed.ledger.ListOpenPayments()[0].Seal
		failure := &logformat.Failure{Payment: seal.Payment}
		failure.Holders = cluster.AllOperators
		for i, secrets := range r.credentials.secrets {
			failure.Shares[i] = secrets.Seeds.DeriveShare(group.Ed25519, seal.Digest, seal.R)
			failure.Signatures[i] = logformat.SignMaskShareAndVote(r.credentials.manifest, secrets.Identity, seal, failure.Shares[i], logformat.Sum{})
		}
		r.appendEntry(0, logformat.AppendFailure(nil, failure))
		r.appendEntry(0, logformat.AppendRecord(nil, logformat.Record{Payment: seal.Payment}))
		r.appendEntry(0, logformat.AppendRecord(nil, logformat.Record{Payment: seal.Payment, Signature: seal.Masked[:], OmitsR: true}))
		r.require(r.committed.ledger.GetOpenPayment(seal.Payment) != nil, "a forged record ended the payment")
		r.require(r.hasAlarm(alarm.ForgedRecord, r.nodes...), "no honest replica raised an alarm")

		for _, n := range r.listNodes(r.dishonest) {
			n.kill()
		}
		r.runFor(history.MaxWait)
		mustSucceed(r.checkSignatureIsStored(r.payments[0]))
	})
}

// This shows why no check of the record could make failed mean unsigned: a seal cannot be verified before
// it is opened, and the mask shares that prove it wrong also open the correct one.
func TestLeaderHoldsSignatureOfPaymentThatProvablyFailed(t *testing.T) {
	runRogue(t, func(r *rogue) {
		correct := r.runRound(r.appendRequest(r.signPayment(r.newValidPayment())))
		corrupted := *correct
		corruptScalar(&corrupted.Masked)
		r.appendEntry(0, appendSeal(nil, corrupted))
		r.require(!r.canOpen(&corrupted) && r.canOpen(correct), "expected a signature from the leader's own sum, and none from the log's seal")
	})
}
