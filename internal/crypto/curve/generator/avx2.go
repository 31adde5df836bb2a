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

// avx2 is AVX2 with FMA. Each of its 16 registers holds four lanes, so each body runs twice.
type avx2 struct {
	emitter
	firstLane reg.Register // 0 or 4
	// areFactorsFloats is set in the loop of prepareProducts, which converts its factors beforehand.
	areFactorsFloats bool
}

func newAVX2() *avx2 {
	return &avx2{firstLane: build.GP64(), emitter: emitter{
		registers: listRegisters(reg.S256, 16), feature: "AVX2",
		windowSize: 1, // Any reordering costs more in spills than it gains.
		opcodes:    map[string]string{"VMOVDQU64": "VMOVDQU", "VPANDQ": "VPAND", "VPORQ": "VPOR", "VPXORQ": "VPXOR"},
	}}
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
	t.emitWrite("VMOVD", destination, t.emit("VPSHUFB", defineVector(0x0c080400), words))
}

func (*avx2) newVariable() vector { return addressVector(frame.allocate(vectorSize), 0) }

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
