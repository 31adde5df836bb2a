package main

import (
	"fmt"
	"math/bits"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
	// maxFactorLimb is the largest limb that an IFMA instruction reads in full. It is also the
	// bound of every element in memory between kernels, and the library's.
	maxFactorLimb = 1<<52 - 1
)

// element is eight integers modulo p = 2^255 − 19 in radix 2^51, one in each lane. Its limbs are
// registers or memory. Every operation derives the bound of its result, and generation fails if a
// limb could overflow, so the emitted code is free of overflow for all inputs.
type element struct {
	limbs [limbCount]operand.Op
	bound uint64 // no limb is greater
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

func (a element) requireBound(limit uint64) {
	if a.bound > limit {
		panic(fmt.Sprintf("limb bound %#x exceeds %#x", a.bound, limit))
	}
}

// newElement calls emitLimb for each limb index in ascending order.
func newElement(bound uint64, emitLimb func(i int) operand.Op) element {
	result := element{bound: bound}
	for i := range result.limbs {
		result.limbs[i] = emitLimb(i)
	}
	return result
}

// addressElement returns the element with the given index in the array at base. It emits nothing.
func addressElement(base operand.Mem, index int) element {
	return newElement(maxFactorLimb, func(i int) operand.Op { return base.Offset(index*elementSize + i*vectorSize) })
}

func (a element) load() element {
	return newElement(a.bound, func(i int) operand.Op { return toRegister(a.limbs[i]) })
}

// assign copies source to the registers or memory of a, and checks that it is within a's bound.
func (a element) assign(source element) {
	source.requireBound(a.bound)
	for i, limb := range source.limbs {
		build.VMOVDQU64(toRegister(limb), a.limbs[i])
	}
}

// spillArea is aligned stack memory for elements that do not fit in registers.
type spillArea struct {
	base           operand.Mem
	used, capacity int
}

func newSpillArea(capacity int) *spillArea {
	base := build.GP64()
	build.LEAQ(build.AllocLocal(capacity*elementSize+vectorSize).Offset(vectorSize-1), base)
	build.ANDQ(operand.I8(-vectorSize), base)
	return &spillArea{base: operand.Mem{Base: base}, capacity: capacity}
}

func (s *spillArea) spill(a element) element {
	if s.used == s.capacity {
		panic(fmt.Sprintf("spill area of %d elements is full", s.capacity))
	}
	slot := addressElement(s.base, s.used)
	s.used++
	slot.bound = a.bound
	slot.assign(a)
	return slot
}

func add(a, b element) element {
	return newElement(addBounds(a.bound, b.bound), func(i int) operand.Op { return sumVectors(a.limbs[i], b.limbs[i]) })
}

// computeBias returns the limbs of the least multiple of p that has no limb below minimum. Adding
// it keeps the limbs of a difference non-negative. The last limb is the greatest.
func computeBias(minimum uint64) [limbCount]uint64 {
	const lowLimb = limbMask - 18
	factor := addBounds(minimum, lowLimb-1) / lowLimb
	highLimb := multiplyBounds(factor, limbMask)
	return [limbCount]uint64{factor * lowLimb, highLimb, highLimb, highLimb, highLimb}
}

func negate(a element) element {
	bias := computeBias(a.bound)
	return newElement(bias[limbCount-1], func(i int) operand.Op {
		return emitBinary(build.VPSUBQ, a.limbs[i], defineVector(bias[i]))
	})
}

func subtract(a, b element) element {
	bias := computeBias(b.bound)
	return newElement(addBounds(a.bound, bias[limbCount-1]), func(i int) operand.Op {
		return emitBinary(build.VPSUBQ, b.limbs[i], sumVectors(a.limbs[i], defineVector(bias[i])))
	})
}

// blend takes the lanes that are set in mask from ifSet, and the others from ifClear.
func blend(mask operand.Op, ifSet, ifClear element) element {
	return newElement(max(ifSet.bound, ifClear.bound), func(i int) operand.Op {
		result := copyVector(ifClear.limbs[i])
		build.VMOVDQU64(ifSet.limbs[i], mask, result)
		return result
	})
}

func extractCarry(limb operand.Op) operand.Op {
	return emitBinary(build.VPSRLQ, operand.U8(limbBits), limb)
}

func maskLimb(limb operand.Op) operand.Op {
	return emitBinary(build.VPANDQ, defineVector(limbMask), limb)
}

// maxCarriedLimb bounds the limbs of a result of carry.
const maxCarriedLimb = limbMask + 19<<(64-limbBits)

// carry moves the excess of all limbs up by one limb at once, which makes a a valid factor.
func carry(a element) element {
	a = a.load()
	return newElement(maxCarriedLimb, func(i int) operand.Op {
		excess, limb := extractCarry(a.limbs[(i+limbCount-1)%limbCount]), maskLimb(a.limbs[i])
		if i > 0 {
			return sumVectors(limb, excess)
		}
		build.VPMADD52LUQ(defineVector(19), excess, limb)
		return limb
	})
}

// reduce returns the canonical representative of a.
func reduce(a element) element {
	a = carry(a)
	// a is below 2p, and a ≥ p exactly if a + 19 carries out of bit 255.
	var quotient operand.Op = defineVector(19)
	for _, limb := range a.limbs {
		quotient = extractCarry(sumVectors(limb, quotient))
	}
	build.VPMADD52LUQ(defineVector(19), quotient, a.limbs[0])
	return newElement(limbMask, func(i int) operand.Op {
		if i > 0 {
			a.limbs[i] = sumVectors(a.limbs[i], extractCarry(a.limbs[i-1]))
		}
		return maskLimb(a.limbs[i])
	})
}
