package cluster

import (
	"crypto/ed25519"
	"fmt"
)

// readinessStatement is signed in the successor's epoch, which binds it to that manifest.
const readinessStatement = "cuvane-epoch-readiness-v1\n"

// Candidate is a proposal with the statements of continuing operators that they run every shard with their keys of its manifest. Shard 0
// selects it only with three: a certificate disconnects the nodes that lack those keys, and a selection cannot be undone.
type Candidate struct {
	Proposal       Proposal
	ReadyOperators OperatorSet
	// Signatures holds, at index i-1, the result of SignReadiness by each operator i in ReadyOperators.
	Signatures [OperatorCount][64]byte
}

// SignReadiness takes an identity key of successor.
func SignReadiness(successor *Manifest, identity ed25519.PrivateKey) []byte {
	return new(successor.SignStatement(identity, []byte(readinessStatement)))[:]
}

// AddReadiness ignores a signature that is not a continuing operator's result of SignReadiness.
func (c *Candidate) AddReadiness(operator Operator, signature []byte) {
	if len(signature) == ed25519.SignatureSize && c.isReadiness(operator, [64]byte(signature)) {
		c.ReadyOperators, c.Signatures[operator-1] = c.ReadyOperators.With(operator), [64]byte(signature)
	}
}

func (c *Candidate) isReadiness(operator Operator, signature [64]byte) bool {
	successor := c.Proposal.Manifest
	//guard:require K2 ledger.TestSelectionNeedsThreeReadyContinuingOperators
	return successor.VerifyStatement(operator, []byte(readinessStatement), signature) && successor.SelectSlots(SlotRotated, SlotCarried).Contains(operator)
}

// VerifyReadiness returns an error unless c has Threshold signatures, and no invalid one.
func (c *Candidate) VerifyReadiness() error {
	for operator := range c.ReadyOperators.All() {
		if !c.isReadiness(operator, c.Signatures[operator-1]) {
			return fmt.Errorf("the readiness of operator %d is not signed by a continuing operator's key of epoch %d", operator, c.Proposal.Manifest.Epoch)
		}
	}
	//guard:reject K2 ledger.TestSelectionNeedsThreeReadyContinuingOperators
	if c.ReadyOperators.Len() < Threshold {
		return fmt.Errorf("operators %v are ready in every shard for key epoch %d: expected %d that continue",
			c.ReadyOperators.ListNumbers(), c.Proposal.Manifest.Epoch, Threshold)
	}
	return nil
}
