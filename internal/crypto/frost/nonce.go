package frost

import (
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cuvane/cuvane/internal/crypto/curve"
)

// Commitment is the wire form of a nonce commitment: the encodings of D/8 and E/8, where D and E
// are the hiding and binding points. The receiver multiplies by 8, which guarantees points in the
// prime-order subgroup at the cost of three doublings. Their hints for curve.VarTimeDecodeWithHints follow,
// which affect no result.
type Commitment [128]byte

// getPoint returns the wire form of D (0) or E (1).
func (c *Commitment) getPoint(index int) (encoding, hint *[32]byte) {
	return (*[32]byte)(c[32*index:]), (*[32]byte)(c[64+32*index:])
}

// Nonce is a signer's secret for one signature. Two shares from one Nonce leak information about
// the key share, so Sign erases it. Never store a Nonce or keep a copy of one.
type Nonce struct {
	hiding, binding curve.Scalar
	commitment      Commitment
	encodings       [2][32]byte // of D and E
	isUsable        bool
}

// Commitment returns the public commitment to n. It is all zero once n has been consumed.
func (n *Nonce) Commitment() Commitment { return n.commitment }

// Format implements fmt.Formatter and redacts the nonce for every verb.
func (Nonce) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, "frost.Nonce(redacted)") }

// LogValue implements slog.LogValuer and redacts the nonce.
func (n Nonce) LogValue() slog.Value { return slog.StringValue(fmt.Sprint(n)) }

// nonceSeedSize is the number of random bytes for each of a Nonce's two scalars.
const nonceSeedSize = 32

var inverseCofactor = new(curve.Scalar).Invert(newScalar(8))

// GenerateNonces overwrites nonces with new ones (RFC 9591, sections 4.1 and 5.1). They can be
// used with any key. secret is hashed into each, so that they stay unpredictable if the output of
// random is known; random must still never repeat. After an error, no nonce is usable.
func GenerateNonces(random io.Reader, secret [32]byte, nonces []Nonce) error {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for chunk := range slices.Chunk(nonces, maxChunkSize) {
		if err := w.generateNonces(random, &secret, chunk); err != nil {
			clear(nonces)
			return err
		}
	}
	return nil
}

func (w *workspace) generateNonces(random io.Reader, secret *[32]byte, nonces []Nonce) error {
	scalarCount := 2 * len(nonces)
	seeds := resize(&w.seeds, scalarCount*nonceSeedSize)
	defer clear(seeds)
	if _, err := io.ReadFull(random, seeds); err != nil {
		return fmt.Errorf("read %d random bytes for nonces: %w", len(seeds), err)
	}
	for seed := range slices.Chunk(seeds, nonceSeedSize) {
		w.hasher.Append(nonceDomain, seed, secret[:])
	}
	scalars := resize(&w.secretScalars, scalarCount)
	defer clear(scalars)
	w.hasher.SumScalars(scalars)
	for i := range nonces {
		nonces[i] = Nonce{hiding: scalars[2*i], binding: scalars[2*i+1], isUsable: true}
	}

	// The first half of points holds the wire forms, and the second half their multiples by 8.
	for i := range scalars {
		scalars[i].Multiply(&scalars[i], inverseCofactor)
	}
	points, encodings := resize(&w.points, 2*scalarCount), resize(&w.encodings, 2*scalarCount)
	curve.MultiplyBase(points[:scalarCount], scalars)
	copy(points[scalarCount:], points)
	curve.MultiplyByCofactor(points[scalarCount:])
	hints := resize(&w.hints, len(points))
	curve.EncodeWithHints(encodings, hints, points)
	for i := range nonces {
		for index := range 2 {
			encoding, hint := nonces[i].commitment.getPoint(index)
			*encoding, *hint = encodings[2*i+index], hints[2*i+index]
		}
		nonces[i].encodings = [2][32]byte(encodings[scalarCount+2*i:])
	}
	return nil
}
