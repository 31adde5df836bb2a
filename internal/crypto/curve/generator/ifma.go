package main

import (
	"slices"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// ifma is AVX-512 F, DQ, BW and IFMA. Each of its 32 registers holds all eight lanes.
type ifma struct{ emitter }

func newIFMA() *ifma {
	return &ifma{emitter{
		registers: listRegisters(reg.S512, 32), feature: "AVX512F", windowSize: 128,
	}}
}

func (t *ifma) forAllLanes(body func()) { t.emitBlock(body) }

func (*ifma) addressLanes(array operand.Mem, _ int) operand.Mem { return array }

func (t *ifma) storeBytes(source vector, destination operand.Mem) {
	t.emitWrite("VPMOVQB", destination, source)
}

// newVariable takes a register away from the allocator.
func (t *ifma) newVariable() vector {
	variable := t.registers[0]
	t.registers = t.registers[1:]
	return variable
}

func (t *ifma) multiplyByConstant(a limb, factor uint64) vector {
	return t.emit("VPMULLQ", defineVector(factor), a.vector)
}

func (t *ifma) scaleLanes(a vector, f [4]int64) vector {
	return t.emit("VPMULLQ", defineVector(uint64(f[0]), uint64(f[1]), uint64(f[2]), uint64(f[3])), a)
}

// halfProduct is the low or the high 52 bits of the product of the low 52 bits of two vectors.
type halfProduct struct {
	opcode      string
	left, right vector
	bound       uint64
}

const (
	lowHalf  = "VPMADD52LUQ"
	highHalf = "VPMADD52HUQ"
)

func (t *ifma) accumulate(sum limb, halves ...halfProduct) limb {
	for _, half := range halves {
		if sum.vector == nil {
			sum.vector = defineVector(0)
		}
		sum.vector, sum.bound = t.emit(half.opcode, half.left, half.right, sum.vector), addBounds(sum.bound, half.bound)
	}
	return sum
}

func (t *ifma) multiplyAdd(sum, a limb, factor uint64) limb {
	requireBound(multiplyBounds(a.bound, factor), maxFactorLimb)
	return t.accumulate(sum, halfProduct{lowHalf, defineVector(factor), a.applyOffset().vector, a.bound * factor})
}

func (t *ifma) multiplyAddWide(low, high *limb, a limb, factor uint64) (rest limb) {
	a = a.applyOffset()
	*low = t.accumulate(*low, halfProduct{lowHalf, defineVector(factor), a.vector, maxFactorLimb})
	*high = t.accumulate(*high, halfProduct{highHalf, defineVector(factor), a.vector, factor})
	return a.shiftRight(factorBits)
}

func (t *ifma) expandProducts(pairs []factorPair, s schedule) *product {
	return &product{emitColumn: func(index int) (sum limb) {
		var halves [maxHalfShift + 1][]halfProduct // Those at index i have weight 2^i.
		for _, p := range listLimbProducts(pairs, index-1) {
			shift := p.shift + getHighShift(factorBits)
			halves[shift] = append(halves[shift], halfProduct{highHalf, p.left.vector, p.right.vector, p.computeHighBound(factorBits)})
		}
		for _, p := range listLimbProducts(pairs, index) {
			halves[p.shift] = append(halves[p.shift], halfProduct{lowHalf, p.left.vector, p.right.vector, maxFactorLimb})
		}
		for _, equalHalves := range slices.Backward(halves[:]) {
			if sum = sum.scale(2); s == forLatency {
				sum = t.accumulate(limb{}, equalHalves...).add(sum)
			} else {
				sum = t.accumulate(sum, equalHalves...)
			}
		}
		return sum
	}}
}

func (*ifma) prepareProducts(s schedule, sums [][]factorPair) func(index int) element {
	return func(index int) element { return s.sumProducts(sums[index]...) }
}

func (t *ifma) rotateRight(a vector, count uint8) vector {
	return t.emit("VPRORQ", operand.U8(count), a)
}

// The constant of VPTERNLOGQ is a truth table.

func (t *ifma) computeParity(a, b, c vector) vector {
	return t.emit("VPTERNLOGQ", operand.U8(0x96), c, b, a)
}

func (t *ifma) computeMajority(a, b, c vector) vector {
	return t.emit("VPTERNLOGQ", operand.U8(0xe8), c, b, a)
}

func (t *ifma) chooseBits(condition, ifSet, ifClear vector) vector {
	return t.emit("VPTERNLOGQ", operand.U8(0xca), ifClear, ifSet, condition)
}
