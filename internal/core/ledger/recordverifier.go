package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// RecordVerifier checks the recorded signatures of one wallet. It is safe for concurrent use.
//
// Before entry version 3, Apply took a record on the leader's word, so a node verifies a signature when a call returns it.
// [Lister.VerifySignatures] does that for a whole page.
type RecordVerifier struct {
	chain   chain.Chain
	address api.Address
}

// Verify returns a signed payment unchanged if its signature is valid. Otherwise it returns a copy
// that has failed: the amount stays counted, and the leader may hold the valid signature.
func (v *RecordVerifier) Verify(payment *api.Payment) (_ *api.Payment, isValid bool) {
	if v.chain.VerifySignature(v.address, payment.Transaction, payment.Signature) {
		return payment, true
	}
	failed := *payment
	markInvalidRecord(&failed)
	return &failed, false
}

func markInvalidRecord(payment *api.Payment) {
	payment.Status, payment.Signature = api.StatusFailed, nil
	payment.Reason = &api.Reason{
		Code:    api.ReasonBadShare,
		Message: "a leader recorded an invalid signature and may hold a valid one; check the chain before paying again",
	}
}

func (p *Payment) describeOutcome() Outcome {
	outcome := Outcome{Payment: p.Describe()}
	if p.record.Status == api.StatusSigned {
		outcome.Verifier = &RecordVerifier{p.wallet.chain, p.wallet.address}
	}
	return outcome
}
