package state

import (
	"crypto/ed25519"

	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// RecordedSignature is a signature of payload that the log attributes to wallet.
type RecordedSignature struct {
	Wallet             *Wallet
	Payload, Signature []byte
	IsValid            bool
}

// batchVerifiers report which signatures of one scheme are valid.
var batchVerifiers = [scheme.Count]func(*Store, []*RecordedSignature) []bool{
	scheme.FROST: (*Store).verifyEd25519Signatures,
	scheme.ECDSA: (*Store).verifyECDSASignatures,
}

// VerifyRecordedSignatures sets IsValid in each of signatures that has a wallet.
func (s *Store) VerifyRecordedSignatures(signatures []RecordedSignature) {
	var batches [scheme.Count][]*RecordedSignature
	for i := range signatures {
		if w := signatures[i].Wallet; w != nil {
			id := scheme.GetByChain(w.ChainID)
			batches[id] = append(batches[id], &signatures[i])
		}
	}
	for id, batch := range batches {
		if len(batch) > 0 {
			for i, isValid := range batchVerifiers[id](s, batch) {
				batch[i].IsValid = isValid
			}
		}
	}
}

func (*Store) verifyEd25519Signatures(batch []*RecordedSignature) []bool {
	items, isValid := make([]zip215.Item, len(batch)), make([]bool, len(batch))
	for i, recorded := range batch {
		if len(recorded.Signature) == ed25519.SignatureSize { // Otherwise the item stays zero, which is invalid.
			items[i] = zip215.Item{
				PublicKey: recorded.Wallet.Address.Bytes, Message: recorded.Payload, Signature: [ed25519.SignatureSize]byte(recorded.Signature),
			}
		}
	}
	frost.VerifySignatures(items, isValid)
	return isValid
}

func (s *Store) verifyECDSASignatures(batch []*RecordedSignature) []bool {
	items := make([]dkls.SignedHash, len(batch))
	for i, recorded := range batch {
		key := recorded.Wallet.Key
		if keys := s.LoadKeyBatch(key.Batch); keys != nil {
			items[i] = dkls.SignedHash{PublicKey: [33]byte(keys.PublicKeys[key.Index]), Hash: [32]byte(recorded.Payload), Signature: recorded.Signature}
		}
	}
	return dkls.VerifySignatures(items)
}
