package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
)

const (
	// factorBits is the number of bits of each factor that an IFMA instruction reads, and the length
	// of the fraction of a float64.
	factorBits = 52
	// maxFactorLimb is also the bound of every element in memory between kernels, and the bound of
	// filippo.io/edwards25519.
	maxFactorLimb = 1<<factorBits - 1
)

// primeField holds the operations that depend on the prime p.
type primeField interface {
	// getLimbBits returns the logarithm of the radix.
	getLimbBits() int
	// getFoldFactor returns the weight of a sixth limb, modulo p.
	getFoldFactor() uint64
	// fold sums the columns of a product and folds the upper five into the lower five.
	fold(p *product) element
	// carry makes a a valid factor.
	carry(a element) element
	// getCarriedBound returns the bound of the limbs of a result of carry.
	getCarriedBound() uint64
	// reduce returns the canonical representative of a.
	reduce(a element) element
}

// activeField is the field of the file that this run generates.
var activeField primeField

func getLimbMask() uint64 { return 1<<activeField.getLimbBits() - 1 }

func carry(a element) element { return activeField.carry(a) }

// element is an integer modulo the prime of activeField in each lane.
type element [limbCount]limb

// newElement calls emitLimb for each limb index in ascending order.
func newElement(emitLimb func(i int) limb) (result element) {
	for i := range result {
		result[i] = emitLimb(i)
	}
	return result
}

// newBoundedElement is like newElement, for vectors that the caller knows to be at most bound.
func newBoundedElement(bound uint64, emitVector func(i int) vector) element {
	return newElement(func(i int) limb { return limb{vector: emitVector(i), bound: bound} })
}

// newElementVariable returns an element that keeps its value between the iterations of a loop.
func newElementVariable(bound uint64) element {
	return newBoundedElement(bound, func(int) vector { return target.newVariable() })
}

// addressElement returns the element with the given index in the array at base. It emits nothing.
func addressElement(base operand.Mem, index int) element {
	return newBoundedElement(maxFactorLimb, func(i int) vector { return addressVector(base, index*limbCount+i) })
}

func (a element) getBound() (bound uint64) {
	for i := range a {
		bound = max(bound, a[i].bound)
	}
	return bound
}

// moveVectors applies a function that only copies or permutes lanes.
func (a element) moveVectors(move func(vector) vector) element {
	return newElement(func(i int) limb { return limb{move(a[i].vector), a[i].offset, a[i].bound} })
}

func (a element) applyOffsets() element {
	return newElement(func(i int) limb { return a[i].applyOffset() })
}

// assign copies source to the variables or memory of a, and checks that it is within a's bounds.
func (a element) assign(source element) {
	for i := range source {
		requireBound(source[i].bound, a[i].bound)
		target.store(source[i].applyOffset().vector, a[i].vector)
	}
}

// assignAll computes all sources before it assigns any, because no read is moved before a write.
func assignAll(destinations []element, compute func(index int) element) {
	sources := make([]element, len(destinations))
	for index := range sources {
		sources[index] = compute(index)
	}
	for index, destination := range destinations {
		destination.assign(sources[index])
	}
}

func add(a, b element) element {
	return newElement(func(i int) limb { return a[i].add(b[i]) })
}

// computeBias returns the limbs of a multiple of p that has no limb below minimum. Adding
// it keeps the limbs of a difference non-negative. The last limb is the greatest.
func computeBias(minimum uint64) [limbCount]uint64 {
	lowLimb := getLimbMask() + 1 - activeField.getFoldFactor()
	factor := addBounds(minimum, lowLimb-1) / lowLimb
	highLimb := multiplyBounds(factor, getLimbMask())
	return [limbCount]uint64{factor * lowLimb, highLimb, highLimb, highLimb, highLimb}
}

func subtract(a, b element) element {
	bias := computeBias(b.getBound())
	return newElement(func(i int) limb { return a[i].subtract(b[i], bias[i]) })
}

func negate(a element) element { return subtract(element{}, a) }

// subtractConstant emits nothing, because it changes only the offsets.
func subtractConstant(a element, value *big.Int) element {
	limbBits := uint(activeField.getLimbBits())
	modulus := new(big.Int).Lsh(big.NewInt(1), limbCount*limbBits)
	modulus.Sub(modulus, new(big.Int).SetUint64(activeField.getFoldFactor())) // a multiple of p
	negation, mask := new(big.Int).Mod(new(big.Int).Neg(value), modulus), new(big.Int).SetUint64(getLimbMask())
	return newElement(func(i int) limb {
		shifted := new(big.Int).Rsh(negation, uint(i)*limbBits)
		return a[i].addConstant(shifted.And(shifted, mask).Uint64())
	})
}

// scale multiplies a by a small constant without carrying.
func scale(a element, factor uint64) element {
	return newElement(func(i int) limb { return a[i].scale(factor) })
}

// blend takes the lanes that are set in mask from ifSet, and the others from ifClear.
func blend(mask laneMask, ifSet, ifClear element) element {
	return newElement(func(i int) limb {
		merged := target.merge(mask, ifSet[i].applyOffset().vector, ifClear[i].applyOffset().vector)
		return limb{vector: merged, bound: max(ifSet[i].bound, ifClear[i].bound)}
	})
}
