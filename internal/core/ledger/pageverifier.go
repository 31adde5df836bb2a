package ledger

import (
	"crypto/ed25519"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// recordedSignature is a signature of payload that the log attributes to wallet.
type recordedSignature struct {
	wallet             *wallet
	payload, signature []byte
	isValid            bool
}

// batchVerifiers report which signatures of one scheme are valid.
var batchVerifiers = [scheme.Count]func(*store, []*recordedSignature) []bool{
	scheme.FROST: (*store).verifyEd25519Signatures,
	scheme.ECDSA: (*store).verifyECDSASignatures,
}

// VerifySignatures takes payments of the latest page. It marks as failed, and returns, those whose
// recorded signature is invalid. See [RecordVerifier].
func (r *Lister) VerifySignatures(payments []*api.Payment) (invalid []*api.Payment, err error) {
	signatures := make([]recordedSignature, len(payments))
	for i, payment := range payments {
		if payment.Status == api.StatusSigned {
			w := r.walletRecords[payment.Wallet]
			if payload, err := w.chain.DerivePayload(payment.Transaction); err == nil {
				signatures[i] = recordedSignature{wallet: w, payload: payload, signature: payment.Signature}
			}
		}
	}
	r.verifyRecordedSignatures(signatures)
	for i, payment := range payments {
		if payment.Status == api.StatusSigned && !signatures[i].isValid {
			markInvalidRecord(payment)
			invalid = append(invalid, payment)
		}
	}
	return invalid, r.err
}

// verifyRecordedSignatures sets isValid in each of signatures that has a wallet.
func (s *store) verifyRecordedSignatures(signatures []recordedSignature) {
	var batches [scheme.Count][]*recordedSignature
	for i := range signatures {
		if w := signatures[i].wallet; w != nil {
			id := scheme.GetByChain(w.chainID)
			batches[id] = append(batches[id], &signatures[i])
		}
	}
	for id, batch := range batches {
		if len(batch) > 0 {
			for i, isValid := range batchVerifiers[id](s, batch) {
				batch[i].isValid = isValid
			}
		}
	}
}

func (*store) verifyEd25519Signatures(batch []*recordedSignature) []bool {
	items, isValid := make([]zip215.Item, len(batch)), make([]bool, len(batch))
	for i, recorded := range batch {
		if len(recorded.signature) == ed25519.SignatureSize { // Otherwise the item stays zero, which is invalid.
			items[i] = zip215.Item{
				PublicKey: recorded.wallet.address.Bytes, Message: recorded.payload, Signature: [ed25519.SignatureSize]byte(recorded.signature),
			}
		}
	}
	frost.VerifySignatures(items, isValid)
	return isValid
}

func (s *store) verifyECDSASignatures(batch []*recordedSignature) []bool {
	items := make([]dkls.SignedHash, len(batch))
	for i, recorded := range batch {
		key := recorded.wallet.key
		if keys := s.loadKeyBatch(key.Batch); keys != nil {
			items[i] = dkls.SignedHash{PublicKey: [33]byte(keys.PublicKeys[key.Index]), Hash: [32]byte(recorded.payload), Signature: recorded.signature}
		}
	}
	return dkls.VerifySignatures(items)
}
