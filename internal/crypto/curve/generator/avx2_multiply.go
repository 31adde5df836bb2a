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
//	high = a·b + 2^104                    rounded to 2^104 + h·2^52
//	low  = (high − 2^104 + 3·2^51) − a·b  exactly 2^52 + l, with 0 ≤ l ≤ 2^52
//
// Then a·b = h·2^52 + 2^51 − l, and as integers the bits of high and low are h and l plus constants.
// This requires rounding to nearest, which Go's ABI guarantees. Every value is an integer below 2^105, so
// none is subnormal, infinite or NaN, the only operands on which these instructions' timing depends.
const (
	lowOrigin  = 1 << factorBits
	highOrigin = lowOrigin * lowOrigin
)

func defineFloat(value float64) vector { return defineVector(math.Float64bits(value)) }

// convertToFloat requires a limb without an offset.
func (t *avx2) convertToFloat(a limb) vector {
	return t.emit("VSUBPD", defineFloat(lowOrigin), t.emit("VPORQ", defineFloat(lowOrigin), a.vector))
}

// multiplyLimbs returns l and h. It ignores p.shift.
func (t *avx2) multiplyLimbs(p limbProduct) (low, high limb) {
	a, b := t.convertToFloat(p.left), t.convertToFloat(p.right)
	high = limb{t.emit("VFMADD231PD", a, b, defineFloat(highOrigin)), -math.Float64bits(highOrigin), p.computeHighBound() + 1}
	rounded := t.emit("VSUBPD", defineFloat(highOrigin-3*lowOrigin/2), high.vector)
	return limb{t.emit("VFNMADD231PD", a, b, rounded), -math.Float64bits(lowOrigin), lowOrigin}, high
}

// sumLimbProducts returns the sums of l·2^shift and of h·2^shift.
func (t *avx2) sumLimbProducts(products []limbProduct) (lowSum, highSum limb) {
	for shift := 1; shift >= 0; shift-- {
		lowSum, highSum = lowSum.scale(2), highSum.scale(2)
		for _, p := range products {
			if p.shift == shift {
				low, high := t.multiplyLimbs(p)
				highSum, lowSum = highSum.add(high), lowSum.add(low)
			}
		}
	}
	return lowSum, highSum
}

// expandProducts adds 2^52 − l for each limb product, which is 2^51 too much. Two neighboring columns
// request the same products, and the block records them once.
func (t *avx2) expandProducts(pairs []factorPair, _ schedule) *product {
	p := new(product)
	p.emitColumn = func(index int) limb {
		_, high := t.sumLimbProducts(listLimbProducts(pairs, index-1))
		low, _ := t.sumLimbProducts(listLimbProducts(pairs, index))
		excess := new(big.Int).SetUint64(low.bound / 2)
		p.excess.Add(&p.excess, excess.Lsh(excess, uint(index*activeField.getLimbBits())))
		if high = high.scale(1 << getHighShift()); low == (limb{}) {
			return high
		}
		return high.subtract(low, low.bound)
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
