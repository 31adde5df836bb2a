package sim

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// submitAndWait returns at the first answer, so before the log has recorded a signature.
func (r *repeatedRecoveryRun) submitAndWait(p *payment) (outcome ledger.Outcome) {
	r.submit(r.signPayment(p), func(answer response) {
		if answer.isFirst {
			outcome = answer.Outcome
		}
	})
	r.waitForCalls(completionTimeout)
	return outcome
}

// forkWithUnrecordedSeal returns a payment that the kept side has signed and not recorded, and one that only the dropped side has.
func (r *repeatedRecoveryRun) forkWithUnrecordedSeal(chain api.Chain) (kept, dropped *payment, signature []byte) {
	r.hasBaseWallets = chain == api.ChainBase
	r.createWallets(r.wallet.business, chain, 1, api.WalletPolicy{PerPaymentLimit: paymentAmount, DailyCap: 3 * paymentAmount})
	r.waitForCalls(setupTimeout)
	r.wallet = r.wallets[len(r.wallets)-1]
	r.killAll()
	image := r.nodes[0].storage.disks.clone()
	for side := range 2 {
		r.killAll()
		r.nodes[0].storage.disks = image.clone()
		r.runOnly(r.nodes[0], r.nodes[1+2*side], r.nodes[2+2*side])
		kept, dropped = r.newPayment(r.wallet, history.Request{Payee: r.wallet.payees[0], Amount: paymentAmount}), kept
		signature = r.submitAndWait(kept).Payment.Signature
	}
	r.killAll()
	return kept, dropped, signature
}

func (r *repeatedRecoveryRun) requireSignedTotal(expected api.Amount) {
	r.read(0, func(state *ledger.Ledger, now int64) (ledger.Outcome, error) {
		actual := must(state.GetWallet(r.credentials.admin.key, r.wallet.business.name, r.wallet.name, now)).Budget.Signed
		r.require(actual == expected, "the wallet has signed %s, expected %s", actual, expected)
		return ledger.Outcome{}, nil
	}, func(response) {})
	r.waitForCalls(completionTimeout)
}

func TestForkRecoveryKeepsAnUnrecordedSignature(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		for _, listed := range []string{"not held", "nothing", "its signature", "another transaction"} {
			t.Run(fmt.Sprint(chain, " ", listed), func(t *testing.T) {
				runScript(t, func(s *scenario) { newRepeatedRecoveryRun(s, t.TempDir()).recoverUnrecordedSeal(chain, listed) })
			})
		}
	}
}

func (r *repeatedRecoveryRun) recoverUnrecordedSeal(chain api.Chain, listed string) {
	kept, dropped, signature := r.forkWithUnrecordedSeal(chain)
	isHeld := listed != "not held"
	if isHeld {
		wipeNodes(r.nodes[2])
	}
	r.recoverShard(false)
	plan, retry := r.appliedApprovals[0].Plans[0], r.submitAndWait(kept)
	r.require(len(plan.Seals.Committed) == 2 && len(plan.Seals.Dropped) == 1, "plan = %+v, expected both seals as committed and one as dropped", plan)
	if isHeld {
		r.require(retry.Problem != nil && retry.Problem.Code == api.ProblemReconciliationRequired, "the retry of a held seal has answer %+v", retry)
	} else {
		r.require(retry.Payment != nil && bytes.Equal(retry.Payment.Signature, signature), "the retry has answer %+v, expected signature %x", retry, signature)
	}

	var list []api.LostPayment
	if id := map[string][]byte{"its signature": signature, "another transaction": make([]byte, len(signature))}[listed]; id != nil {
		list = []api.LostPayment{{Wallet: r.wallet.name, RequestID: kept.requestID, Payee: kept.body.Intent.Payee, Amount: paymentAmount, TransactionID: id}}
	}
	r.reconcileBusiness(list...)
	expectedTotal := api.Amount(2 * paymentAmount)
	if listed == "another transaction" {
		signature, expectedTotal = nil, 3*paymentAmount
	}
	answer := r.submitAndWait(kept).Payment
	r.require(answer.Status.IsFinal() && bytes.Equal(answer.Signature, signature), "the retry has answer %+v, expected signature %x", answer, signature)
	r.require(r.submitAndWait(dropped).Payment.HasUnknownOutcome(), "the dropped payment has a known outcome")
	r.requireSignedTotal(expectedTotal)
}
