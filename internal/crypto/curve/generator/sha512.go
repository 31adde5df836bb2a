package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

const (
	roundCount = 80

	// Truth tables for VPTERNLOGQ.
	ternaryXor      = 0x96
	ternaryChoose   = 0xca
	ternaryMajority = 0xe8
)

// computeRoundConstants returns the first 64 fractional bits of the cube roots of the first 80
// primes (FIPS 180-4, section 4.2.3).
func computeRoundConstants() []uint64 {
	var words []uint64
	for candidate := big.NewInt(2); len(words) < roundCount; candidate.Add(candidate, big.NewInt(1)) {
		if !candidate.ProbablyPrime(0) {
			continue
		}
		cube, root := new(big.Int).Lsh(candidate, 3*64), new(big.Int)
		for bit := 67; bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(3), nil).Cmp(cube) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		words = append(words, root.And(root, new(big.Int).SetUint64(1<<64-1)).Uint64())
	}
	return words
}

// emitTernary overwrites x with a bitwise function of x, y and z.
func emitTernary(truthTable uint8, x, y, z operand.Op) operand.Op {
	build.VPTERNLOGQ(operand.U8(truthTable), z, y, x)
	return x
}

// emitSigma returns the XOR of two rotations of x and a third rotation or shift.
func emitSigma(x operand.Op, first, second uint8, thirdInstruction func(...operand.Op), third uint8) operand.Op {
	return emitTernary(ternaryXor, emitBinary(build.VPRORQ, operand.U8(first), x),
		emitBinary(build.VPRORQ, operand.U8(second), x), emitBinary(thirdInstruction, operand.U8(third), x))
}

// transpose exchanges the rows and the lanes of eight vectors, one bit of the index at a time.
func transpose(rows []operand.Op) {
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
				low, high := copyVector(defineVector(lowIndexes[:]...)), copyVector(defineVector(highIndexes[:]...))
				build.VPERMI2Q(rows[row+distance], rows[row], low)
				build.VPERMI2Q(rows[row+distance], rows[row], high)
				rows[row], rows[row+distance] = low, high
			}
		}
	}
}

func loadMessageWords() []operand.Op {
	blocks, words := loadPointer("blocks"), make([]operand.Op, 2*laneCount)
	byteSwap := defineVector(0x0001020304050607, 0x08090a0b0c0d0e0f)
	for lane := range laneCount {
		block := operand.Mem{Base: build.GP64()}
		build.MOVQ(blocks.Offset(8*lane), block.Base)
		words[lane] = emitBinary(build.VPSHUFB, byteSwap, block)
		words[laneCount+lane] = emitBinary(build.VPSHUFB, byteSwap, block.Offset(vectorSize))
	}
	transpose(words[:laneCount])
	transpose(words[laneCount:])
	return words
}

// generateSHA512Kernel emits the compression function of FIPS 180-4, section 6.4.2.
func generateSHA512Kernel() {
	roundConstants := defineData("roundConstants", computeRoundConstants())
	beginFunction("compressSHA512", "state *[8][8]uint64, blocks *[8]*byte, activeLanes uint8")
	w, state := loadMessageWords(), loadPointer("state")
	var v [8]operand.Op
	for i := range v {
		v[i] = copyVector(state.Offset(i * vectorSize))
	}
	for t := range roundCount {
		if t >= len(w) {
			partialSum := sumVectors(emitSigma(w[t-15], 1, 8, build.VPSRLQ, 7), w[t-16], w[t-7])
			w = append(w, sumVectors(partialSum, emitSigma(w[t-2], 19, 61, build.VPSRLQ, 6)))
		}
		a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
		t1 := sumVectors(emitBinary(build.VPADDQ_BCST, roundConstants.Offset(8*t), w[t]), h)
		t1 = sumVectors(t1, emitTernary(ternaryChoose, copyVector(e), f, g))
		t1 = sumVectors(t1, emitSigma(e, 14, 18, build.VPRORQ, 41))
		t2 := sumVectors(emitSigma(a, 28, 34, build.VPRORQ, 39), emitTernary(ternaryMajority, copyVector(a), b, c))
		v = [8]operand.Op{sumVectors(t1, t2), a, b, c, sumVectors(d, t1), e, f, g}
	}
	activeLanes := loadMask("activeLanes")
	for i := range v {
		word := state.Offset(i * vectorSize)
		build.VMOVDQU64(sumVectors(v[i], word), activeLanes, word)
	}
	endFunction()
}
