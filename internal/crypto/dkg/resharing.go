package dkg

import (
	"fmt"
	"io"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// DealResharing returns a dealing whose constant terms are dealer's shares of existing keys, times its Lagrange
// coefficient among dealers. The dealings of those three add up to an independent sharing of the same keys.
func DealResharing(random io.Reader, batch Batch, dealers party.OperatorSet, dealer party.Operator, shares []group.Scalar) ([]byte, error) {
	constantTerms, err := WeightShares(batch, dealers, dealer, shares)
	if err != nil {
		return nil, err
	}
	defer clear(constantTerms)
	return DealEdited(random, batch, dealer, constantTerms, func(party.Operator, []byte) {})
}

// WeightShares returns the constant terms of DealResharing.
func WeightShares(batch Batch, dealers party.OperatorSet, dealer party.Operator, shares []group.Scalar) ([]group.FieldElement, error) {
	if err := batch.validate(dealer); err != nil {
		return nil, err
	}
	if !dealers.IsQuorum() || !dealers.Contains(dealer) || len(shares) != batch.KeyCount {
		return nil, fmt.Errorf("dkg: got dealers %05b and %d shares, expected a quorum with operator %d and %d shares", dealers, len(shares), dealer, batch.KeyCount)
	}
	weight, weighted := batch.Group.GetLagrangeCoefficient(dealers, dealer, 0), make([]group.FieldElement, len(shares))
	for keyIndex, encoded := range shares {
		share, err := batch.Group.DecodeScalar(encoded)
		if err != nil {
			return nil, fmt.Errorf("dkg: share of key %d: %w", keyIndex, err)
		}
		weighted[keyIndex] = share.Multiply(weight)
	}
	return weighted, nil
}

// SourceKey is one key of the verified sharing that a resharing starts from.
type SourceKey struct {
	Batch    Batch
	Dealings []Dealing
	Index    int
}

// FindWrongDealers returns the dealers of a resharing whose constant term at keyIndex is not their weighted share of source.
func FindWrongDealers(batch Batch, dealings []Dealing, keyIndex int, source SourceKey) (wrong party.OperatorSet, err error) {
	if err := source.Batch.validateDealings(source.Dealings); err != nil {
		return 0, err
	}
	var dealers party.OperatorSet
	for _, d := range dealings {
		dealers = dealers.With(d.Dealer)
	}
	for _, d := range dealings {
		constantTerm, err := batch.decodeCommitment(d, getCommitmentOffset(keyIndex, 0))
		if err != nil {
			return 0, err
		}
		sum, err := source.Batch.evaluateCommitments(source.Dealings, source.Index, d.Dealer)
		if err != nil {
			return 0, err
		}
		publicShare := source.Batch.applyTweak(sum, source.Dealings, source.Index)
		if !publicShare.Multiply(batch.Group.GetLagrangeCoefficient(dealers, d.Dealer, 0)).Equal(constantTerm) {
			wrong = wrong.With(d.Dealer)
		}
	}
	return wrong, nil
}
