package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
)

// ifma is AVX-512 F, DQ, BW and IFMA. A register holds all eight lanes, and avo allocates the 32 registers.
type ifma struct{}

func (ifma) forAllLanes(body func()) { body() }

func (ifma) addressLanes(array operand.Mem, _ int) operand.Mem { return array }

func (t ifma) emit(opcode string, sources ...operand.Op) vector {
	if last := len(sources) - 1; last > 0 {
		sources[last] = t.preload(sources[last])
	}
	result := build.ZMM()
	emitInstruction("AVX512F", opcode, sources, result)
	return result
}

// emitInstruction emits an instruction that needs the given processor feature.
func emitInstruction(feature, opcode string, sources []operand.Op, destination operand.Op) {
	build.Instruction(&ir.Instruction{
		Opcode: opcode, Operands: append(sources, destination), Inputs: sources, Outputs: []operand.Op{destination}, ISA: []string{feature},
	})
}

func (t ifma) store(source, destination vector) {
	if !operand.IsRegister(destination) {
		source = t.preload(source)
	}
	build.VMOVDQU64(source, destination)
}

func (ifma) storeBytes(source vector, destination operand.Mem) { build.VPMOVQB(source, destination) }

func (ifma) newVariable() vector { return build.ZMM() }

func (t ifma) preload(a vector) vector {
	if operand.IsRegister(a) {
		return a
	}
	return t.clone(a)
}

func (t ifma) spill(a vector) vector {
	slot := frame.allocate(vectorSize)
	t.store(a, slot)
	return slot
}

func (ifma) reload(_, memory vector) vector { return memory }

func (t ifma) clone(a vector) vector { return t.emit("VMOVDQU64", a) }

// newZeroVector declares no inputs, because avo would keep them live from the function's entry.
func newZeroVector() vector {
	result := build.ZMM()
	build.Instruction(&ir.Instruction{Opcode: "VPXORQ", Operands: []operand.Op{result, result, result}, Outputs: []operand.Op{result}})
	return result
}

func (t ifma) multiplyByConstant(a limb, factor uint64) vector {
	return t.emit("VPMULLQ", defineVector(factor), a.vector)
}

func (t ifma) scaleLanes(a vector, f [4]int64) vector {
	return t.emit("VPMULLQ", defineVector(uint64(f[0]), uint64(f[1]), uint64(f[2]), uint64(f[3])), a)
}

func (ifma) multiplyAdd(sum, a limb, factor uint64) limb {
	requireBound(multiplyBounds(a.bound, factor), maxFactorLimb)
	build.VPMADD52LUQ(defineVector(factor), a.applyOffset().vector, sum.vector)
	sum.bound = addBounds(sum.bound, a.bound*factor)
	return sum
}

func (ifma) multiplyAddWide(low, high *limb, a limb, factor uint64) (rest limb) {
	a = a.applyOffset()
	build.VPMADD52LUQ(defineVector(factor), a.vector, low.vector)
	build.VPMADD52HUQ(defineVector(factor), a.vector, high.vector)
	low.bound, high.bound = addBounds(low.bound, maxFactorLimb), addBounds(high.bound, factor)
	return a.shiftRight(factorBits)
}

// halfProduct is the low or the high 52 bits of the product of two limbs.
type halfProduct struct {
	limbProduct
	instruction func(...operand.Op)
	bound       uint64
}

func (ifma) expandProducts(pairs []factorPair, s schedule) *product {
	return &product{emitColumn: func(index int) (sum limb) {
		var halves [maxHalfShift + 1][]halfProduct // Those at index i have weight 2^i.
		for _, p := range listLimbProducts(pairs, index-1) {
			shift := p.shift + getHighShift(factorBits)
			halves[shift] = append(halves[shift], halfProduct{p, build.VPMADD52HUQ, p.computeHighBound(factorBits)})
		}
		for _, p := range listLimbProducts(pairs, index) {
			halves[p.shift] = append(halves[p.shift], halfProduct{p, build.VPMADD52LUQ, maxFactorLimb})
		}
		for shift := len(halves) - 1; shift >= 0; shift-- {
			if sum = sum.scale(2); s == forLatency {
				sum = accumulateHalves(limb{}, halves[shift]).add(sum)
			} else {
				sum = accumulateHalves(sum, halves[shift])
			}
		}
		return sum
	}}
}

func (ifma) prepareProducts(s schedule, sums [][]factorPair) func(index int) element {
	return func(index int) element { return s.sumProducts(sums[index]...) }
}

// accumulateHalves adds halves to sum, which it overwrites.
func accumulateHalves(sum limb, halves []halfProduct) limb {
	for _, half := range halves {
		if sum.vector == nil {
			sum.vector = newZeroVector()
		}
		half.instruction(half.left.vector, half.right.vector, sum.vector)
		sum.bound = addBounds(sum.bound, half.bound)
	}
	return sum
}

func (ifma) addBroadcast(a vector, address operand.Mem) vector {
	result := build.ZMM()
	build.VPADDQ_BCST(address, a, result)
	return result
}

func (t ifma) rotateRight(a vector, count uint8) vector {
	return t.emit("VPRORQ", operand.U8(count), a)
}

func (ifma) computeParity(a, b, c vector) vector { return emitTernary(0x96, a, b, c) }

func (ifma) computeMajority(a, b, c vector) vector { return emitTernary(0xe8, a, b, c) }

func (ifma) chooseBits(condition, ifSet, ifClear vector) vector {
	return emitTernary(0xca, condition, ifSet, ifClear)
}

// emitTernary overwrites a with a bitwise function of a, b and c.
func emitTernary(truthTable uint8, a, b, c vector) vector {
	build.VPTERNLOGQ(operand.U8(truthTable), c, b, a)
	return a
}
