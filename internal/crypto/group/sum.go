package group

import (
	"encoding/binary"
	"math/bits"
)

// limbs is an integer below 2^256, least significant word first.
type limbs [4]uint64

var (
	edwardsOrder = limbs{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}
	koblitzOrder = limbs{0xbfd25e8cd0364141, 0xbaaedce6af48a03b, 1<<64 - 2, 1<<64 - 1}
)

func (g ID) loadLimbs(scalar *Scalar) (x limbs) {
	for i := range x {
		if g == Ed25519 {
			x[i] = binary.LittleEndian.Uint64(scalar[8*i:])
		} else {
			x[i] = binary.BigEndian.Uint64(scalar[24-8*i:])
		}
	}
	return x
}

func (g ID) storeLimbs(x limbs) (scalar Scalar) {
	for i := range x {
		if g == Ed25519 {
			binary.LittleEndian.PutUint64(scalar[8*i:], x[i])
		} else {
			binary.BigEndian.PutUint64(scalar[24-8*i:], x[i])
		}
	}
	return scalar
}

func (x *limbs) subtract(y *limbs) (difference limbs, borrow uint64) {
	for i := range x {
		difference[i], borrow = bits.Sub64(x[i], y[i], borrow)
	}
	return difference, borrow
}

// VarTimeSum returns the sum of public terms, or ErrNonCanonicalScalar. Unlike Add, it converts none of them to a
// FieldElement.
func (g ID) VarTimeSum(terms ...Scalar) (Scalar, error) {
	order := &koblitzOrder
	if g == Ed25519 {
		order = &edwardsOrder
	}
	var sum limbs
	for i := range terms {
		term, carry := g.loadLimbs(&terms[i]), uint64(0)
		if _, borrow := term.subtract(order); borrow == 0 {
			return Scalar{}, ErrNonCanonicalScalar
		}
		for j := range sum {
			sum[j], carry = bits.Add64(sum[j], term[j], carry)
		}
		if reduced, borrow := sum.subtract(order); borrow == carry {
			sum = reduced
		}
	}
	return g.storeLimbs(sum), nil
}
