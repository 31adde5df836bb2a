package frost

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cuvane/cuvane/internal/crypto/curve"
)

// maxChunkSize bounds the size of a workspace. Larger batches are processed in chunks.
const maxChunkSize = 64

// The prefixes of the hash functions H1, H3, H4 and H5 (RFC 9591, section 6.1). H2 has none.
const contextString = "FROST-ED25519-SHA512-v1"

var (
	bindingFactorDomain  = []byte(contextString + "rho")
	nonceDomain          = []byte(contextString + "nonce")
	messageDomain        = []byte(contextString + "msg")
	commitmentListDomain = []byte(contextString + "com")
)

// participant is one member of a signer set.
type participant struct {
	number      uint16
	identifier  [32]byte     // number, encoded as a scalar
	coefficient curve.Scalar // the Lagrange coefficient within the set
}

// newParticipants derives the interpolating values (section 4.2) of distinct, ascending numbers.
func newParticipants(numbers []uint16) []participant {
	participants := make([]participant, len(numbers))
	for i, number := range numbers {
		numerator, denominator := newScalar(1), newScalar(1)
		for _, other := range numbers {
			if other != number {
				numerator.Multiply(numerator, newScalar(other))
				denominator.Multiply(denominator, new(curve.Scalar).Subtract(newScalar(other), newScalar(number)))
			}
		}
		participants[i] = participant{number: number, identifier: [32]byte(newScalar(number).Bytes())}
		participants[i].coefficient.Multiply(numerator, denominator.Invert(denominator))
	}
	return participants
}

func newScalar(value uint16) *curve.Scalar {
	var encoding [32]byte
	binary.LittleEndian.PutUint16(encoding[:], value)
	scalar, _ := new(curve.Scalar).SetCanonicalBytes(encoding[:]) // value is below the group order
	return scalar
}

// session is one signer's view of one signature. It has two or more participants, and all the
// sessions of a batch have the same number. The others than the signer are its peers.
type session struct {
	participants []participant
	commitments  []Commitment // one for each participant
	signerIndex  int          // into participants
	publicKey    [32]byte
	message      []byte
	nonce        Nonce
	keyShare     curve.Scalar

	bindingFactor   curve.Scalar // the signer's
	groupCommitment [32]byte
	share           [32]byte
	err             error
}

// workspace holds the reusable buffers of one batch. Those that hold secrets are erased after use.
type workspace struct {
	sessions [maxChunkSize]session
	hasher   curve.Hasher

	// These hold commitment points. In the signing round, the hiding points of all peers of all
	// sessions come first, and the binding points follow in the same order.
	encodings, hints [][32]byte
	points           []curve.Point
	isValid          []bool

	seeds, commitmentList                          []byte
	digests                                        [][64]byte
	secretScalars, bindingFactors, peerFactors     []curve.Scalar
	challenges                                     []curve.Scalar
	commitmentShares, groupCommitments, peerPoints []curve.Point
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func resize[T any](buffer *[]T, length int) []T {
	*buffer = curve.Resize(*buffer, length)
	return *buffer
}

// sign implements section 5.2. A session that fails stays in the batch, but gets no share.
func (w *workspace) sign(sessions []session) {
	if len(sessions) == 0 {
		return
	}
	w.decodePeerCommitments(sessions)
	w.computeBindingFactors(sessions)

	// The signer's D + ρ·E equals (d + ρ·e)·B, and a base multiplication is the cheaper of the two.
	boundNonces := resize(&w.secretScalars, len(sessions))
	defer clear(boundNonces)
	for i := range sessions {
		s := &sessions[i]
		boundNonces[i].MultiplyAdd(&s.bindingFactor, &s.nonce.binding, &s.nonce.hiding)
	}
	curve.MultiplyBase(resize(&w.commitmentShares, len(sessions)), boundNonces)
	w.computeGroupCommitments(sessions)
	w.computeChallenges(sessions)

	for i := range sessions {
		if s := &sessions[i]; s.err == nil {
			var share curve.Scalar
			share.Multiply(&s.participants[s.signerIndex].coefficient, &w.challenges[i])
			s.share = [32]byte(share.MultiplyAdd(&share, &s.keyShare, &boundNonces[i]).Bytes())
		}
	}
}

// verifyShare implements section 5.4: z·B = D + ρ·E + (c·λ)·publicShare.
func (w *workspace) verifyShare(input session, publicShare [32]byte) error {
	sessions := []session{input}
	s := &sessions[0]
	signer := &s.participants[s.signerIndex]
	publicPoint, err := new(curve.Point).SetBytes(publicShare[:])
	if err != nil {
		return fmt.Errorf("public share %x is not a point of edwards25519", publicShare)
	}

	commitment := &s.commitments[s.signerIndex]
	w.setWirePoints(commitment, 0, 1)
	if w.decodeWirePoints(); !w.isValid[0] || !w.isValid[1] {
		return newCommitmentError(signer, commitment)
	}
	hidingPoint, bindingPoint := w.points[0], w.points[1]
	s.nonce.encodings = [2][32]byte(w.encodings)

	w.decodePeerCommitments(sessions)
	w.computeBindingFactors(sessions)
	commitmentShare := &resize(&w.commitmentShares, 1)[0]
	commitmentShare.ScalarMult(&s.bindingFactor, &bindingPoint).Add(commitmentShare, &hidingPoint)
	w.computeGroupCommitments(sessions)
	w.computeChallenges(sessions)
	if s.err != nil {
		return s.err
	}

	if share, err := new(curve.Scalar).SetCanonicalBytes(s.share[:]); err == nil {
		weight := new(curve.Scalar).Multiply(&w.challenges[0], &signer.coefficient)
		actual := new(curve.Point).VarTimeDoubleScalarBaseMult(weight, publicPoint.Negate(publicPoint), share)
		if actual.Equal(commitmentShare) == 1 {
			return nil
		}
	}
	return fmt.Errorf("%w from signer %d", ErrInvalidShare, signer.number)
}
