// Package zip215 verifies Ed25519 signatures by the rules of ZIP 215, so that every replica
// reaches the same verdict on every input.
//
// It is stricter than ZIP 215 in one respect: public keys that are non-canonical or of small order
// are rejected, because anyone can sign for a key of small order. All inputs are public, and
// verification runs in variable time.
package zip215

import (
	"fmt"
	"sync"

	"github.com/cuvane/cuvane/internal/crypto/curve"
)

// maxChunkSize bounds the size of a workspace. Larger batches are verified in chunks.
const maxChunkSize = 64

// Item is one signature with its message and public key.
type Item struct {
	PublicKey [32]byte
	Message   []byte
	Signature [64]byte
}

// CheckPublicKey returns an error if Verify rejects every signature for publicKey.
func CheckPublicKey(publicKey [32]byte) error {
	if !curve.VarTimeIsStrictEncoding(&publicKey) {
		return fmt.Errorf("public key %x is non-canonical or has small order", publicKey)
	}
	if _, err := new(curve.Point).SetBytes(publicKey[:]); err != nil {
		return fmt.Errorf("public key %x is not a point of edwards25519", publicKey)
	}
	return nil
}

// Verify reports whether signature is a valid signature of message by publicKey.
func Verify(publicKey [32]byte, message []byte, signature [64]byte) bool {
	var valid [1]bool
	VerifyBatch([]Item{{PublicKey: publicKey, Message: message, Signature: signature}}, valid[:])
	return valid[0]
}

// VerifyBatch sets valid[i] to the result of Verify for items[i]. valid must be at least as long
// as items. Each item has its own equation, so an invalid item does not affect the others.
func VerifyBatch(items []Item, valid []bool) {
	verifyChunks(items, valid, true)
}

// VerifyBatchCofactorless is like VerifyBatch, but applies the rules of crypto/ed25519.Verify in
// place of this package's: any public key on the curve, a canonical R, and no cofactor.
func VerifyBatchCofactorless(items []Item, valid []bool) {
	verifyChunks(items, valid, false)
}

func verifyChunks(items []Item, valid []bool, cofactored bool) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for start := 0; start < len(items); start += maxChunkSize {
		end := min(start+maxChunkSize, len(items))
		w.verify(items[start:end], valid[start:end], cofactored)
	}
}

// workspace holds the intermediate values of one chunk of n items. In encodings, points and
// isOnCurve, the n public keys come first and the n values of R follow.
type workspace struct {
	hasher     curve.Hasher
	encodings  [2 * maxChunkSize][32]byte
	points     [2 * maxChunkSize]curve.Point
	isOnCurve  [2 * maxChunkSize]bool
	responses  [maxChunkSize]curve.Scalar
	challenges [maxChunkSize]curve.Scalar
	results    [maxChunkSize]curve.Point
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// verify checks that s·B − k·A − R, multiplied by 8 if cofactored, is the identity. Without the
// cofactor and for a canonical R, that is equivalent to comparing the encodings of s·B − k·A and
// R, but needs no inversion after the multiplication.
func (w *workspace) verify(items []Item, valid []bool, cofactored bool) {
	n := len(items)
	for i := range items {
		item := &items[i]
		w.hasher.Append(item.Signature[:32], item.PublicKey[:], item.Message)
		key, r := &w.encodings[i], &w.encodings[n+i]
		*key, *r = item.PublicKey, [32]byte(item.Signature[:32])
		if cofactored {
			valid[i] = curve.VarTimeIsStrictEncoding(key)
		} else {
			valid[i] = curve.VarTimeIsCanonicalEncoding(r)
		}
		if _, err := w.responses[i].SetCanonicalBytes(item.Signature[32:]); err != nil {
			valid[i] = false
		}
		// Decode −A and −R. Negating k would give a different result if A has a torsion component.
		key[31] ^= 0x80
		r[31] ^= 0x80
	}
	w.hasher.SumScalars(w.challenges[:n])
	curve.VarTimeDecode(w.points[:2*n], w.isOnCurve[:2*n], w.encodings[:2*n])
	curve.VarTimeCombine(w.results[:n], w.responses[:n], w.challenges[:n], w.points[:n])
	curve.Add(w.results[:n], w.points[n:2*n])
	if cofactored {
		curve.MultiplyByCofactor(w.results[:n])
	}
	for i := range items {
		valid[i] = valid[i] && w.isOnCurve[i] && w.isOnCurve[n+i] && curve.VarTimeIsIdentity(&w.results[i])
	}
}
