package dkg

import (
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// A batch of PurposeSeeds has one key for each set of three operators. A dealer sends the whole constant term to the members
// of that set, and zero to the other two. Any two operators lack the summand of one dealer, and so the seed of the other
// three. The higher coefficients are unused: they keep the layout, the proofs and the complaints those of any dealing.
const (
	// SeedCount and SeedGroup are the KeyCount and the Group of a batch of PurposeSeeds.
	SeedCount = len(seedHolders)
	SeedGroup = group.Ed25519
)

var seedHolders = [...]party.OperatorSet{0b00111, 0b01011, 0b01101, 0b01110, 0b10011, 0b10101, 0b10110, 0b11001, 0b11010, 0b11100}

// DeriveSeeds turns operator's result of OpenShares into the argument of mask.NewSeeds.
func DeriveSeeds(batch Batch, operator party.Operator, shares []group.Scalar) map[party.OperatorSet][32]byte {
	seeds := make(map[party.OperatorSet][32]byte)
	for keyIndex, holders := range seedHolders {
		if holders.Contains(operator) {
			seeds[holders] = [32]byte(batch.deriveLabel("seed", []byte{byte(holders)}, shares[keyIndex][:]))
		}
	}
	return seeds
}
