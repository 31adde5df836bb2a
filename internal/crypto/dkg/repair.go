package dkg

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// Repair holds the public parameters of one share repair, which gives Target its shares of a batch
// in one message from each of three Helpers.
//
// Helper i encrypts λ_i·s_i + z_i to Target, where λ_i interpolates the helpers' shares s_i at
// Target, and the z_i are a pseudorandom sharing of zero. The helpers receive nothing, and Target
// learns only the sum: its own share.
type Repair struct {
	Batch    Batch
	Dealings []Dealing
	Target   party.Operator
	Helpers  party.OperatorSet
}

// ContributeRepair returns helper's message to the target. The shares are the helper's own, from
// OpenShares or OpenRepair. The caller authenticates the message.
func ContributeRepair(repair Repair, helper party.Operator, decryptionKey [32]byte, shares []group.Scalar) ([]byte, error) {
	batch := &repair.Batch
	label, err := repair.deriveLabel()
	if err != nil {
		return nil, err
	}
	if !repair.Helpers.Contains(helper) {
		return nil, fmt.Errorf("dkg: operator %d is not in the helper set %05b", helper, repair.Helpers)
	}
	if len(shares) != batch.KeyCount {
		return nil, fmt.Errorf("dkg: got %d shares, expected %d", len(shares), batch.KeyCount)
	}
	key, err := batch.parseDecryptionKey(helper, decryptionKey)
	if err != nil {
		return nil, err
	}
	summands, err := repair.deriveZeroShares(label, helper, key)
	if err != nil {
		return nil, err
	}
	defer clear(summands)
	coefficient := batch.Group.GetLagrangeCoefficient(repair.Helpers, helper, repair.Target)
	for keyIndex := range shares {
		share, err := batch.Group.DecodeScalar(shares[keyIndex])
		if err != nil {
			return nil, fmt.Errorf("dkg: share of key %d: %w", keyIndex, err)
		}
		share = share.Subtract(batch.deriveTweak(repair.Dealings, keyIndex)) // The target adds it again.
		summands[keyIndex] = summands[keyIndex].Add(coefficient.Multiply(share))
	}
	ciphertext, err := batch.encryptWithHPKE(repair.Target, append(label, byte(helper)), summands)
	if err != nil {
		return nil, err
	}
	return append([]byte{contributionVersion}, ciphertext...), nil
}

// OpenRepair returns the target's shares, verified against the commitments. The contributions are
// in ascending order of helper. ErrInvalidShare means that some helper sent a wrong value; the
// zero sharing hides which one, so try another helper set.
func OpenRepair(repair Repair, decryptionKey [32]byte, contributions [party.Threshold][]byte) ([]group.Scalar, error) {
	batch := &repair.Batch
	label, err := repair.deriveLabel()
	if err != nil {
		return nil, err
	}
	key, err := batch.parseDecryptionKey(repair.Target, decryptionKey)
	if err != nil {
		return nil, err
	}
	var summands [party.Threshold][]group.FieldElement
	for helper := range repair.Helpers.All() {
		rank := repair.Helpers.Rank(helper)
		if err = checkEncoding(contributions[rank], contributionVersion, 1+batch.getHPKESize()); err == nil {
			summands[rank], err = batch.decryptWithHPKE(key, append(label, byte(helper)), contributions[rank][1:])
		}
		if err != nil {
			return nil, fmt.Errorf("dkg: repair contribution of operator %d: %w", helper, err)
		}
		defer clear(summands[rank])
	}
	shares, err := batch.sumAndVerifyShares(repair.Dealings, repair.Target, summands[:])
	if err != nil {
		return nil, fmt.Errorf("dkg: repair by helpers %05b: %w", repair.Helpers, err)
	}
	return shares, nil
}

// deriveLabel validates the repair and hashes all of it. Two repairs that reused a zero sharing
// for different summands would reveal the difference of those summands.
func (r *Repair) deriveLabel() ([]byte, error) {
	if err := r.Batch.validateDealings(r.Dealings, r.Target); err != nil {
		return nil, err
	}
	if !r.Helpers.IsQuorum() || r.Helpers.Contains(r.Target) {
		return nil, fmt.Errorf("dkg: helpers %05b is not a set of %d operators without target %d", r.Helpers, party.Threshold, r.Target)
	}
	var dealingHashes [party.OperatorCount * sha256.Size]byte
	for _, d := range r.Dealings {
		hash := sha256.Sum256(d.Data)
		copy(dealingHashes[int(d.Dealer-1)*sha256.Size:], hash[:])
	}
	return r.Batch.deriveLabel("repair", []byte{byte(r.Target), byte(r.Helpers)}, dealingHashes[:]), nil
}

// deriveZeroShares returns helper's share of zero for each key. Each pair of helpers expands its
// Diffie-Hellman secret into pads, which the lower operator adds and the higher one subtracts.
func (r *Repair) deriveZeroShares(label []byte, helper party.Operator, key *ecdh.PrivateKey) ([]group.FieldElement, error) {
	g := r.Batch.Group
	zeroShares := make([]group.FieldElement, r.Batch.KeyCount)
	for keyIndex := range zeroShares {
		zeroShares[keyIndex] = g.Zero()
	}
	for peer := range r.Helpers.Without(helper).All() {
		pads, err := r.derivePads(label, key, peer)
		if err != nil {
			return nil, fmt.Errorf("dkg: derive pads with operator %d: %w", peer, err)
		}
		combine := group.FieldElement.Add
		if helper > peer {
			combine = group.FieldElement.Subtract
		}
		for keyIndex := range zeroShares {
			pad := g.MapToScalar([32]byte(pads[keyIndex*group.ScalarSize:]))
			zeroShares[keyIndex] = combine(zeroShares[keyIndex], pad)
		}
		clear(pads)
	}
	return zeroShares, nil
}

func (r *Repair) derivePads(label []byte, key *ecdh.PrivateKey, peer party.Operator) ([]byte, error) {
	peerKey, err := ecdh.X25519().NewPublicKey(r.Batch.Recipients[peer-1][:])
	if err != nil {
		return nil, err
	}
	secret, err := key.ECDH(peerKey)
	if err != nil {
		return nil, err
	}
	defer clear(secret)
	return hkdf.Key(sha256.New, secret, label, "cuvane/dkg/v1/pads", r.Batch.KeyCount*group.ScalarSize)
}
