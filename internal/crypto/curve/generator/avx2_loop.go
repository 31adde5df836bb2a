package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// prepareProducts emits one loop for all sums, because an unrolled point addition has up to 3,700
// instructions, and overflows the processor's cache of decoded ones. Each iteration has a record on
// the stack, with its factors as floats and its result.
func (t *avx2) prepareProducts(s schedule, sums [][]factorPair) func(index int) element {
	const recordElementSize = limbCount * avx2RegisterSize
	factorCount := 2
	if pair := sums[0][0]; pair[0] == pair[1] {
		factorCount = 1
	}
	recordSize := (1 + factorCount*len(sums[0])) * recordElementSize
	records, cursor := frame.allocate(len(sums)*recordSize), operand.Mem{Base: build.GP64()}
	locate := func(record operand.Mem, elementIndex, limbIndex int) operand.Mem {
		return record.Offset(elementIndex*recordElementSize + limbIndex*avx2RegisterSize)
	}

	pairs := make([]factorPair, len(sums[0]))
	for pair := range pairs {
		for factor := range factorCount {
			elementIndex := 1 + pair*factorCount + factor
			pairs[pair][factor] = newBoundedElement(0, func(i int) vector { return locate(cursor, elementIndex, i) })
		}
	}
	for index, sum := range sums {
		for pair := range pairs {
			if isSquare := sum[pair][0] == sum[pair][1]; len(sum) != len(pairs) || isSquare != (factorCount == 1) {
				panic("the sums of one loop differ in their number of pairs or of squares")
			}
			for factor := range factorCount {
				for i, source := range sum[pair][factor].applyOffsets() {
					t.store(t.convertToFloat(source), locate(records.Offset(index*recordSize), 1+pair*factorCount+factor, i))
					pairs[pair][factor][i].bound = max(pairs[pair][factor][i].bound, source.bound)
				}
			}
			pairs[pair][1] = pairs[pair][factorCount-1]
		}
	}

	var result element
	t.areFactorsFloats = true
	emitBody := t.recordBlock(func() {
		result = s.sumProducts(pairs...)
		for i := range result {
			t.store(result[i].vector, locate(cursor, 0, i))
		}
	})
	t.areFactorsFloats = false
	t.appendWrite(&instruction{emitCode: func() {
		build.LEAQ(records, cursor.Base)
		repeatConstant(len(sums), func() {
			emitBody()
			build.ADDQ(operand.U32(recordSize), cursor.Base)
		})
	}})
	return func(index int) element {
		return newElement(func(i int) limb {
			return limb{locate(records.Offset(index*recordSize), 0, i), result[i].offset, result[i].bound}
		})
	}
}
