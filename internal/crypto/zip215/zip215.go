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

	"filippo.io/edwards25519"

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
		if cofactored {
			w.verifyCofactored(items[start:end], valid[start:end])
		} else {
			w.verifyCofactorless(items[start:end], valid[start:end])
		}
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

var (
	workspaces = sync.Pool{New: func() any { return new(workspace) }}
	identity   = edwards25519.NewIdentityPoint()
)

// verifyCofactored checks 8·(s·B − k·A − R) = 0.
func (w *workspace) verifyCofactored(items []Item, valid []bool) {
	n := len(items)
	for i := range items {
		w.encodings[i], w.encodings[n+i] = items[i].PublicKey, [32]byte(items[i].Signature[:32])
	}
	w.decodeNegated(2 * n)
	w.computeExpectedR(items, valid)
	curve.Add(w.results[:n], w.points[n:2*n])
	curve.MultiplyByCofactor(w.results[:n])
	for i := range items {
		valid[i] = valid[i] && w.isOnCurve[n+i] && curve.VarTimeIsStrictEncoding(&items[i].PublicKey) &&
			w.results[i].Equal(identity) == 1
	}
}

// verifyCofactorless checks that s·B − k·A encodes to R.
func (w *workspace) verifyCofactorless(items []Item, valid []bool) {
	n := len(items)
	for i := range items {
		w.encodings[i] = items[i].PublicKey
	}
	w.decodeNegated(n)
	w.computeExpectedR(items, valid)
	curve.Encode(w.encodings[:n], w.results[:n])
	for i := range items {
		valid[i] = valid[i] && w.encodings[i] == [32]byte(items[i].Signature[:32])
	}
}

// decodeNegated sets the first count points to the negations of the points in encodings. Negating
// A in place of k keeps the equation exact for keys with a torsion component.
func (w *workspace) decodeNegated(count int) {
	for i := range count {
		w.encodings[i][31] ^= 0x80
	}
	curve.VarTimeDecode(w.points[:count], w.isOnCurve[:count], w.encodings[:count])
}

// computeExpectedR sets results[i] to s·B − k·A, and valid[i] to whether s and A are well-formed.
func (w *workspace) computeExpectedR(items []Item, valid []bool) {
	n := len(items)
	for i := range items {
		item := &items[i]
		_, err := w.responses[i].SetCanonicalBytes(item.Signature[32:])
		valid[i] = err == nil && w.isOnCurve[i]
		w.hasher.Append(item.Signature[:32], item.PublicKey[:], item.Message)
	}
	w.hasher.SumScalars(w.challenges[:n])
	curve.VarTimeCombine(w.results[:n], w.responses[:n], w.challenges[:n], w.points[:n])
}
