package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

const (
	roundCount     = 80
	stateWordCount = 8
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

// generateSHA512Kernel emits the compression function of FIPS 180-4, section 6.4.2. It loops over groups
// of 16 rounds, because all 80 would fill the instruction cache.
func generateSHA512Kernel() {
	roundConstants := defineData("roundConstants", computeRoundConstants())
	generateKernel("compressSHA512", "state *[8][8]uint64, blocks *[8]*byte, activeLanes uint8", func() {
		state, working, constants := loadPointer("state"), frame.allocate(stateWordCount*vectorSize), operand.Mem{Base: build.GP64()}
		var w []vector
		target.forAllLanes(func() {
			for i, word := range loadMessageWords() {
				w = append(w, target.newVariable())
				target.store(word, w[i])
			}
			for i := range stateWordCount {
				target.store(addressVector(state, i), addressVector(working, i))
			}
		})
		build.LEAQ(roundConstants, constants.Base)
		repeatConstant(roundCount/len(w)-1, func() {
			target.forAllLanes(func() {
				for i, word := range emitRounds(working, constants, w, true) {
					target.store(word, addressVector(working, i))
				}
			})
			build.ADDQ(operand.U32(8*len(w)), constants.Base)
		})
		target.forAllLanes(func() {
			v, activeLanes := emitRounds(working, constants, w, false), target.loadMask("activeLanes")
			for i := range v {
				word := addressVector(state, i)
				target.store(target.merge(activeLanes, sumVectors(v[i], word), word), word)
			}
		})
	})
}

// emitRounds returns the working variables after one round for each of the 16 words in w. If hasMoreRounds,
// it replaces w with the next 16 words of the message schedule.
func emitRounds(working, constants operand.Mem, w []vector, hasMoreRounds bool) (v [stateWordCount]vector) {
	for i := range v {
		v[i] = addressVector(working, i)
	}
	for t := range w {
		a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
		t1 := sumVectors(target.emit("VPBROADCASTQ", constants.Offset(8*t)), w[t], h)
		t1 = sumVectors(t1, target.chooseBits(e, f, g))
		t1 = sumVectors(t1, emitSigma(e, 14, 18, target.rotateRight, 41))
		t2 := sumVectors(emitSigma(a, 28, 34, target.rotateRight, 39), target.computeMajority(a, b, c))
		v = [stateWordCount]vector{sumVectors(t1, t2), a, b, c, sumVectors(d, t1), e, f, g}
		if hasMoreRounds {
			partialSum := sumVectors(emitSigma(w[(t+1)%len(w)], 1, 8, shiftVectorRight, 7), w[t], w[(t+9)%len(w)])
			target.store(sumVectors(partialSum, emitSigma(w[(t+14)%len(w)], 19, 61, shiftVectorRight, 6)), w[t])
		}
	}
	return v
}
