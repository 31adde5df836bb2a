package dkg

import (
	"bytes"
	"crypto/sha512"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// A dealing's shares are encrypted with X25519 secrets, but X25519 has no point addition to build a
// proof from. The proofs about those secrets therefore use the equivalent Edwards curve.

const (
	edwardsSize = 32
	// ephemeralKeySize is the size of a dealing's ephemeral public key with its proof of knowledge.
	ephemeralKeySize = 3 * edwardsSize
)

var (
	generator = edwards25519.NewGeneratorPoint()
	// A point P is sent as P/8 and multiplied by 8 when read, so it always is in the prime-order subgroup.
	inverseCofactor = new(edwards25519.Scalar).Invert(reduceToScalar([64]byte{8}))
)

func reduceToScalar(value [64]byte) *edwards25519.Scalar {
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(value[:]) // fails only for another length
	return scalar
}

func clampScalar(privateKey [32]byte) *edwards25519.Scalar {
	scalar, _ := new(edwards25519.Scalar).SetBytesWithClamping(privateKey[:]) // fails only for another length
	return scalar
}

func hashToScalar(values ...[]byte) *edwards25519.Scalar {
	return reduceToScalar(sha512.Sum512(slices.Concat(values...)))
}

// proveMultiples returns x·B for each B in bases, where x is the scalar of an X25519 private key, and
// then the challenge and the response of a proof that it knows one x that gives them all. That is
// Schnorr's proof for one base, and Chaum and Pedersen's for two. label must determine bases.
func proveMultiples(privateKey [32]byte, label []byte, bases ...*edwards25519.Point) []byte {
	x := clampScalar(privateKey)
	nonce := hashToScalar([]byte("nonce"), privateKey[:], label)
	var multiples, nonceCommitments []byte
	var point edwards25519.Point
	for _, base := range bases {
		multiples = append(multiples, point.ScalarMult(new(edwards25519.Scalar).Multiply(x, inverseCofactor), base).Bytes()...)
		nonceCommitments = append(nonceCommitments, point.ScalarMult(nonce, base).Bytes()...)
	}
	challenge := hashToScalar([]byte("challenge"), label, multiples, nonceCommitments)
	return slices.Concat(multiples, challenge.Bytes(), new(edwards25519.Scalar).MultiplyAdd(challenge, x, nonce).Bytes())
}

// verifyMultiples checks a result of proveMultiples, and returns the multiple of each base.
func verifyMultiples(proof, label []byte, bases ...*edwards25519.Point) ([]*edwards25519.Point, error) {
	pointsSize := len(bases) * edwardsSize
	if expected := pointsSize + 2*edwardsSize; len(proof) != expected {
		return nil, fmt.Errorf("%w: length is %d bytes, expected %d", ErrMalformed, len(proof), expected)
	}
	var scalars [2]edwards25519.Scalar
	for i := range scalars {
		if _, err := scalars[i].SetCanonicalBytes(proof[pointsSize+i*edwardsSize:][:edwardsSize]); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
	}
	challenge, response := &scalars[0], &scalars[1]
	factors := []*edwards25519.Scalar{response, new(edwards25519.Scalar).Negate(challenge)}
	multiples := make([]*edwards25519.Point, len(bases))
	var nonceCommitments []byte
	for i, base := range bases {
		point, err := new(edwards25519.Point).SetBytes(proof[i*edwardsSize:][:edwardsSize])
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		multiples[i] = point.MultByCofactor(point)
		commitment := new(edwards25519.Point).VarTimeMultiScalarMult(factors, []*edwards25519.Point{base, multiples[i]})
		nonceCommitments = append(nonceCommitments, commitment.Bytes()...)
	}
	//guard:reject I2 TestDealerCannotCopyAnEphemeralKey
	if !bytes.Equal(hashToScalar([]byte("challenge"), label, proof[:pointsSize], nonceCommitments).Bytes(), challenge.Bytes()) {
		return nil, ErrInvalidProof
	}
	return multiples, nil
}

// deriveEphemeralLabel covers the commitments and the ciphertexts, so that only the owner of an
// ephemeral key can make a dealing with it, whichever dealer that dealing names.
func (b *Batch) deriveEphemeralLabel(d Dealing) []byte {
	commitments := d.Data[:getCommitmentOffset(b.KeyCount, 0)]
	ciphertexts := d.Data[b.getCiphertextOffset(DealingVersion2, 1):b.getCiphertextOffset(DealingVersion2, party.OperatorCount+1)]
	return b.deriveLabel("ephemeral", []byte{byte(d.Dealer)}, commitments, ciphertexts)
}

// writeEphemeralKey sets the ephemeral key and its proof in a dealing that has its ciphertexts.
func (b *Batch) writeEphemeralKey(d Dealing, privateKey [32]byte) {
	copy(b.getEphemeralKey(d), proveMultiples(privateKey, b.deriveEphemeralLabel(d), generator))
}

// getEphemeralKey returns the ephemeral key of a version 2 dealing, followed by its proof.
func (b *Batch) getEphemeralKey(d Dealing) []byte {
	return d.Data[getCommitmentOffset(b.KeyCount, 0):][:ephemeralKeySize]
}

// decodeEphemeralKey does not check the key's proof, which VerifyDealing has done.
func (b *Batch) decodeEphemeralKey(d Dealing) (*edwards25519.Point, error) {
	point, err := new(edwards25519.Point).SetBytes(b.getEphemeralKey(d)[:edwardsSize])
	if err != nil {
		return nil, fmt.Errorf("%w: ephemeral key: %w", ErrMalformed, err)
	}
	return point.MultByCofactor(point), nil
}
