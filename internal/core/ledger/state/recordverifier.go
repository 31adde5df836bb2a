package state

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// RecordVerifier checks the recorded signatures of one wallet. It is safe for concurrent use.
//
// Before entry version 3, Apply took a record on the leader's word, so a node verifies a signature when a call returns it.
// [Lister.VerifySignatures] does that for a whole page.
type RecordVerifier struct {
	Chain   chain.Chain
	Address api.Address
}

// Verify returns a signed payment unchanged if its signature is valid. Otherwise it returns a copy
// that has failed: the amount stays counted, and the leader may hold the valid signature.
func (v *RecordVerifier) Verify(payment *api.Payment) (_ *api.Payment, isValid bool) {
	if v.Chain.VerifySignature(v.Address, payment.Transaction, payment.Signature) {
		return payment, true
	}
	failed := *payment
	MarkInvalidRecord(&failed)
	return &failed, false
}

// MarkInvalidRecord changes a signed payment whose signature is invalid to failed.
func MarkInvalidRecord(payment *api.Payment) {
	payment.Status, payment.Signature = api.StatusFailed, nil
	payment.Reason = &api.Reason{
		Code:    api.ReasonBadShare,
		Message: "a leader recorded an invalid signature and may hold a valid one; check the chain before paying again",
	}
}
