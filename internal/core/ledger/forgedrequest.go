package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// Only signers verify an agent's signature, and a seal needs no signer. So a dishonest leader can seal a request that nobody
// sent, and use up a cap. No honest signer has given a share for it, so no signature exists, unlike after any other bad seal.

// isForgedSeal takes a payment whose seal is proven bad, or a voided one. After a loss of data, another log may have signed its request ID.
func (l *Ledger) isForgedSeal(p *Payment) bool {
	//guard:require I4 TestFailedSealOfAForgedRequestIsRefunded only=IsAuthentic
	return l.hasRule(rule.ForgedRequestRefunds) && !l.mayHaveLostPayments(p.Business) && !p.Evaluation.Request.IsAuthentic(l.store.ClusterID)
}

// refuseForgedSeal ends p as if a signer had objected.
func (l *Ledger) refuseForgedSeal(p *Payment) {
	r, w := &p.Record, p.Wallet
	l.detachPayment(p)
	if r.UsesBudget() {
		// A refund from a payee's own total is the safe side if the policy of the seal is no longer known.
		charge := record.Charge{
			Cost: record.Cost{Amount: uint64(r.Intent.Amount), Fee: p.Fee}, Payee: r.Intent.Payee, Time: getChargeTime(p), Scope: r.GetScope(), Agent: r.Agent,
			Group: r.GetGroup(), IsInternal: r.GetPayeeWallet() != "",
			WalletVersion: r.PolicyVersion.Wallet, HasPayeeTotal: w.Policy.PayeeDailyCap != nil || w.Policy.Version != r.PolicyVersion.Wallet,
		}
		//guard:effect I4 TestFailedSealOfAForgedRequestIsRefunded
		l.refundCharge(p.Business, w, &charge, charge.Cost)
	}
	p.Seal, r.Signers, r.Fields = nil, 0, r.Fields.With(record.TagWasPinned, nil)
	r.SetCapWarnings(nil)
	l.refusePayment(p, &policy.Refusal{Code: api.ReasonSignerDisagreement, Detail: record.ForgedRequestDetail})
}
