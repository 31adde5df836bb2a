package main

import (
	"math/big"
	"math/bits"
	"slices"
)

const columnCount = 2 * limbCount

// product is an unreduced sum of products, plus the constant excess.
type product struct {
	// emitColumn emits one of the columnCount limbs. Calling it late keeps few of them in registers.
	emitColumn func(index int) limb
	// excess is complete once all columns have been emitted.
	excess big.Int
}

// factorPair holds the two factors of a product. It is a square if they are the same.
type factorPair [2]element

// limbProduct is left·right·2^shift.
type limbProduct struct {
	left, right limb
	shift       int
}

// listLimbProducts returns the products of the limbs whose indexes add up to indexSum. A square has
// 15 in all, and another product 25.
func listLimbProducts(pairs []factorPair, indexSum int) (products []limbProduct) {
	for _, pair := range pairs {
		for i := max(0, indexSum-limbCount+1); i <= min(indexSum, limbCount-1); i++ {
			switch j := indexSum - i; {
			case pair[0] != pair[1] || i == j:
				products = append(products, limbProduct{pair[0][i], pair[1][j], 0})
			case i > j:
				products = append(products, limbProduct{pair[0][i], pair[1][j], 1})
			}
		}
	}
	return products
}

// computeHighBound returns the bound of left·right/2^unitBits, rounded down or to nearest.
func (p limbProduct) computeHighBound(unitBits int) uint64 {
	requireBound(max(p.left.bound, p.right.bound), maxFactorLimb)
	high, low := bits.Mul64(p.left.bound, p.right.bound)
	low, overflow := bits.Add64(low, 1<<(unitBits-1), 0)
	return (high+overflow)<<(64-unitBits) | low>>unitBits
}

// getHighShift returns the logarithm of the weight in the next column of a high half that starts at
// bit unitBits. One that starts at bit 52 counts twice in radix 2^51.
func getHighShift(unitBits int) int { return unitBits - activeField.getLimbBits() }

// maxHalfShift is the greatest sum of a limbProduct's shift and getHighShift.
const maxHalfShift = 2

// schedule selects how IFMA instructions sum a column.
type schedule int

const (
	// forThroughput uses one accumulator by Horner's rule, which needs the fewest instructions.
	forThroughput schedule = iota
	// forLatency uses one accumulator for each weight, which shortens the dependency chain.
	forLatency
)

// sumProducts folds once for all pairs. It does not carry, so that a sum of its results needs only one carry.
func (s schedule) sumProducts(pairs ...factorPair) element {
	for i, pair := range pairs {
		pairs[i] = factorPair{pair[0].applyOffsets(), pair[1].applyOffsets()}
	}
	p := target.expandProducts(pairs, s)
	return subtractConstant(activeField.fold(p), &p.excess)
}

func (s schedule) multiply(a, b element) element { return s.sumProducts(factorPair{a, b}) }

func (s schedule) square(a element) element { return s.multiply(a, a) }

// prepareEach is target.prepareProducts for the sums of pairCount consecutive pairs.
func (s schedule) prepareEach(pairCount int, pairs []factorPair) func(index int) element {
	return target.prepareProducts(s, slices.Collect(slices.Chunk(pairs, pairCount)))
}
