package curve

import (
	"math/bits"

	"filippo.io/edwards25519/field"
)

// The curve parameter d is −dNumerator/dDenominator.
const (
	dNumerator   = 121665
	dDenominator = 121666
)

// VarTimeIsOnCurve reports whether VarTimeDecode accepts encoding. It computes no square root.
func VarTimeIsOnCurve(encoding *[32]byte) bool {
	// x² = (y² − 1)/(d·y² + 1) has a solution if the product of the two is a square. The second is
	// never zero. Scaling it by dDenominator² leaves only small constants.
	var one, u, v, ySquared field.Element
	_, _ = ySquared.SetBytes(encoding[:]) // fails only if the length is not 32
	ySquared.Square(&ySquared)
	u.Subtract(&ySquared, one.One())
	v.Subtract(v.Mult32(&one, dDenominator), ySquared.Mult32(&ySquared, dNumerator))
	u.Multiply(&u, v.Mult32(&v, dDenominator))
	return varTimeIsSquare(loadWords((*[32]byte)(u.Bytes())))
}

// varTimeIsSquare reports whether a value below p is a square modulo p, zero included. It reduces
// the Jacobi symbol (a/n) by the binary algorithm: remove the factors of 2 from a, then replace a
// and n with their absolute difference and their minimum. Bit 1 of flips is set if the symbol has
// changed sign. The steps use masks, because a branch on a < n would be unpredictable.
func varTimeIsSquare(value [4]uint64) bool {
	a0, a1, a2, a3 := value[0], value[1], value[2], value[3]
	var n0, n1, n2, n3 uint64 = 1<<64 - 19, 1<<64 - 1, 1<<64 - 1, 1<<63 - 1
	var flips uint64
	for a2|a3|n2|n3 != 0 {
		if a0 == 0 {
			if a1|a2|a3 == 0 {
				return true // n is the greatest common divisor and exceeds 1, so value is 0
			}
			a0, a1, a2, a3 = a1, a2, a3, 0
			continue
		}
		shift := uint64(bits.TrailingZeros64(a0))
		a0, a1, a2, a3 = shiftRight(a0, a1, shift), shiftRight(a1, a2, shift), shiftRight(a2, a3, shift), a3>>(shift&63)
		d0, borrow := bits.Sub64(a0, n0, 0)
		d1, borrow := bits.Sub64(a1, n1, borrow)
		d2, borrow := bits.Sub64(a2, n2, borrow)
		d3, borrow := bits.Sub64(a3, n3, borrow)
		isLess := -borrow
		flips ^= computeFlip(a0, n0, shift, isLess)
		n0, n1, n2, n3 = n0^(n0^a0)&isLess, n1^(n1^a1)&isLess, n2^(n2^a2)&isLess, n3^(n3^a3)&isLess
		a0, borrow = bits.Sub64(d0^isLess, isLess, 0)
		a1, borrow = bits.Sub64(d1^isLess, isLess, borrow)
		a2, borrow = bits.Sub64(d2^isLess, isLess, borrow)
		a3, _ = bits.Sub64(d3^isLess, isLess, borrow)
	}
	// The same steps on two words.
	for a0|a1 != 0 {
		if a0 == 0 {
			a0, a1 = a1, 0
		}
		shift := uint64(bits.TrailingZeros64(a0))
		a0, a1 = shiftRight(a0, a1, shift), a1>>(shift&63)
		d0, borrow := bits.Sub64(a0, n0, 0)
		d1, borrow := bits.Sub64(a1, n1, borrow)
		isLess := -borrow
		flips ^= computeFlip(a0, n0, shift, isLess)
		n0, n1 = n0^(n0^a0)&isLess, n1^(n1^a1)&isLess
		a0, borrow = bits.Sub64(d0^isLess, isLess, 0)
		a1, _ = bits.Sub64(d1^isLess, isLess, borrow)
	}
	return flips&2 == 0
}

// shiftRight returns the low word of a two-word integer that is shifted by less than 64 bits.
func shiftRight(low, high, shift uint64) uint64 {
	return low>>(shift&63) | high<<1<<(^shift&63)
}

// computeFlip sets bit 1 if one step changes the sign of (a/n). Each of the shift factors of 2 does
// if n is 3 or 5 modulo 8. By quadratic reciprocity, a swap does if both are 3 modulo 4.
func computeFlip(a, n, shift, isSwapped uint64) uint64 {
	return shift<<1&(n^n>>1) ^ a&n&isSwapped
}
