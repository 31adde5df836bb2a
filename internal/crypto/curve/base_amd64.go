//go:build !purego

package curve

import (
	"sync"

	"filippo.io/edwards25519/field"
)

// A base multiplication is one addition for each window and no doubling. With u[i] the windows of
// the scalar k + (2^258 − 1)/2, k = Σ (u[i] − 31.5)·64^i. No term is zero and the terms are
// symmetric, so a window needs only the 32 entries (j + ½)·64^i·B, which fit four registers.
const (
	baseWindowBits  = 6
	baseWindowCount = 43
)

// baseTable takes 161 KiB, which a heap object of its own aligns.
type baseTable struct {
	windows [baseWindowCount]baseWindow
	offset  Scalar
}

var getBaseTable = sync.OnceValue(func() *baseTable {
	table := new(baseTable)
	one, _ := new(Scalar).SetCanonicalBytes((&[32]byte{1})[:])
	half := new(Scalar).Invert(new(Scalar).Add(one, one))
	power, _ := new(Scalar).SetUniformBytes((&[64]byte{32: 1 << (baseWindowBits*baseWindowCount - 256)})[:])
	table.offset.Multiply(power.Subtract(power, one), half)

	first := new(Point).ScalarBaseMult(half)
	for i := range table.windows {
		entry, step := *first, new(Point).Double(first)
		for j := range len(table.windows[i][0][0]) {
			setBaseEntry(&table.windows[i], j, &entry)
			entry.Add(&entry, step)
		}
		for range baseWindowBits {
			first.Double(first)
		}
	}
	return table
})

func setBaseEntry(window *baseWindow, index int, point *Point) {
	x, y, z, t := point.ExtendedCoordinates()
	z.Invert(z)
	addend := [...]*field.Element{new(field.Element).Subtract(y, x), y.Add(y, x), t.Multiply(t, curve2D)}
	for coordinate, value := range addend {
		for i, limb := range convertElement(value.Multiply(value, z)) {
			window[coordinate][i][index] = limb
		}
	}
}

// addBaseMultiples adds scalars[i]·B to lane i of the sum, in constant time.
func (a *wideAccumulator) addBaseMultiples(scalars []Scalar) {
	table := getBaseTable()
	var digits [baseWindowCount]digitVector
	for lane := range scalars {
		shifted := new(Scalar).Add(&scalars[lane], &table.offset)
		setDigits(digits[:], lane, baseWindowBits, loadWords((*[32]byte)(shifted.Bytes())))
	}
	for i := range digits {
		lookUpBase(&a.addend, &table.windows[i], &digits[i])
		addWideAffine(&a.sum, &a.addend)
	}
	clear(digits[:])
}

// setDigits sets one lane of digits to the windows of value, each minus half its range.
func setDigits(digits []digitVector, lane int, width uint, value [4]uint64) {
	w0, w1, w2, w3 := value[0], value[1], value[2], value[3]
	for i := range digits {
		digits[i][lane] = int8(w0&(1<<width-1)) - 1<<(width-1)
		w0, w1, w2, w3 = w0>>width|w1<<(64-width), w1>>width|w2<<(64-width), w2>>width|w3<<(64-width), w3>>width
	}
}
