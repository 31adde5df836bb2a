package dkg

import (
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// deriveTweak returns the public scalar that is added to the key at keyIndex and to each of its shares.
//
// The last dealer can shift the sum of the secrets by any value that it knows, after seeing the other
// commitments. ECDSA does not hash the public key, so that dealer could choose a key under which it
// has a signature of one hash of its choice, such as a transaction that hands it the account. A hash
// of all the constant terms takes that choice away. Ed25519 hashes the public key, so its tweak is 0.
// So is that of a resharing, whose source shares include the tweak.
func (b *Batch) deriveTweak(dealings []Dealing, keyIndex int) group.FieldElement {
	//guard:reject K1 TestResharingKeepsTheKeys only=Purpose
	if b.Group == group.Ed25519 || b.Purpose != PurposeGeneration {
		return b.Group.Zero()
	}
	var constantTerms [party.OperatorCount * group.CommitmentSize]byte
	for _, d := range dealings {
		copy(constantTerms[int(d.Dealer-1)*group.CommitmentSize:], d.Data[getCommitmentOffset(keyIndex, 0):][:group.CommitmentSize])
	}
	return b.Group.MapToScalar([32]byte(b.deriveLabel("tweak", []byte{byte(keyIndex)}, constantTerms[:])))
}

// applyTweak turns a value of the summed commitments into a public key or a public share.
func (b *Batch) applyTweak(sum group.Point, dealings []Dealing, keyIndex int) group.Point {
	if tweak := b.deriveTweak(dealings, keyIndex); !tweak.Equal(b.Group.Zero()) {
		return sum.Add(tweak.MultiplyGenerator())
	}
	return sum
}
