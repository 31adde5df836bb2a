package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// With AVX2, a laneMask is the sign bits of a vector.

func (t *avx2) loadMask(parameter string) laneMask {
	shifts := operand.Mem{Base: build.GP64()}
	build.LEAQ(defineVector(63, 62, 61, 60, 59, 58, 57, 56), shifts.Base)
	return t.emit("VPSLLVQ", addressVector(shifts, 0), t.emit("VPBROADCASTB", addressParameter(parameter)))
}

func (*avx2) testSigns(a vector) laneMask { return a }

func (t *avx2) compareEqual(a vector, value uint64) laneMask {
	return t.emit("VPCMPEQQ", defineVector(value), a)
}

func (t *avx2) merge(mask laneMask, ifSet, ifClear vector) vector {
	return t.emit("VBLENDVPD", mask, ifSet, ifClear)
}

func (t *avx2) newGatherer(groupSize int, locate func(lane int) operand.Mem) func(offset int) vector {
	var sources []operand.Mem
	for lane := 0; lane < avx2LaneCount; lane += groupSize {
		sources = append(sources, addressVector(locate(lane), 0))
	}
	return func(offset int) vector {
		var result vector = sources[0].Offset(offset)
		for group := 1; group < len(sources); group++ {
			words := operand.U8((1<<(2*groupSize) - 1) << (2 * groupSize * group))
			result = t.emit("VPBLENDD", words, sources[group].Offset(offset), result)
		}
		return result
	}
}

// selectWords sets each 32-bit word to the word of table that the same word of indexes names, modulo
// 2^indexBits. A permutation selects among eight words, and each further bit between two results.
func (t *avx2) selectWords(table operand.Mem, indexes vector, indexBits int) vector {
	if indexBits == 3 {
		return t.emit("VPERMD", table, indexes)
	}
	lower, upper := t.selectWords(table, indexes, indexBits-1), t.selectWords(table.Offset(4<<(indexBits-1)), indexes, indexBits-1)
	return t.emit("VBLENDVPS", t.emit("VPSLLD", operand.U8(32-indexBits), indexes), upper, lower)
}

func (t *avx2) newLaneSelector(indexes vector, mask laneMask) func(row operand.Mem, fallback uint64) vector {
	doubled := t.emit("VPSHUFD", operand.U8(duplicateEvenWords), shiftVectorLeft(indexes, 1))
	wordIndexes := t.emit("VPORQ", defineVector(1<<32), doubled)
	return func(row operand.Mem, fallback uint64) vector {
		return t.merge(mask, t.selectWords(row, wordIndexes, 4), defineVector(fallback))
	}
}

// newTableSelector selects the 32-bit halves for all eight lanes at once, which takes half as many
// permutations as whole entries for four lanes at a time.
func (t *avx2) newTableSelector(table, digits operand.Mem, rowCount int) func(row int) vector {
	selected := frame.allocate(rowCount * vectorSize)
	t.emitBlock(func() {
		const unpackingOrder = 0b11_01_10_00
		indexes, _ := complementNegative(t.emit("VPERMQ", operand.U8(unpackingOrder), t.emit("VPMOVSXBD", digits)))
		for row := range rowCount {
			lower := t.selectWords(table.Offset(row*tableRowSize), indexes, tableIndexBits)
			upper := t.selectWords(table.Offset(row*tableRowSize+tableRowSize/2), indexes, tableIndexBits)
			t.store(t.emit("VPUNPCKLDQ", upper, lower), selected.Offset(row*vectorSize))
			t.store(t.emit("VPUNPCKHDQ", upper, lower), selected.Offset(row*vectorSize+avx2RegisterSize))
		}
	})
	return func(row int) vector { return addressVector(selected, row) }
}

// loadTransposed joins two words of lanes 0 and 2, and of lanes 1 and 3, and then interleaves them.
func (t *avx2) loadTransposed(locate func(lane int) operand.Mem) (columns []vector) {
	rows := [avx2LaneCount]operand.Mem{locate(0), locate(1), locate(2), locate(3)}
	for offset := 0; offset < vectorSize; offset += avx2RegisterSize {
		for _, halves := range []operand.U8{0x20, 0x31} {
			even := t.emit("VPERM2I128", halves, rows[2].Offset(offset), rows[0].Offset(offset))
			odd := t.emit("VPERM2I128", halves, rows[3].Offset(offset), rows[1].Offset(offset))
			columns = append(columns, t.emit("VPUNPCKLQDQ", odd, even), t.emit("VPUNPCKHQDQ", odd, even))
		}
	}
	return columns
}
