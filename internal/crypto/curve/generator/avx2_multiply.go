package main

import (
	"math"
	"math/big"
	"math/bits"
)

// AVX2 multiplies only 32-bit integers, but a fused multiply-add computes the exact product of two
// 52-bit integers before it rounds. Two of them yield both halves (Emmart, Zheng and Weems, "Faster
// Modular Exponentiation Using Double Precision Floating Point Arithmetic on the GPU"):
//
//	high = a·b + 2^52·u                    rounded to (2^52 + h)·u, if a·b is below 2^52·u
//	low  = (high − 2^52·u + 3·2^51) − a·b  exactly 3·2^51 − u/2 + l, with 0 ≤ l ≤ u
//
// The unit u is 2^51 or 2^52. Then a·b = h·u + u/2 − l, and as integers the bits of high and low are h
// and l plus constants. This requires rounding to nearest, which Go's ABI guarantees. Every value is an
// integer below 2^105, so none is subnormal, infinite or NaN, the only operands on which the timing
// of these instructions depends.

// integerOrigin is the least float64 whose last bit has the weight 1.
const integerOrigin = 1 << factorBits

func defineFloat(value float64) vector { return defineVector(math.Float64bits(value)) }

// convertToFloat requires a limb without an offset.
func (t *avx2) convertToFloat(a limb) vector {
	if t.areFactorsFloats {
		return a.vector
	}
	return t.emit("VSUBPD", defineFloat(integerOrigin), t.emit("VPORQ", defineFloat(integerOrigin), a.vector))
}

// multiplyLimbs returns l and h for u = 2^unitBits. It ignores p.shift.
func (t *avx2) multiplyLimbs(p limbProduct, unitBits int) (low, high limb) {
	const lowCenter = 3 * integerOrigin / 2
	unit, highBound := math.Ldexp(1, unitBits), p.computeHighBound(unitBits)
	requireBound(highBound, maxRoundedHigh)
	a, b, highOrigin := t.convertToFloat(p.left), t.convertToFloat(p.right), integerOrigin*unit
	high = limb{t.emit("VFMADD231PD", a, b, defineFloat(highOrigin)), -math.Float64bits(highOrigin), highBound}
	rounded := t.emit("VSUBPD", defineFloat(highOrigin-lowCenter), high.vector)
	return limb{t.emit("VFNMADD231PD", a, b, rounded), -math.Float64bits(lowCenter - unit/2), 1 << unitBits}, high
}

// maxRoundedHigh is the greatest h for which a float64 holds h·2^52 + 3·2^51 exactly.
const maxRoundedHigh = integerOrigin - 2

// sumLimbProducts returns the sums of l and of h over the products with the given shift.
func (t *avx2) sumLimbProducts(products []limbProduct, shift, unitBits int) (lowSum, highSum limb) {
	for _, p := range products {
		if p.shift == shift {
			low, high := t.multiplyLimbs(p, unitBits)
			highSum, lowSum = highSum.add(high), lowSum.add(low)
		}
	}
	return lowSum, highSum
}

// selectUnitBits splits products at the radix if they are small enough, so that no high half needs doubling.
func selectUnitBits(pairs []factorPair) int {
	for indexSum := range columnCount {
		for _, p := range listLimbProducts(pairs, indexSum) {
			if p.computeHighBound(activeField.getLimbBits()) >= maxRoundedHigh {
				return factorBits
			}
		}
	}
	return activeField.getLimbBits()
}

// expandProducts sums a column by Horner's rule. It adds u − l for each limb product, which is u/2 too
// much. Two neighboring columns request the same products, and the block records them once.
func (t *avx2) expandProducts(pairs []factorPair, _ schedule) *product {
	p, unitBits := new(product), selectUnitBits(pairs)
	p.emitColumn = func(index int) (sum limb) {
		for shift := maxHalfShift; shift >= 0; shift-- {
			_, high := t.sumLimbProducts(listLimbProducts(pairs, index-1), shift-getHighShift(unitBits), unitBits)
			sum = sum.scale(2).add(high)
			if low, _ := t.sumLimbProducts(listLimbProducts(pairs, index), shift, unitBits); low != (limb{}) {
				sum = sum.subtract(low, low.bound)
				excess := new(big.Int).SetUint64(low.bound / 2)
				p.excess.Add(&p.excess, excess.Lsh(excess, uint(index*activeField.getLimbBits()+shift)))
			}
		}
		return sum
	}
	return p
}

// multiplyByConstant uses one multiplication for the lower 32 bits of factor if a is short enough, and
// one shift for each other bit that is set.
func (t *avx2) multiplyByConstant(a limb, factor uint64) vector {
	var terms []vector
	if a.bound <= math.MaxUint32 && a.offset == 0 {
		terms, factor = append(terms, t.emit("VPMULUDQ", defineVector(factor), a.vector)), factor&^math.MaxUint32
	}
	for ; factor != 0; factor &= factor - 1 {
		terms = append(terms, shiftVectorLeft(a.vector, uint8(bits.TrailingZeros64(factor))))
	}
	return sumVectors(terms[0], terms[1:]...)
}

func (t *avx2) scaleLanes(a vector, factors [4]int64) vector {
	var shifts, signs [4]uint64
	for i, factor := range factors {
		shifts[i], signs[i] = uint64(bits.TrailingZeros64(uint64(factor))), uint64(factor>>63) // A shift by 64 gives 0.
	}
	if shifts != [4]uint64{} {
		a = t.emit("VPSLLVQ", defineVector(shifts[:]...), a)
	}
	if signs != [4]uint64{} {
		a = t.emit("VPSUBQ", defineVector(signs[:]...), t.emit("VPXORQ", defineVector(signs[:]...), a))
	}
	return a
}

func (*avx2) multiplyAdd(sum, a limb, factor uint64) limb { return sum.add(a.scale(factor)) }

// multiplyAddWide requires a factor (2^32 + c)·2^s with c·2^s below 2^32. For a = a₀ + a₁·2^32, the
// product is a₀·c·2^s + (a + a₁·c)·2^(32 + s).
func (t *avx2) multiplyAddWide(low, high *limb, a limb, factor uint64) (rest limb) {
	shift, shortFactor := bits.Len64(factor)-1, factor&math.MaxUint32
	a = a.applyOffset()
	lower := limb{vector: t.emit("VPMULUDQ", defineVector(shortFactor), a.vector), bound: math.MaxUint32 * shortFactor}
	upper := a.add(a.shiftRight(32).scale(shortFactor >> (shift - 32)))
	*low = low.add(lower).add(upper.truncate(factorBits - shift).scale(1 << shift))
	*high = high.add(upper.shiftRight(factorBits - shift))
	return limb{}
}
