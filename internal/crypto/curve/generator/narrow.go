package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/operand"
)

// The narrow layout holds two points in one element: (X, Y, Z, T) in lanes 0 to 3, and in lanes 4
// to 7. A doubling or an addition then takes two multiplications in sequence. An addend is
// (Y − X, Y + X, 2Z, 2d·T). A kernel with two streams interleaves two elements, so four points.

func generateNarrowKernels() {
	generateNarrowDouble(1, forLatency)
	generateNarrowDouble(2, forThroughput)
	generateNarrowAdd(1, forLatency)
	generateNarrowAdd(2, forThroughput)
	generateNarrowConversion()
}

// laneTerm describes one term of a linear map on four lanes: lane i of the result receives
// coefficients[i] times lane sources[i].
type laneTerm struct {
	sources      [4]uint8
	coefficients [4]int64
}

var (
	unpermuted = [4]uint8{0, 1, 2, 3}
	unscaled   = [4]int64{1, 1, 1, 1}
)

func permuteLanes(a vector, sources [4]uint8) vector {
	if sources == unpermuted {
		return a
	}
	return target.emit("VPERMQ", operand.U8(sources[0]|sources[1]<<2|sources[2]<<4|sources[3]<<6), a)
}

func (t laneTerm) apply(a vector) vector {
	if a = permuteLanes(a, t.sources); t.coefficients == unscaled {
		return a
	}
	return target.scaleLanes(a, t.coefficients)
}

// combineLanes returns the carried sum of terms. List first the terms that take the fewest cycles.
func combineLanes(a element, terms ...laneTerm) element {
	var positiveBound, negativeBound uint64
	for lane := range 4 {
		var positive, negative uint64
		for _, term := range terms {
			positive += uint64(max(term.coefficients[lane], 0))
			negative += uint64(max(-term.coefficients[lane], 0))
		}
		positiveBound = max(positiveBound, multiplyBounds(positive, a.getBound()))
		negativeBound = max(negativeBound, multiplyBounds(negative, a.getBound()))
	}
	a, bias := a.applyOffsets(), computeBias(negativeBound)
	return carry(newBoundedElement(addBounds(positiveBound, bias[limbCount-1]), func(i int) vector {
		var values []vector
		for index, term := range terms {
			values = append(values, term.apply(a[i].vector))
			if index == 0 && negativeBound > 0 {
				values = append(values, defineVector(bias[i]))
			}
		}
		return sumVectors(values[0], values[1:]...)
	}))
}

// multiplyEFGH maps (E, G, F, H) to the point (E·F, G·H, F·G, H·E).
func multiplyEFGH(s schedule, a element) element {
	return s.multiply(a, a.moveVectors(func(v vector) vector { return permuteLanes(v, [4]uint8{2, 3, 1, 0}) }))
}

// computeDifferenceAndSum maps (X, Y, Z, T) to (Y − X, Y + X, Z, T).
func computeDifferenceAndSum(p element) element {
	return combineLanes(p, laneTerm{[4]uint8{1, 0, 2, 3}, unscaled}, laneTerm{unpermuted, [4]int64{-1, 1, 0, 0}})
}

// maxProductLimb bounds the limbs of an uncarried product.
const maxProductLimb = 1 << 60

func generateNarrowDouble(streamCount int, s schedule) {
	generateKernel(fmt.Sprint("doubleNarrow", streamCount), "points "+elementType+", count int", func() {
		points := loadPointer("points")
		streams, squares := loadStreams(points, streamCount, maxProductLimb), make([]element, streamCount)
		repeatForAllLanes(func() {
			for i, p := range streams { // ((X + Y)², X², Z², Y²)
				squares[i] = s.square(combineLanes(p,
					laneTerm{[4]uint8{1, 0, 2, 1}, unscaled}, laneTerm{unpermuted, [4]int64{1, 0, 0, 0}}))
			}
			assignAll(streams, func(i int) element { // E = H − (X + Y)², G = X² − Y², F = G + 2Z², H = X² + Y²
				return multiplyEFGH(s, combineLanes(squares[i],
					laneTerm{unpermuted, [4]int64{-1, 0, 2, 0}},
					laneTerm{[4]uint8{1, 1, 1, 1}, unscaled},
					laneTerm{[4]uint8{3, 3, 3, 3}, [4]int64{1, -1, -1, 1}}))
			})
		})
		target.forAllLanes(func() {
			for i, p := range streams {
				addressElement(points, i).assign(carry(p))
			}
		})
	})
}

func generateNarrowAdd(streamCount int, s schedule) {
	generateLoopFreeKernel(fmt.Sprint("addNarrow", streamCount), "points "+elementType+", addends *[4]"+elementType, func() {
		const stride = 2 // one pointer for four lanes
		points, addends := loadPointer("points"), target.addressLanes(loadPointer("addends"), stride)
		products := make([]element, streamCount)
		for i := range products { // (A, B, D, C)
			gather := target.newGatherer(4, func(lane int) operand.Mem { return loadIndirect(addends.Offset((i*laneCount + lane) * stride)) })
			addend := newBoundedElement(maxFactorLimb, func(j int) vector { return gather(j * vectorSize) })
			products[i] = s.multiply(computeDifferenceAndSum(addressElement(points, i)), addend)
		}
		for i, product := range products { // E = B − A, G = D + C, F = D − C, H = B + A
			addressElement(points, i).assign(carry(multiplyEFGH(s, combineLanes(product,
				laneTerm{[4]uint8{1, 2, 2, 1}, unscaled}, laneTerm{[4]uint8{0, 3, 3, 0}, [4]int64{-1, 1, -1, 1}}))))
		}
	})
}

func generateNarrowConversion() {
	generateLoopFreeKernel("convertNarrow", "addend, negatedAddend, points, factors "+elementType, func() {
		addend := carry(forLatency.multiply(
			computeDifferenceAndSum(addressElement(loadPointer("points"), 0)), addressElement(loadPointer("factors"), 0)))
		addressElement(loadPointer("addend"), 0).assign(addend)
		negated := combineLanes(addend, laneTerm{[4]uint8{1, 0, 2, 3}, [4]int64{1, 1, 1, -1}})
		addressElement(loadPointer("negatedAddend"), 0).assign(negated)
	})
}
