package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
)

const roundCount = 80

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

// emitSigma returns the XOR of two rotations of x and a third rotation or shift.
func emitSigma(x vector, first, second uint8, moveRight func(vector, uint8) vector, third uint8) vector {
	return target.computeParity(target.rotateRight(x, first), target.rotateRight(x, second), moveRight(x, third))
}

func loadMessageWords() (words []vector) {
	pointers := addressVector(loadPointer("blocks"), 0)
	var blocks [laneCount]operand.Mem
	for _, offset := range []int{0, vectorSize} {
		locate := func(lane int) operand.Mem {
			if offset == 0 {
				blocks[lane] = loadIndirect(pointers.Offset(8 * lane))
			}
			return blocks[lane].Offset(offset)
		}
		for _, word := range target.loadTransposed(locate) {
			words = append(words, target.emit("VPSHUFB", defineVector(0x0001020304050607, 0x08090a0b0c0d0e0f), word))
		}
	}
	return words
}

// generateSHA512Kernel emits the compression function of FIPS 180-4, section 6.4.2.
func generateSHA512Kernel() {
	roundConstants := defineData("roundConstants", computeRoundConstants())
	generateLoopFreeKernel("compressSHA512", "state *[8][8]uint64, blocks *[8]*byte, activeLanes uint8", func() {
		w, state := loadMessageWords(), loadPointer("state")
		var v [8]vector
		for i := range v {
			v[i] = addressVector(state, i)
		}
		for t := range roundCount {
			if t >= len(w) {
				partialSum := sumVectors(emitSigma(w[t-15], 1, 8, shiftVectorRight, 7), w[t-16], w[t-7])
				w = append(w, sumVectors(partialSum, emitSigma(w[t-2], 19, 61, shiftVectorRight, 6)))
			}
			a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
			t1 := sumVectors(target.emit("VPBROADCASTQ", roundConstants.Offset(8*t)), w[t], h)
			t1 = sumVectors(t1, target.chooseBits(e, f, g))
			t1 = sumVectors(t1, emitSigma(e, 14, 18, target.rotateRight, 41))
			t2 := sumVectors(emitSigma(a, 28, 34, target.rotateRight, 39), target.computeMajority(a, b, c))
			v = [8]vector{sumVectors(t1, t2), a, b, c, sumVectors(d, t1), e, f, g}
		}
		activeLanes := target.loadMask("activeLanes")
		for i := range v {
			word := addressVector(state, i)
			target.store(target.merge(activeLanes, sumVectors(v[i], word), word), word)
		}
	})
}
