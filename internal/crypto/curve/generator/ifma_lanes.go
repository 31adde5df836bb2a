package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

func newConstantMask(bits uint16) laneMask {
	value, mask := build.GP32(), build.K()
	build.MOVL(operand.U32(bits), value)
	build.KMOVW(value, mask)
	return mask
}

func (*ifma) loadMask(parameter string) laneMask {
	mask := build.K()
	build.KMOVW(build.Load(build.Param(parameter), build.GP32()), mask)
	return mask
}

func (t *ifma) testSigns(a vector) laneMask {
	mask := build.K()
	t.emitWrite("VPMOVQ2M", mask, a)
	return mask
}

func (t *ifma) compareEqual(a vector, value uint64) laneMask {
	mask := build.K()
	t.emitWrite("VPCMPEQQ", mask, defineVector(value), a)
	return mask
}

func (t *ifma) merge(mask laneMask, ifSet, ifClear vector) vector {
	return t.emit("VPBLENDMQ", ifSet, ifClear, mask)
}

// newGatherer merges one masked load for each group, in place of a gather instruction.
func (t *ifma) newGatherer(groupSize int, locate func(lane int) operand.Mem) func(offset int) vector {
	first := locate(0)
	var sources []operand.Mem
	var masks []laneMask
	for lane := groupSize; lane < laneCount; lane += groupSize {
		sources, masks = append(sources, locate(lane)), append(masks, newConstantMask((1<<groupSize-1)<<lane))
	}
	return func(offset int) vector {
		var result vector = first.Offset(offset)
		for i, source := range sources {
			result = t.emit("VMOVDQU64", source.Offset(offset), masks[i], result)
		}
		return result
	}
}

func (t *ifma) newLaneSelector(indexes vector, mask laneMask) func(row operand.Mem, fallback uint64) vector {
	return func(row operand.Mem, fallback uint64) vector {
		return t.emit("VPERMQ", row, indexes, mask, defineVector(fallback))
	}
}

// newTableSelector permutes the 32 lower halves and the 32 upper halves, which take two registers each.
func (t *ifma) newTableSelector(table, digits operand.Mem, _ int) func(row int) vector {
	isUpperHalf := newConstantMask(0xaaaa)
	selectHalves := func(offset int) vector {
		indexes, _ := complementNegative(t.emit("VPSHUFD", operand.U8(duplicateEvenWords), t.emit("VPMOVSXBQ", digits)))
		return t.emit("VPERMT2D", table.Offset(offset+vectorSize), indexes, table.Offset(offset))
	}
	return func(row int) vector {
		return t.emit("VPBLENDMD", selectHalves(row*tableRowSize+tableRowSize/2), selectHalves(row*tableRowSize), isUpperHalf)
	}
}

// loadTransposed exchanges rows and lanes one bit of the index at a time.
func (t *ifma) loadTransposed(locate func(lane int) operand.Mem) []vector {
	rows := make([]vector, laneCount)
	for lane := range rows {
		rows[lane] = locate(lane)
	}
	for distance := 1; distance < laneCount; distance *= 2 {
		var lowIndexes, highIndexes [laneCount]uint64
		for lane := range laneCount {
			lowIndexes[lane] = uint64(lane &^ distance)
			if lane&distance != 0 {
				lowIndexes[lane] += laneCount
			}
			highIndexes[lane] = lowIndexes[lane] + uint64(distance)
		}
		for row := range rows {
			if row&distance == 0 {
				low := t.emit("VPERMI2Q", rows[row+distance], rows[row], defineVector(lowIndexes[:]...))
				high := t.emit("VPERMI2Q", rows[row+distance], rows[row], defineVector(highIndexes[:]...))
				rows[row], rows[row+distance] = low, high
			}
		}
	}
	return rows
}
