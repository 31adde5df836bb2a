package dkg

import (
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// A dealing has a fixed layout, so it cannot hold a polynomial of another degree:
//
//	version      1 byte
//	commitments  KeyCount × 3 × 64 bytes: the coefficients of each polynomial, lowest first
//	ephemeral    32 + 64 bytes: a public key, and a proof that the dealer knows its private key
//	ciphertexts  5 × (16 + KeyCount × 32) bytes: the shares of operators 1 to 5
//	proof        64 + 32 bytes: the nonce commitment and the response
//
// Version 1 has no ephemeral key. Each of its ciphertexts is an HPKE message, 32 bytes longer.
const proofSize = group.CommitmentSize + group.ScalarSize

// MaxDealingSize is the length in bytes of what Deal returns for MaxKeys keys.
const MaxDealingSize = 1 + MaxKeys*party.Threshold*group.CommitmentSize + ephemeralKeySize +
	party.OperatorCount*(tagSize+MaxKeys*group.ScalarSize) + proofSize

// polynomial holds the coefficients of one key's sharing polynomial, lowest first.
type polynomial [party.Threshold]group.FieldElement

func (p *polynomial) evaluateAt(x group.FieldElement) group.FieldElement {
	return p[2].Multiply(x).Add(p[1]).Multiply(x).Add(p[0])
}

func getCommitmentOffset(keyIndex, degree int) int {
	return 1 + (keyIndex*party.Threshold+degree)*group.CommitmentSize
}

// getVersion returns the version whose layout the dealing must have.
func (d Dealing) getVersion() byte {
	if len(d.Data) > 0 && d.Data[0] == DealingVersion1 {
		return DealingVersion1
	}
	return DealingVersion2
}

func (b *Batch) getCiphertextOffset(version byte, recipient party.Operator) int {
	start := getCommitmentOffset(b.KeyCount, 0)
	if version == DealingVersion1 {
		return start + int(recipient-1)*b.getHPKESize()
	}
	return start + ephemeralKeySize + int(recipient-1)*b.getCiphertextSize()
}

func (b *Batch) getCiphertext(d Dealing, recipient party.Operator) []byte {
	return d.Data[b.getCiphertextOffset(d.getVersion(), recipient):b.getCiphertextOffset(d.getVersion(), recipient+1)]
}

// getDealingSize returns the length in bytes of every dealing of the batch that has the given version.
func (b *Batch) getDealingSize(version byte) int {
	return b.getCiphertextOffset(version, party.OperatorCount+1) + proofSize
}

// Deal returns dealer's contribution to the keys of batch. The caller authenticates it.
func Deal(random io.Reader, batch Batch, dealer party.Operator) ([]byte, error) {
	return DealEdited(random, batch, dealer, nil, func(party.Operator, []byte) {})
}

// DealEdited deals constantTerms, or random ones if that is nil. edit may change each ciphertext before the proofs cover it.
func DealEdited(
	random io.Reader, batch Batch, dealer party.Operator, constantTerms []group.FieldElement, edit func(recipient party.Operator, ciphertext []byte),
) ([]byte, error) {
	if err := batch.validate(dealer); err != nil {
		return nil, err
	}
	polynomials := make([]polynomial, batch.KeyCount)
	defer clear(polynomials)
	data := append(make([]byte, 0, batch.getDealingSize(DealingVersion2)), DealingVersion2)
	for keyIndex := range polynomials {
		for degree := range party.Threshold {
			coefficient, err := batch.Group.GenerateScalar(random)
			if err != nil {
				return nil, fmt.Errorf("dkg: %w", err)
			}
			if constantTerms != nil && degree == 0 {
				coefficient = constantTerms[keyIndex]
			}
			polynomials[keyIndex][degree] = coefficient
			commitment := coefficient.Commit()
			data = append(data, commitment[:]...)
		}
	}

	var ephemeralKey [32]byte
	defer clear(ephemeralKey[:])
	if _, err := io.ReadFull(random, ephemeralKey[:]); err != nil {
		return nil, fmt.Errorf("dkg: read randomness: %w", err)
	}
	data = append(data, make([]byte, ephemeralKeySize)...)

	shares := make([]group.FieldElement, batch.KeyCount)
	defer clear(shares)
	for recipient := range party.AllOperators.All() {
		x := batch.Group.ConvertInteger(int(recipient))
		for keyIndex := range shares {
			switch {
			case batch.Purpose != PurposeSeeds:
				shares[keyIndex] = polynomials[keyIndex].evaluateAt(x)
			//guard:require K5 TestOnlyItsThreeHoldersLearnASeed
			case seedHolders[keyIndex].Contains(recipient):
				shares[keyIndex] = polynomials[keyIndex][0]
			default:
				shares[keyIndex] = batch.Group.Zero()
			}
		}
		// After a fault in one share, the complaint would publish a third point of all the other polynomials.
		if batch.Purpose == PurposeResharing {
			verified, err := batch.sumAndVerifyShares([]Dealing{{dealer, data}}, recipient, [][]group.FieldElement{shares})
			if clear(verified); err != nil {
				return nil, fmt.Errorf("dkg: own shares for operator %d: %w", recipient, err)
			}
		}
		ciphertext, err := batch.encryptShares(ephemeralKey, dealer, recipient, shares)
		if err != nil {
			return nil, err
		}
		edit(recipient, ciphertext)
		data = append(data, ciphertext...)
	}
	batch.writeEphemeralKey(Dealing{dealer, data}, ephemeralKey)
	return batch.appendProof(random, dealer, data, polynomials)
}

func (b *Batch) deriveShareLabel(dealer, recipient party.Operator) []byte {
	return b.deriveLabel("shares", []byte{byte(dealer), byte(recipient)})
}

// appendProof appends a batched Schnorr proof of knowledge of all the constant terms a_k: a nonce
// commitment r·G and the response r + Σ c_k·a_k, with an independent 128-bit challenge for each key.
func (b *Batch) appendProof(random io.Reader, dealer party.Operator, data []byte, polynomials []polynomial) ([]byte, error) {
	response, err := b.Group.GenerateScalar(random)
	if err != nil {
		return nil, fmt.Errorf("dkg: %w", err)
	}
	nonceCommitment := response.Commit()
	data = append(data, nonceCommitment[:]...)
	for keyIndex, challenge := range b.deriveChallenges(dealer, data) {
		response = response.Add(challenge.Multiply(polynomials[keyIndex][0]))
	}
	encoding := response.Encode()
	return append(data, encoding[:]...), nil
}

// deriveChallenges binds the batch, the dealer and the whole dealing up to the response.
func (b *Batch) deriveChallenges(dealer party.Operator, transcript []byte) []group.FieldElement {
	input := append(b.deriveLabel("proof", []byte{byte(dealer)}, transcript), 0)
	challenges := make([]group.FieldElement, b.KeyCount)
	for keyIndex := range challenges {
		input[len(input)-1] = byte(keyIndex)
		hash := sha256.Sum256(input)
		challenges[keyIndex] = b.Group.MapToShortScalar([16]byte(hash[:]))
	}
	return challenges
}

// VerifyDealing checks the layout, the commitments and the proof of a dealing. It is deterministic
// and uses no secret. A fault in the dealing is a *DealerError.
func VerifyDealing(batch Batch, dealer party.Operator, dealing []byte) error {
	if err := batch.validate(dealer); err != nil {
		return err
	}
	d := Dealing{Dealer: dealer, Data: dealing}
	if err := batch.checkLayout(d); err != nil {
		return err
	}
	if d.getVersion() == DealingVersion2 {
		if _, err := verifyMultiples(batch.getEphemeralKey(d), batch.deriveEphemeralLabel(d), generator); err != nil {
			return &DealerError{dealer, fmt.Errorf("ephemeral key: %w", err)}
		}
	}
	constantTerms := make([]group.Point, batch.KeyCount)
	for keyIndex := range constantTerms {
		for degree := range party.Threshold {
			point, err := batch.decodeCommitment(d, getCommitmentOffset(keyIndex, degree))
			if err != nil {
				return err
			}
			if degree == 0 {
				constantTerms[keyIndex] = point
			}
		}
	}
	return batch.verifyProof(d, constantTerms)
}

func (b *Batch) verifyProof(d Dealing, constantTerms []group.Point) error {
	nonceCommitment, err := b.decodeCommitment(d, len(d.Data)-proofSize)
	if err != nil {
		return err
	}
	responseOffset := len(d.Data) - group.ScalarSize
	response, err := b.Group.DecodeScalar(group.Scalar(d.Data[responseOffset:]))
	if err != nil {
		return &DealerError{d.Dealer, fmt.Errorf("%w: proof response: %w", ErrMalformed, err)}
	}
	challenges := b.deriveChallenges(d.Dealer, d.Data[:responseOffset])
	expected := b.Group.VarTimeMultiScalarMultiply(challenges, constantTerms).Add(nonceCommitment)
	//guard:reject I2 TestVerifyDealingRejectsRogueKey
	if !response.MultiplyGenerator().Equal(expected) {
		return &DealerError{d.Dealer, ErrInvalidProof}
	}
	return nil
}

func (b *Batch) checkLayout(d Dealing) error {
	if err := checkEncoding(d.Data, d.getVersion(), b.getDealingSize(d.getVersion())); err != nil {
		return &DealerError{d.Dealer, err}
	}
	return nil
}

func checkEncoding(data []byte, expectedVersion byte, expectedSize int) error {
	if len(data) > 0 && data[0] != expectedVersion {
		return fmt.Errorf("%w: version is %d, expected %d", ErrMalformed, data[0], expectedVersion)
	}
	if len(data) != expectedSize {
		return fmt.Errorf("%w: length is %d bytes, expected %d", ErrMalformed, len(data), expectedSize)
	}
	return nil
}

func (b *Batch) decodeCommitment(d Dealing, offset int) (group.Point, error) {
	point, err := b.Group.DecodeCommitment((*group.Commitment)(d.Data[offset:]))
	if err != nil {
		return point, &DealerError{d.Dealer, fmt.Errorf("%w: offset %d: %w", ErrMalformed, offset, err)}
	}
	return point, nil
}
