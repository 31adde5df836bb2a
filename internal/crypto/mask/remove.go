package mask

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// Remove inverts [Seeds.Apply] for one signer, from the mask shares of any three openers. It lets a
// coordinator check each signer's share once the seal has been opened.
func Remove(
	g group.ID, signer cluster.Operator, signers cluster.OperatorSet, masked group.Scalar,
	openers cluster.OperatorSet, shares *[cluster.OperatorCount]group.Scalar,
) (group.Scalar, error) {
	if !openers.IsQuorum() || !signers.IsQuorum() || !signers.Contains(signer) {
		return group.Scalar{}, fmt.Errorf("mask: invalid openers %05b, signers %05b or signer %d", openers, signers, signer)
	}
	value, err := g.DecodeScalar(masked)
	if err != nil {
		return group.Scalar{}, fmt.Errorf("mask: masked value: %w", err)
	}
	share, err := interpolateShares(g, openers, shares, signer)
	if err != nil {
		return group.Scalar{}, err
	}
	return value.Subtract(share.Multiply(g.GetLagrangeCoefficient(signers, signer, 0))).Encode(), nil
}
