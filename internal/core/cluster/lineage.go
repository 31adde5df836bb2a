package cluster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// SlotState says how the keys of one share index relate to those in the preceding manifest.
type SlotState string

const (
	// SlotRotated has the same operator with new keys.
	SlotRotated SlotState = "rotated"
	// SlotCarried has the same operator with the same keys.
	SlotCarried SlotState = "carried"
	// SlotReplaced has new keys that the previous ones did not sign: a newcomer's, or those after a lost key file.
	SlotReplaced SlotState = "replaced"
	// SlotVacant has the keys of DeriveVacantKeys.
	SlotVacant SlotState = "vacant"
)

// Lineage links a manifest to its predecessor.
type Lineage struct {
	// FirstHash is the cluster ID. Read it with [Manifest.ComputeClusterID], which also serves the first manifest.
	FirstHash       ID
	Epoch           api.KeyEpoch
	PredecessorHash api.Hash
	// AbandonsUnconfirmed lets the epoch retire without the wallets that never had five holders, and that prove to have under three.
	AbandonsUnconfirmed bool
	// Slots holds the state of operator i at index i-1.
	Slots [OperatorCount]SlotState
}

// SelectSlots returns the operators whose slots are in one of states.
func (l *Lineage) SelectSlots(states ...SlotState) (operators OperatorSet) {
	for i, state := range l.Slots {
		if slices.Contains(states, state) {
			operators = operators.With(Operator(i + 1))
		}
	}
	return operators
}

// RemovesOperatorOf reports whether m replaces an operator of its predecessor, or vacates its slot.
func (m *Manifest) RemovesOperatorOf(predecessor *Manifest) bool {
	return m.SelectDepartingOperators(predecessor) != 0
}

// SelectDepartingOperators returns the operators of predecessor whose slots m replaces or vacates.
func (m *Manifest) SelectDepartingOperators(predecessor *Manifest) OperatorSet {
	return m.SelectSlots(SlotReplaced, SlotVacant) &^ predecessor.SelectSlots(SlotVacant)
}

// DeriveVacantKeys returns public keys that are hashes, so that nobody has their private keys.
func DeriveVacantKeys(clusterID ID, operator Operator) OperatorKeys {
	key := sha256.Sum256(slices.Concat([]byte("cuvane-vacant-v1\n"), clusterID[:], []byte{byte(operator)}))
	for zip215.CheckPublicKey(key) != nil {
		key = sha256.Sum256(key[:])
	}
	return OperatorKeys{Name: "vacant", IdentityKey: key, EncryptionKey: sha256.Sum256(key[:])}
}

// DraftSuccessor returns the manifest of the next epoch with every operator carried. It is valid once the
// caller has rotated Threshold slots.
func (m *Manifest) DraftSuccessor() *Manifest {
	successor := *m
	successor.Version, successor.PlatformKeys = SuccessorVersion, slices.Clone(m.PlatformKeys)
	successor.Lineage = Lineage{FirstHash: m.ComputeClusterID(), Epoch: m.Epoch + 1, PredecessorHash: m.ComputeHash()}
	for i, state := range m.Slots {
		if successor.Slots[i] = SlotCarried; state == SlotVacant {
			successor.Slots[i] = SlotVacant
		}
	}
	return &successor
}

// validateLineage checks what needs no other manifest.
func (m *Manifest) validateLineage() error {
	switch {
	case m.Version == ManifestVersion && m.Lineage == Lineage{}:
		return nil
	case m.Version == ManifestVersion:
		return errors.New("version = 1: expected no cluster_id, epoch, predecessor, abandons_unconfirmed or state")
	case m.Version != SuccessorVersion:
		return fmt.Errorf("version = %d: expected %d or %d", m.Version, ManifestVersion, SuccessorVersion)
	case m.Epoch == 0 || m.FirstHash == ID{} || m.PredecessorHash == api.Hash{}:
		return errors.New("version = 2: expected a cluster_id, a predecessor and an epoch above 0")
	}
	for operator := range (AllOperators &^ m.SelectSlots(SlotRotated, SlotCarried, SlotReplaced)).All() {
		if state := m.Slots[operator-1]; state != SlotVacant {
			return fmt.Errorf("operator %d has state %.40q: expected rotated, carried, replaced or vacant", operator, state)
		}
		//guard:reject K2 TestChainVectors
		if m.Operators[operator-1] != DeriveVacantKeys(m.FirstHash, operator) {
			return fmt.Errorf("operator %d is vacant, but its name or keys are not those of a vacant slot", operator)
		}
	}
	return nil
}

// CheckSuccessor returns an error unless successor is valid and may follow the newest manifest.
func (c *ManifestChain) CheckSuccessor(successor *Manifest) error {
	if err := successor.Validate(); err != nil {
		return err
	}
	current := c.GetNewest()
	switch {
	//guard:reject K1 TestChainVectors
	case successor.ComputeClusterID() != c.GetClusterID():
		return fmt.Errorf("cluster_id = %s: expected %s", successor.ComputeClusterID(), c.GetClusterID())
	//guard:reject K2 TestChainVectors
	case successor.Epoch != current.Epoch+1:
		return fmt.Errorf("epoch = %d: expected %d", successor.Epoch, current.Epoch+1)
	//guard:reject K2 TestChainVectors
	case successor.PredecessorHash != c.GetNewestHash():
		return fmt.Errorf("predecessor = %s: expected %s", successor.PredecessorHash, c.GetNewestHash())
	//guard:reject K1 TestChainVectors
	case successor.ShardCount != current.ShardCount || successor.Base != current.Base || successor.Solana != current.Solana:
		return errors.New("shard_count, base and solana_network must equal those of the first manifest")
	}
	for operator := range AllOperators.All() {
		if err := c.checkSlot(successor, operator); err != nil {
			return fmt.Errorf("operator %d is %s, but %w", operator, successor.Slots[operator-1], err)
		}
	}
	if rotated := successor.SelectSlots(SlotRotated); rotated.Len() < Threshold {
		return fmt.Errorf("%d slots are rotated: expected at least %d", rotated.Len(), Threshold)
	}
	replaced := successor.SelectSlots(SlotReplaced) | successor.SelectSlots(SlotVacant)&^current.SelectSlots(SlotVacant)
	//guard:reject K2 TestChainVectors
	if replaced.Len() > 1 {
		return fmt.Errorf("%d slots are replaced or vacated: expected at most 1", replaced.Len())
	}
	return nil
}

func (c *ManifestChain) checkSlot(successor *Manifest, operator Operator) error {
	current, keys, state := c.GetNewest(), successor.Operators[operator-1], successor.Slots[operator-1]
	switch {
	case state == SlotVacant:
		return nil
	//guard:reject K2 TestChainVectors
	case state != SlotReplaced && current.Slots[operator-1] == SlotVacant:
		return errors.New("its slot was vacant")
	//guard:reject K2 TestChainVectors
	case state == SlotCarried && keys != current.Operators[operator-1]:
		return errors.New("its name or keys have changed")
	case state == SlotCarried:
		return nil
	}
	for _, link := range c.links {
		for _, used := range &link.manifest.Operators {
			//guard:reject K3 TestChainVectors
			if keys.IdentityKey == used.IdentityKey || keys.EncryptionKey == used.EncryptionKey {
				return fmt.Errorf("it reuses a key of epoch %d", link.manifest.Epoch)
			}
		}
	}
	return nil
}
