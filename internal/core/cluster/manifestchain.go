package cluster

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cuvane/cuvane/api"
)

var (
	// ErrClusterMismatch matches the error for a chain of another cluster.
	ErrClusterMismatch = errors.New("cluster ID mismatch")
	// ErrUnknownEpoch matches the error for an epoch after a chain's newest. A longer chain may have it.
	ErrUnknownEpoch = errors.New("unknown key epoch")
	// ErrManifestConflict matches the error for two certified successors of one manifest.
	ErrManifestConflict = errors.New("manifest conflict")
)

// ManifestChain is a cluster's first manifest with its verified successors. It is immutable, and callers must
// not modify its manifests. It cannot show that its newest manifest has no successor.
type ManifestChain struct {
	// links holds epoch i at index i.
	links []chainLink
}

type chainLink struct {
	manifest *Manifest
	hash     api.Hash
	// certificate is encoded. The first link has none.
	certificate []byte
	// continuing holds the rotated and carried slots.
	continuing OperatorSet
}

// NewManifestChain returns the chain that holds only first.
func NewManifestChain(first *Manifest) (*ManifestChain, error) {
	//guard:reject K1 TestChainVectors
	if first.Epoch != 0 {
		return nil, fmt.Errorf("the manifest is of epoch %d: expected the cluster's first manifest", first.Epoch)
	}
	return &ManifestChain{[]chainLink{{manifest: first, hash: first.ComputeHash()}}}, nil
}

// Extend verifies the encoded certificate of the newest manifest's successor, and returns the longer chain.
func (c *ManifestChain) Extend(encoded []byte) (*ManifestChain, error) {
	certificate, err := ParseCertificate(encoded)
	if err == nil {
		err = c.verifyAuthorization(&certificate.Proposal)
	}
	if err == nil {
		err = certificate.verifyAttestations(c.GetNewest())
	}
	if err != nil {
		return nil, fmt.Errorf("successor of epoch %d: %w", c.GetNewest().Epoch, err)
	}
	successor := certificate.Proposal.Manifest
	link := chainLink{successor, successor.ComputeHash(), slices.Clone(encoded), successor.SelectSlots(SlotRotated, SlotCarried)}
	return &ManifestChain{append(slices.Clip(c.links), link)}, nil
}

// Merge returns other if it extends c, and c if other is a prefix of it. Otherwise the error is ErrManifestConflict,
// whichever is longer: holders of stolen keys can make a chain of any length (K2).
func (c *ManifestChain) Merge(other *ManifestChain) (*ManifestChain, error) {
	for epoch := range min(len(c.links), len(other.links)) {
		//guard:reject K2 TestMergeVectors
		if known, offered := c.links[epoch].hash, other.links[epoch].hash; known != offered {
			return nil, fmt.Errorf("%w: epoch %d has the manifests %s and %s", ErrManifestConflict, epoch, known, offered)
		}
	}
	//guard:reject K2 TestMergeVectors
	if len(other.links) <= len(c.links) {
		return c, nil
	}
	return other, nil
}

// GetClusterID returns the hash of the first manifest.
func (c *ManifestChain) GetClusterID() ID { return ID(c.links[0].hash) }

// GetFirst returns the manifest of epoch 0.
func (c *ManifestChain) GetFirst() *Manifest { return c.links[0].manifest }

// GetNewest returns the manifest of the highest epoch.
func (c *ManifestChain) GetNewest() *Manifest { return c.links[len(c.links)-1].manifest }

// GetNewestHash returns the hash of GetNewest's result, which commits to all earlier manifests.
func (c *ManifestChain) GetNewestHash() api.Hash { return c.links[len(c.links)-1].hash }

// GetManifest returns the manifest that verifies the stored signatures of epoch (K3), or ErrUnknownEpoch.
func (c *ManifestChain) GetManifest(epoch api.KeyEpoch) (*Manifest, error) {
	//guard:reject K3 TestReceiptVectors
	if newest := c.GetNewest().Epoch; epoch > newest {
		return nil, fmt.Errorf("%w %d: the chain of manifests ends at epoch %d", ErrUnknownEpoch, epoch, newest)
	}
	return c.links[epoch].manifest, nil
}

// GetContinuingOperators returns the slots whose operator in the newest epoch joined in epoch or before. What is stored
// about another slot in that epoch, such as an acceptance or a ban, is about a departed operator.
func (c *ManifestChain) GetContinuingOperators(epoch api.KeyEpoch) OperatorSet {
	continuing := AllOperators
	for later := c.GetNewest().Epoch; later > epoch; later-- {
		//guard:effect K3 ledger.TestSwitchNeedsThreeContinuingAttestationsOfTheSelection
		continuing &= c.links[later].continuing
	}
	return continuing
}

// HasDeparted reports whether the operator that held a slot in epoch no longer holds it in the newest one.
func (c *ManifestChain) HasDeparted(operator Operator, epoch api.KeyEpoch) bool {
	return !c.GetContinuingOperators(epoch).Contains(operator)
}

// GetDepartedOperator returns the slot whose holder the newest manifest has removed, or zero.
func (c *ManifestChain) GetDepartedOperator() Operator {
	if epoch := c.GetNewest().Epoch; epoch > 0 {
		for operator := range (AllOperators &^ c.links[epoch].continuing &^ c.links[epoch-1].manifest.SelectSlots(SlotVacant)).All() {
			return operator
		}
	}
	return 0
}

// GetJoiningEpoch returns the epoch in which a slot's holder in epoch took it. c must have epoch.
func (c *ManifestChain) GetJoiningEpoch(operator Operator, epoch api.KeyEpoch) api.KeyEpoch {
	for c.links[epoch].continuing.Contains(operator) {
		epoch--
	}
	return epoch
}

// All yields the manifests from the first to the newest.
func (c *ManifestChain) All() iter.Seq[*Manifest] {
	return func(yield func(*Manifest) bool) {
		for _, link := range c.links {
			if !yield(link.manifest) {
				return
			}
		}
	}
}

// GetCertificate returns the encoded certificate of epoch, which must be 1 to the newest. The caller must not modify it.
func (c *ManifestChain) GetCertificate(epoch api.KeyEpoch) []byte { return c.links[epoch].certificate }

// Truncate returns the part of c up to epoch.
func (c *ManifestChain) Truncate(epoch api.KeyEpoch) *ManifestChain {
	return &ManifestChain{c.links[:min(epoch, c.GetNewest().Epoch)+1]}
}

// ContainsManifest reports whether the manifest of any epoch has the given hash.
func (c *ManifestChain) ContainsManifest(hash api.Hash) bool {
	return slices.ContainsFunc(c.links, func(link chainLink) bool { return link.hash == hash })
}

// ContainsPlatformKey reports whether key is a platform key in any epoch. That gives it no authority today.
func (c *ManifestChain) ContainsPlatformKey(key api.Key) bool {
	return slices.ContainsFunc(c.links, func(link chainLink) bool { return slices.Contains(link.manifest.PlatformKeys, [32]byte(key)) })
}

// EncodedChain is an unverified ManifestChain, with the JSON members that it has in [api.Cluster].
type EncodedChain struct {
	Manifest   []byte   `json:"manifest"`
	Successors [][]byte `json:"successors"`
}

// Encode returns a copy of the chain's encodings.
func (c *ManifestChain) Encode() EncodedChain {
	encoded := EncodedChain{Manifest: c.GetFirst().Encode()}
	for _, link := range c.links[1:] {
		encoded.Successors = append(encoded.Successors, slices.Clone(link.certificate))
	}
	return encoded
}

// Verify returns the chain if it starts with the manifest whose hash is clusterID, and every certificate is valid.
func (e EncodedChain) Verify(clusterID ID) (*ManifestChain, error) {
	first, err := ParseManifest(e.Manifest)
	if err != nil {
		return nil, err
	}
	//guard:reject K1 TestChainVectors
	if actual := ID(first.ComputeHash()); actual != clusterID {
		return nil, fmt.Errorf("%w: the manifest has cluster ID %s, expected %s", ErrClusterMismatch, actual, clusterID)
	}
	chain, err := NewManifestChain(first)
	for i := 0; err == nil && i < len(e.Successors); i++ {
		chain, err = chain.Extend(e.Successors[i])
	}
	return chain, err
}

// VerifyDescription returns the chain in description, whose ClusterID the caller must trust.
func VerifyDescription(description *api.Cluster) (*ManifestChain, error) {
	return EncodedChain{description.Manifest, description.Successors}.Verify(ID(description.ClusterID))
}
