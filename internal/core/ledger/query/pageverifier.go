package query

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// VerifySignatures takes payments of the latest page. It marks as failed, and returns, those whose
// recorded signature is invalid. See [RecordVerifier].
func (r *Lister) VerifySignatures(payments []*api.Payment) (invalid []*api.Payment, err error) {
	signatures := make([]*state.RecordedSignature, len(payments))
	for i, payment := range payments {
		if signatures[i] = new(state.RecordedSignature); payment.Status == api.StatusSigned {
			w := r.walletRecords[payment.Wallet]
			if payload, err := w.Chain.DerivePayload(payment.Transaction); err == nil {
				*signatures[i] = state.RecordedSignature{
					Chain: w.ChainID, PublicKey: state.SelectPublicKey(&w.Address, w.Key, r.store.LoadKeyBatch), Payload: payload, Signature: payment.Signature,
				}
			}
		}
	}
	state.VerifyRecordedSignatures(signatures)
	for i, payment := range payments {
		if payment.Status == api.StatusSigned && !signatures[i].IsValid {
			state.MarkInvalidRecord(payment)
			invalid = append(invalid, payment)
		}
	}
	return invalid, r.store.Err
}
