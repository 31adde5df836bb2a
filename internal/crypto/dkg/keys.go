package dkg

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// DerivePublicKeys returns the standard encoding of each key of the batch: 32 bytes for Ed25519,
// and 33 for secp256k1. Here and in the functions below, dealings must come from at least three
// distinct dealers and must have passed VerifyDealing; their order does not matter.
func DerivePublicKeys(batch Batch, dealings []Dealing) ([][]byte, error) {
	if err := batch.validateDealings(dealings); err != nil {
		return nil, err
	}
	publicKeys := make([][]byte, batch.KeyCount)
	for keyIndex := range publicKeys {
		publicKey, err := batch.sumCommitments(dealings, keyIndex, 0)
		if err != nil {
			return nil, err
		}
		if publicKey = batch.applyTweak(publicKey, dealings, keyIndex); publicKey.IsIdentity() {
			return nil, fmt.Errorf("dkg: public key %d is the identity", keyIndex)
		}
		publicKeys[keyIndex] = publicKey.Encode()
	}
	return publicKeys, nil
}

// DerivePublicShare returns the standard encoding of s·G, where s is operator's share of the key at
// keyIndex.
func DerivePublicShare(batch Batch, dealings []Dealing, keyIndex int, operator party.Operator) ([]byte, error) {
	if err := batch.validateDealings(dealings, operator); err != nil {
		return nil, err
	}
	if keyIndex < 0 || keyIndex >= batch.KeyCount {
		return nil, fmt.Errorf("dkg: key index %d is not in the range 0 to %d", keyIndex, batch.KeyCount-1)
	}
	publicShare, err := batch.evaluateCommitments(dealings, keyIndex, operator)
	if err != nil {
		return nil, err
	}
	return batch.applyTweak(publicShare, dealings, keyIndex).Encode(), nil
}

// OpenShares returns recipient's share of each key, verified against the commitments. If a dealer
// sent this recipient a wrong share, the error is a *DealerError.
func OpenShares(batch Batch, dealings []Dealing, recipient party.Operator, decryptionKey [32]byte) ([]group.Scalar, error) {
	if err := batch.validateDealings(dealings, recipient); err != nil {
		return nil, err
	}
	key, err := batch.parseDecryptionKey(recipient, decryptionKey)
	if err != nil {
		return nil, err
	}
	summands := make([][]group.FieldElement, len(dealings))
	for i, d := range dealings {
		summands[i], err = batch.decryptShares(d, recipient, key)
		if err != nil {
			return nil, &DealerError{d.Dealer, err}
		}
		defer clear(summands[i])
	}
	shares, sumErr := batch.sumAndVerifyShares(dealings, recipient, summands)
	if sumErr == nil {
		return shares, nil
	}
	for i, d := range dealings {
		if _, err := batch.sumAndVerifyShares(dealings[i:i+1], recipient, summands[i:i+1]); err != nil {
			return nil, &DealerError{d.Dealer, err}
		}
	}
	return nil, sumErr
}

// sumAndVerifyShares adds the summands of each key, compares the sum with the commitments' value at
// operator, and adds the tweak.
func (b *Batch) sumAndVerifyShares(dealings []Dealing, operator party.Operator, summands [][]group.FieldElement) ([]group.Scalar, error) {
	shares := make([]group.Scalar, b.KeyCount)
	for keyIndex := range shares {
		share := b.Group.Zero()
		for _, summand := range summands {
			share = share.Add(summand[keyIndex])
		}
		expected, err := b.evaluateCommitments(dealings, keyIndex, operator)
		if err != nil {
			return nil, err
		}
		//guard:reject I2 TestOpenSharesNamesDealerOfWrongShare
		if !share.MultiplyGenerator().Equal(expected) {
			return nil, fmt.Errorf("key %d: %w", keyIndex, ErrInvalidShare)
		}
		shares[keyIndex] = share.Add(b.deriveTweak(dealings, keyIndex)).Encode()
	}
	return shares, nil
}

// evaluateCommitments returns the commitment to operator's share without the tweak. It evaluates polynomials by Horner's rule.
func (b *Batch) evaluateCommitments(dealings []Dealing, keyIndex int, operator party.Operator) (group.Point, error) {
	value := b.Group.Identity()
	if b.Purpose == PurposeSeeds {
		if seedHolders[keyIndex].Contains(operator) {
			return b.sumCommitments(dealings, keyIndex, 0)
		}
		return value, nil
	}
	for degree := party.Threshold - 1; degree >= 0; degree-- {
		coefficient, err := b.sumCommitments(dealings, keyIndex, degree)
		if err != nil {
			return value, err
		}
		value = value.VarTimeMultiplySmall(uint8(operator)).Add(coefficient)
	}
	return value, nil
}

func (b *Batch) sumCommitments(dealings []Dealing, keyIndex, degree int) (group.Point, error) {
	sum := b.Group.Identity()
	for _, d := range dealings {
		point, err := b.decodeCommitment(d, getCommitmentOffset(keyIndex, degree))
		if err != nil {
			return sum, err
		}
		sum = sum.Add(point)
	}
	return sum, nil
}

func (b *Batch) validateDealings(dealings []Dealing, operators ...party.Operator) error {
	if err := b.validate(operators...); err != nil {
		return err
	}
	if len(dealings) < party.Threshold {
		return fmt.Errorf("dkg: got %d dealings, expected at least %d", len(dealings), party.Threshold)
	}
	var dealers party.OperatorSet
	for _, d := range dealings {
		if !d.Dealer.IsValid() || dealers.Contains(d.Dealer) {
			return fmt.Errorf("dkg: dealer %d is out of range or repeated", d.Dealer)
		}
		dealers = dealers.With(d.Dealer)
		if err := b.checkLayout(d); err != nil {
			return err
		}
	}
	return nil
}
