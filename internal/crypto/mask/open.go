package mask

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// Open returns masked − m, where m is interpolated from the mask shares of exactly three openers.
// Operator i's share is shares[i-1]. A wrong share gives a wrong result and no error, so the caller
// must verify the signature.
func Open(g group.ID, masked group.Scalar, openers party.OperatorSet, shares *[party.OperatorCount]group.Scalar) (group.Scalar, error) {
	value, mask, err := decodeOpening(g, masked, openers, shares, 0)
	if err != nil {
		return group.Scalar{}, err
	}
	return value.Subtract(mask).Encode(), nil
}

// OpenFast is Open for the fast shares of exactly four openers.
func OpenFast(g group.ID, masked group.Scalar, openers party.OperatorSet, shares *[party.OperatorCount]group.Scalar) (group.Scalar, error) {
	if openers&^party.AllOperators != 0 || openers.Len() != party.FastThreshold {
		return group.Scalar{}, fmt.Errorf("mask: openers %05b is not a set of %d operators", openers, party.FastThreshold)
	}
	value, err := g.DecodeScalar(masked)
	if err != nil {
		return group.Scalar{}, fmt.Errorf("mask: masked value: %w", err)
	}
	mask, err := interpolateShares(g, openers, shares, 0)
	if err != nil {
		return group.Scalar{}, err
	}
	return value.Subtract(mask).Encode(), nil
}

// Remove inverts signer's Apply, so that its signature share can be verified alone. The signer's
// mask share is interpolated from those of exactly three openers, which must be correct.
func Remove(g group.ID, signer party.Operator, signers party.OperatorSet, maskedShare group.Scalar, openers party.OperatorSet, shares *[party.OperatorCount]group.Scalar) (group.Scalar, error) {
	if !signers.IsQuorum() || !signers.Contains(signer) {
		return group.Scalar{}, fmt.Errorf("mask: signers %05b is not a quorum that contains operator %d", signers, signer)
	}
	value, maskShare, err := decodeOpening(g, maskedShare, openers, shares, signer)
	if err != nil {
		return group.Scalar{}, err
	}
	return value.Subtract(maskShare.Multiply(g.GetLagrangeCoefficient(signers, signer, 0))).Encode(), nil
}

// decodeOpening returns masked and the value of the mask polynomial at x.
func decodeOpening(g group.ID, masked group.Scalar, openers party.OperatorSet, shares *[party.OperatorCount]group.Scalar, x party.Operator) (value, mask group.FieldElement, err error) {
	if !openers.IsQuorum() {
		return value, mask, fmt.Errorf("mask: openers %05b is not a set of %d operators", openers, party.Threshold)
	}
	if value, err = g.DecodeScalar(masked); err != nil {
		return value, mask, fmt.Errorf("mask: masked value: %w", err)
	}
	mask, err = interpolateShares(g, openers, shares, x)
	return value, mask, err
}

// AreConsistent reports whether holders has four or five members whose shares are canonical and lie
// on one polynomial of degree 2. It returns false for fewer, since any three shares do.
func AreConsistent(g group.ID, holders party.OperatorSet, shares *[party.OperatorCount]group.Scalar) bool {
	if holders&^party.AllOperators != 0 || holders.Len() <= party.Threshold {
		return false
	}
	var basis party.OperatorSet
	for holder := range holders.All() {
		if !basis.IsQuorum() {
			basis = basis.With(holder)
			continue
		}
		expected, err := interpolateShares(g, basis, shares, holder)
		if err != nil || expected.Encode() != shares[holder-1] {
			return false
		}
	}
	return true
}

func interpolateShares(g group.ID, quorum party.OperatorSet, shares *[party.OperatorCount]group.Scalar, x party.Operator) (group.FieldElement, error) {
	sum := g.Zero()
	for member := range quorum.All() {
		share, err := g.DecodeScalar(shares[member-1])
		if err != nil {
			return sum, fmt.Errorf("mask: share of operator %d: %w", member, err)
		}
		sum = sum.Add(share.Multiply(g.GetLagrangeCoefficient(quorum, member, x)))
	}
	return sum, nil
}
