// Package party numbers the parties of the threshold protocols: the operators and their nodes.
package party

import (
	"fmt"
	"iter"
	"math/bits"
)

const (
	// OperatorCount is the number of operators, and of shares of each key.
	OperatorCount = 5
	// Threshold is the number of operators that sign, open or commit.
	Threshold = 3
	// FastThreshold is the number of operators that open a seal without a fork check.
	FastThreshold = 4
)

// Operator is an operator's share index, from 1 to OperatorCount.
type Operator uint8

// IsValid reports whether o is in the range 1 to OperatorCount.
func (o Operator) IsValid() bool { return o >= 1 && o <= OperatorCount }

// OperatorSet is a set of operators. Bit i-1 stands for operator i.
type OperatorSet uint8

// AllOperators is the set of all five operators.
const AllOperators OperatorSet = 1<<OperatorCount - 1

// NewOperatorSet returns the set of the given operators.
func NewOperatorSet(operators ...Operator) OperatorSet {
	var set OperatorSet
	for _, operator := range operators {
		set = set.With(operator)
	}
	return set
}

// With returns the union of s and {operator}.
func (s OperatorSet) With(operator Operator) OperatorSet { return s | 1<<(operator-1) }

// Without returns s with operator removed.
func (s OperatorSet) Without(operator Operator) OperatorSet { return s &^ (1 << (operator - 1)) }

// Contains reports whether operator is a member of s.
func (s OperatorSet) Contains(operator Operator) bool { return s&(1<<(operator-1)) != 0 }

// Len returns the number of members.
func (s OperatorSet) Len() int { return bits.OnesCount8(uint8(s)) }

// IsQuorum reports whether s consists of exactly Threshold valid operators.
func (s OperatorSet) IsQuorum() bool { return s&^AllOperators == 0 && s.Len() == Threshold }

// Rank returns the number of members that are lower than operator.
func (s OperatorSet) Rank(operator Operator) int { return (s & (1<<(operator-1) - 1)).Len() }

// All yields the members in ascending order.
func (s OperatorSet) All() iter.Seq[Operator] {
	return func(yield func(Operator) bool) {
		for operator := Operator(1); operator <= OperatorCount; operator++ {
			if s.Contains(operator) && !yield(operator) {
				return
			}
		}
	}
}

// ListMissingNumbers returns the numbers of the operators that are not in s, or nil if all are.
func (s OperatorSet) ListMissingNumbers() []int {
	if missing := AllOperators &^ s; missing != 0 {
		return missing.ListNumbers()
	}
	return nil
}

// ListNumbers returns the members in ascending order, as the API shows them. The result is never nil.
func (s OperatorSet) ListNumbers() []int {
	numbers := make([]int, 0, s.Len())
	for operator := range s.All() {
		numbers = append(numbers, int(operator))
	}
	return numbers
}

// NodeID identifies one process: the operator in the high byte, and the operator's own number for
// the node, from 1, in the low byte. The zero value means no node.
type NodeID uint16

// NewNodeID returns the ID of the operator's node with the given number.
func NewNodeID(operator Operator, number uint8) NodeID { return NodeID(operator)<<8 | NodeID(number) }

// Operator returns the operator that runs the node.
func (n NodeID) Operator() Operator { return Operator(n >> 8) }

// Number returns the node's number among its operator's nodes.
func (n NodeID) Number() uint8 { return uint8(n) }

// IsValid reports whether the operator is valid and the number is not zero.
func (n NodeID) IsValid() bool { return n.Operator().IsValid() && n.Number() != 0 }

// String formats the ID as "operator.number".
func (n NodeID) String() string { return fmt.Sprintf("%d.%d", n.Operator(), n.Number()) }
