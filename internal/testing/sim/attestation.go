package sim

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// CheckAttestation implements keyepoch.AttestationStore.
func (n *node) CheckAttestation(successor *cluster.Manifest) error {
	if n.attested != nil && n.attested.PredecessorHash == successor.PredecessorHash && n.attested.ComputeHash() != successor.ComputeHash() {
		return fmt.Errorf("node %v has attested manifest %s", n.id, n.attested.ComputeHash())
	}
	return nil
}

// RecordAttestation implements keyepoch.AttestationStore.
func (n *node) RecordAttestation(successor *cluster.Manifest) error {
	err := n.CheckAttestation(successor)
	if err == nil {
		n.attested = successor
	}
	return err
}
