package cluster

import (
	"slices"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// A cluster's members are the parties of its threshold protocols. Code above internal/crypto uses these aliases.
const (
	OperatorCount = party.OperatorCount
	Threshold     = party.Threshold
	FastThreshold = party.FastThreshold
	AllOperators  = party.AllOperators
)

type (
	// Operator is an operator's share index, from 1 to OperatorCount.
	Operator = party.Operator
	// OperatorSet is a set of operators.
	OperatorSet = party.OperatorSet
	// NodeID identifies one process of an operator.
	NodeID = party.NodeID
)

// NewOperatorSet returns the set of the given operators.
func NewOperatorSet(operators ...Operator) OperatorSet { return party.NewOperatorSet(operators...) }

// SelectOperators inverts ListNumbers. It ignores the numbers of no operator.
func SelectOperators(numbers []int) (selected OperatorSet) {
	for operator := range AllOperators.All() {
		if slices.Contains(numbers, int(operator)) {
			selected = selected.With(operator)
		}
	}
	return selected
}

// NewNodeID returns the ID of the operator's node with the given number.
func NewNodeID(operator Operator, number uint8) NodeID { return party.NewNodeID(operator, number) }

// Shard is the index of a shard, from 0 to the manifest's shard count minus 1.
type Shard uint16

// ID is the SHA-256 hash of the canonical encoding of the cluster's first manifest.
type ID [32]byte
