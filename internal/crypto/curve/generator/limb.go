package main

import (
	"fmt"
	"math/bits"
)

// limb is an integer from 0 to bound in each lane. Every operation derives the bound of its result,
// and generation fails if one could overflow, so the emitted code is free of overflow for all inputs.
// The zero value is the constant 0.
type limb struct {
	vector vector
	// offset must still be added to vector, modulo 2^64. A sum of limbs adds all its constants at once.
	offset uint64
	bound  uint64
}

func addBounds(a, b uint64) uint64 {
	sum, overflow := bits.Add64(a, b, 0)
	if overflow != 0 {
		panic(fmt.Sprintf("limb bound %#x + %#x overflows", a, b))
	}
	return sum
}

func multiplyBounds(a, b uint64) uint64 {
	overflow, product := bits.Mul64(a, b)
	if overflow != 0 {
		panic(fmt.Sprintf("limb bound %#x * %#x overflows", a, b))
	}
	return product
}

func requireBound(bound, limit uint64) {
	if bound > limit {
		panic(fmt.Sprintf("limb bound %#x exceeds %#x", bound, limit))
	}
}

// applyOffset returns a with an offset of 0.
func (a limb) applyOffset() limb {
	if a.offset == 0 {
		return a
	}
	return limb{vector: sumVectors(a.vector, defineVector(a.offset)), bound: a.bound}
}

func (a limb) addConstant(value uint64) limb {
	return limb{a.vector, a.offset + value, addBounds(a.bound, value)}
}

func (a limb) add(b limb) limb {
	switch {
	case a == limb{}:
		return b
	case b == limb{}:
		return a
	}
	return limb{sumVectors(a.vector, b.vector), a.offset + b.offset, addBounds(a.bound, b.bound)}
}

// subtract returns a + bias − b.
func (a limb) subtract(b limb, bias uint64) limb {
	requireBound(b.bound, bias)
	if a == (limb{}) {
		return limb{vector: target.emit("VPSUBQ", b.vector, defineVector(bias-b.offset)), bound: bias}
	}
	return limb{target.emit("VPSUBQ", b.vector, a.vector), a.offset - b.offset, a.bound}.addConstant(bias)
}

func (a limb) scale(factor uint64) limb {
	result := limb{offset: a.offset * factor, bound: multiplyBounds(a.bound, factor)}
	switch {
	case a == limb{}:
	case bits.OnesCount64(factor) == 1:
		result.vector = shiftVectorLeft(a.vector, uint8(bits.TrailingZeros64(factor)))
	case factor == 3:
		result.vector = sumVectors(a.vector, a.vector, a.vector)
	default:
		result.vector = target.multiplyByConstant(a, factor)
	}
	return result
}

func (a limb) shiftRight(count int) limb {
	if a.bound>>count == 0 {
		return limb{}
	}
	return limb{vector: shiftVectorRight(a.applyOffset().vector, uint8(count)), bound: a.bound >> count}
}

// truncate returns the lowest bitCount bits of a.
func (a limb) truncate(bitCount int) limb {
	mask := uint64(1)<<bitCount - 1
	return limb{vector: target.emit("VPANDQ", defineVector(mask), a.applyOffset().vector), bound: min(a.bound, mask)}
}
