package group

import (
	"sync"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// lagrangeTable is indexed by quorum, evaluation point and rank in the quorum.
type lagrangeTable [party.AllOperators + 1][party.OperatorCount + 1][party.FastThreshold]FieldElement

var getLagrangeTable = [...]func() *lagrangeTable{
	Ed25519:   sync.OnceValue(Ed25519.buildLagrangeTable),
	Secp256k1: sync.OnceValue(Secp256k1.buildLagrangeTable),
}

func (g ID) buildLagrangeTable() *lagrangeTable {
	table := new(lagrangeTable)
	for quorum := range party.AllOperators + 1 {
		if quorum.Len() != party.Threshold && quorum.Len() != party.FastThreshold {
			continue
		}
		for member := range quorum.All() {
			evaluateBasis := func(x int) FieldElement {
				product := 1
				for other := range quorum.Without(member).All() {
					product *= x - int(other)
				}
				return g.ConvertInteger(product)
			}
			inverse := evaluateBasis(int(member)).Invert()
			for x := range table[quorum] {
				table[quorum][x][quorum.Rank(member)] = evaluateBasis(x).Multiply(inverse)
			}
		}
	}
	return table
}

// GetLagrangeCoefficient returns the weight of member's share when the shares of quorum are
// interpolated at x. The secret is at x = 0, and operator i's share at x = i. It requires
// a quorum of three or four, quorum.Contains(member) and x ≤ party.OperatorCount.
func (g ID) GetLagrangeCoefficient(quorum party.OperatorSet, member, x party.Operator) FieldElement {
	return getLagrangeTable[g]()[quorum][x][quorum.Rank(member)]
}
