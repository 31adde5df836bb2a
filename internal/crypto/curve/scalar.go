package curve

import (
	"encoding/binary"
	"math/bits"
)

// The group order is 2^252 + orderWord1·2^64 + orderWord0.
const (
	orderWord0 = 0x5812631a5cf5d3ed
	orderWord1 = 0x14def9dea2f79cd6
	orderWord3 = 1 << 60
)

// foldWords returns an integer below 2^316 modulo the group order. Words are little-endian. The
// bits from 252 upwards stand for a negative multiple of the order's two low words.
func foldWords(x0, x1, x2, x3, x4 uint64) (r0, r1, r2, r3 uint64) {
	quotient := x3>>60 | x4<<4
	middle, product0 := bits.Mul64(quotient, orderWord0)
	product2, product1 := bits.Mul64(quotient, orderWord1)
	product1, carry := bits.Add64(product1, middle, 0)
	product2 += carry
	r0, borrow := bits.Sub64(x0, product0, 0)
	r1, borrow = bits.Sub64(x1, product1, borrow)
	r2, borrow = bits.Sub64(x2, product2, borrow)
	r3, borrow = bits.Sub64(x3&(orderWord3-1), 0, borrow)
	isNegative := -borrow
	addend0, addend1, addend3 := orderWord0&isNegative, orderWord1&isNegative, orderWord3&isNegative
	r0, carry = bits.Add64(r0, addend0, 0)
	r1, carry = bits.Add64(r1, addend1, carry)
	r2, carry = bits.Add64(r2, 0, carry)
	return r0, r1, r2, r3 + addend3 + carry
}

// setWords sets s to a result of foldWords.
func setWords(s *Scalar, x0, x1, x2, x3 uint64) {
	var encoding [32]byte
	binary.LittleEndian.PutUint64(encoding[0:], x0)
	binary.LittleEndian.PutUint64(encoding[8:], x1)
	binary.LittleEndian.PutUint64(encoding[16:], x2)
	binary.LittleEndian.PutUint64(encoding[24:], x3)
	_, _ = s.SetCanonicalBytes(encoding[:]) // foldWords returns a canonical value
}

// reduceDigest is Scalar.SetUniformBytes with one modular multiplication in place of five. It folds
// the top 36 bytes, and then seven more at a time.
func reduceDigest(s *Scalar, digest *[64]byte) {
	top := loadWords((*[32]byte)(digest[28:]))
	x0, x1, x2, x3 := foldWords(top[0], top[1], top[2], top[3], uint64(binary.LittleEndian.Uint32(digest[60:])))
	for offset := 21; offset >= 0; offset -= 7 {
		next := binary.LittleEndian.Uint64(digest[offset:]) & (1<<56 - 1)
		x0, x1, x2, x3 = foldWords(x0<<56|next, x1<<56|x0>>8, x2<<56|x1>>8, x3<<56|x2>>8, x3>>8)
	}
	setWords(s, x0, x1, x2, x3)
}

// SumSmallMultiples sets s to Σ weights[i]·values[i] with one reduction. A value is the low 252 bits
// of a little-endian integer. The time depends on the signs of the weights.
func SumSmallMultiples(s *Scalar, weights []int8, values [][32]byte) {
	requireLength("weights", len(weights), len(values))
	var sum0, sum1, sum2, sum3, sum4 uint64
	for i, weight := range weights {
		words, magnitude := loadWords(&values[i]), uint64(max(int(weight), -int(weight)))
		x0, x1, x2, x3 := words[0], words[1], words[2], words[3]&(orderWord3-1)
		var carry uint64
		if weight < 0 {
			x0, carry = bits.Sub64(orderWord0, x0, 0)
			x1, carry = bits.Sub64(orderWord1, x1, carry)
			x2, carry = bits.Sub64(0, x2, carry)
			x3, _ = bits.Sub64(orderWord3, x3, carry)
		}
		carry, sum0 = multiplyAdd(x0, magnitude, sum0, 0)
		carry, sum1 = multiplyAdd(x1, magnitude, sum1, carry)
		carry, sum2 = multiplyAdd(x2, magnitude, sum2, carry)
		carry, sum3 = multiplyAdd(x3, magnitude, sum3, carry)
		sum4 += carry
	}
	x0, x1, x2, x3 := foldWords(sum0, sum1, sum2, sum3, sum4)
	setWords(s, x0, x1, x2, x3)
}

// multiplyAdd returns the two words of a·b + c + d.
func multiplyAdd(a, b, c, d uint64) (high, low uint64) {
	high, low = bits.Mul64(a, b)
	low, firstCarry := bits.Add64(low, c, 0)
	low, secondCarry := bits.Add64(low, d, 0)
	return high + firstCarry + secondCarry, low
}
