package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	avx2LaneCount    = 4
	avx2RegisterSize = 8 * avx2LaneCount
)

// avx2 is AVX2 with FMA. A register holds four lanes, so each body runs twice. Its 16 registers do not
// hold the operands of one multiplication, and avo cannot spill. So a body is first recorded as a
// basicBlock, in which no value is ever overwritten, and then gets its registers from allocateRegisters.
type avx2 struct {
	*basicBlock
	firstLane reg.Register // 0 or 4
	// areFactorsFloats is set in the loop of prepareProducts, which converts its factors beforehand.
	areFactorsFloats bool
}

// emitBlock emits body once.
func (t *avx2) emitBlock(body func()) {
	t.basicBlock = newBasicBlock()
	body()
	allocateRegisters(t.instructions)
	t.basicBlock = nil
}

func (t *avx2) forAllLanes(body func()) {
	build.MOVQ(operand.U32(0), t.firstLane)
	start := beginLoop()
	t.emitBlock(body)
	build.XORQ(operand.U8(avx2LaneCount), t.firstLane)
	build.JNE(start)
}

func (t *avx2) addressLanes(array operand.Mem, stride int) operand.Mem {
	if stride <= 8 {
		return array.Idx(t.firstLane, uint8(stride))
	}
	offset := build.GP64()
	build.IMUL3Q(operand.U32(stride), t.firstLane, offset)
	return array.Idx(offset, 1)
}

func (t *avx2) storeBytes(source vector, destination operand.Mem) {
	words := t.emit("VPERMD", source, defineVector(2<<32, 6<<32|4))
	t.storeWith("VMOVD", t.emit("VPSHUFB", defineVector(0x0c080400), words), destination)
}

func (*avx2) newVariable() vector { return addressVector(frame.allocate(vectorSize), 0) }

func (*avx2) preload(a vector) vector { return a }

func (*avx2) spill(a vector) vector { return a }

func (*avx2) reload(a, _ vector) vector { return a }

func (*avx2) clone(a vector) vector { return a }

func (t *avx2) addBroadcast(a vector, address operand.Mem) vector {
	return sumVectors(a, t.emit("VPBROADCASTQ", address))
}

func (t *avx2) rotateRight(a vector, count uint8) vector {
	return t.emit("VPORQ", shiftVectorRight(a, count), shiftVectorLeft(a, 64-count))
}

func (t *avx2) computeParity(a, b, c vector) vector {
	return t.emit("VPXORQ", t.emit("VPXORQ", a, b), c)
}

func (t *avx2) computeMajority(a, b, c vector) vector {
	return t.emit("VPXORQ", t.emit("VPANDQ", t.emit("VPXORQ", a, b), t.emit("VPXORQ", b, c)), b)
}

func (t *avx2) chooseBits(condition, ifSet, ifClear vector) vector {
	return t.emit("VPXORQ", t.emit("VPANDQ", t.emit("VPXORQ", ifSet, ifClear), condition), ifClear)
}
