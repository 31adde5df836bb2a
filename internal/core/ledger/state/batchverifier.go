package state

import (
	"crypto/ed25519"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
	"github.com/cuvane/cuvane/internal/lib/bufferpool"
)

// RecordedSignature is a signature of Payload that the log attributes to PublicKey.
type RecordedSignature struct {
	Chain                         api.Chain
	PublicKey, Payload, Signature []byte
	IsValid                       bool
}

// SelectPublicKey returns the key of the wallet that has address and key, or nil if findKeyBatch does.
func SelectPublicKey(address *api.Address, key KeyRef, findKeyBatch func(logformat.KeyBatchID) *KeyBatch) []byte {
	if address.Chain == api.ChainSolana {
		return address.Bytes[:]
	}
	if batch := findKeyBatch(key.Batch); batch != nil && key.Index < len(batch.PublicKeys) {
		return batch.PublicKeys[key.Index]
	}
	return nil
}

// batchVerifiers report which signatures of one scheme are valid.
var batchVerifiers = [scheme.Count]func([]*RecordedSignature) []bool{scheme.FROST: verifyEd25519Signatures, scheme.ECDSA: verifyECDSASignatures}

// VerifyRecordedSignatures sets IsValid in each of signatures that has a PublicKey.
func VerifyRecordedSignatures(signatures []*RecordedSignature) {
	var batches [scheme.Count][]*RecordedSignature
	for _, recorded := range signatures {
		if recorded.PublicKey != nil {
			id := scheme.GetByChain(recorded.Chain)
			if batches[id] == nil {
				batches[id] = make([]*RecordedSignature, 0, len(signatures))
			}
			batches[id] = append(batches[id], recorded)
		}
	}
	for id, batch := range batches {
		if len(batch) > 0 {
			for i, isValid := range batchVerifiers[id](batch) {
				batch[i].IsValid = isValid
			}
		}
	}
}

var (
	ed25519ItemPool bufferpool.SlicePool[zip215.Item]
	ecdsaItemPool   bufferpool.SlicePool[dkls.SignedHash]
)

func verifyEd25519Signatures(batch []*RecordedSignature) []bool {
	items, isValid := ed25519ItemPool.Acquire(len(batch)), make([]bool, len(batch))
	defer ed25519ItemPool.Release(items)
	for i, recorded := range batch {
		if len(recorded.Signature) == ed25519.SignatureSize { // Otherwise the item stays zero, which is invalid.
			items[i] = zip215.Item{
				PublicKey: [32]byte(recorded.PublicKey), Message: recorded.Payload, Signature: [ed25519.SignatureSize]byte(recorded.Signature),
			}
		}
	}
	frost.VerifySignatures(items, isValid)
	return isValid
}

func verifyECDSASignatures(batch []*RecordedSignature) []bool {
	items := ecdsaItemPool.Acquire(len(batch))
	defer ecdsaItemPool.Release(items)
	for i, recorded := range batch {
		items[i] = dkls.SignedHash{PublicKey: [33]byte(recorded.PublicKey), Hash: [32]byte(recorded.Payload), Signature: recorded.Signature}
	}
	return dkls.VerifySignatures(items)
}
