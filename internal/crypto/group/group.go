// Package group gives the prime-order groups of Ed25519 and secp256k1 one API, so that key
// generation and masking are written once for both.
//
// Other packages exchange scalars as [Scalar] encodings. [FieldElement] and [Point] are the
// decoded forms: values that carry their group and need no heap allocation. Combining values of
// different groups is a programming error. All operations run in constant time unless their names
// start with VarTime.
package group

import (
	"fmt"
	"log/slog"
)

// ID identifies a group. The values are part of stored formats.
type ID uint8

// The supported groups.
const (
	Ed25519   ID = 1
	Secp256k1 ID = 2
)

// Validate returns an error if g is not a supported group. Methods of ID that return no error
// require a supported group.
func (g ID) Validate() error {
	if g != Ed25519 && g != Secp256k1 {
		return fmt.Errorf("group ID %d is not supported", uint8(g))
	}
	return nil
}

// String returns the name of the group.
func (g ID) String() string {
	switch g {
	case Ed25519:
		return "ed25519"
	case Secp256k1:
		return "secp256k1"
	default:
		return fmt.Sprintf("group(%d)", uint8(g))
	}
}

// ScalarSize is the length of a Scalar in bytes.
const ScalarSize = 32

// Scalar is the canonical encoding of an integer modulo the group order: little-endian for Ed25519
// and big-endian for secp256k1. Most scalars are secret, so a Scalar prints as a placeholder.
type Scalar [ScalarSize]byte

const redacted = "[redacted]"

// Format implements fmt.Formatter and prints a placeholder for every verb.
func (Scalar) Format(state fmt.State, _ rune) { fmt.Fprint(state, redacted) }

// LogValue implements slog.LogValuer and returns a placeholder.
func (Scalar) LogValue() slog.Value { return slog.StringValue(redacted) }

// Add returns a + b, or an error if an operand is not canonical.
func (g ID) Add(a, b Scalar) (Scalar, error) { return g.applyOperation(FieldElement.Add, a, b) }

// Subtract returns a − b, or an error if an operand is not canonical.
func (g ID) Subtract(a, b Scalar) (Scalar, error) {
	return g.applyOperation(FieldElement.Subtract, a, b)
}

// Multiply returns a · b, or an error if an operand is not canonical.
func (g ID) Multiply(a, b Scalar) (Scalar, error) {
	return g.applyOperation(FieldElement.Multiply, a, b)
}

func (g ID) applyOperation(operation func(x, y FieldElement) FieldElement, a, b Scalar) (Scalar, error) {
	x, err := g.DecodeScalar(a)
	if err != nil {
		return Scalar{}, fmt.Errorf("first operand: %w", err)
	}
	y, err := g.DecodeScalar(b)
	if err != nil {
		return Scalar{}, fmt.Errorf("second operand: %w", err)
	}
	return operation(x, y).Encode(), nil
}
