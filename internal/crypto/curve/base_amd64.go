//go:build !purego

package curve

import (
	"math/bits"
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

func (vectorBackend) multiplyBase(products []Point, scalars []Scalar) {
	w := acquireWorkspace()
	defer w.release()
	for start := 0; start < len(products); start += laneCount {
		copy(products[start:], w.multiplyBaseLanes(getChunk(scalars, start, laneCount)))
	}
	// A partial sum of a few windows would reveal their digits.
	w.wide.sum, w.wide.addend = pointVector{}, pointVector{}
	clear(w.partialSums[:])
}

// multiplyBaseLanes returns the products of up to eight scalars, in partialSums. If the scalars
// fill at most half of the lanes, they are repeated in groups of lanes that share out the windows.
func (w *workspace) multiplyBaseLanes(scalars []Scalar) []Point {
	table, groupSize := getBaseTable(), 1<<bits.Len(uint(len(scalars)-1))
	var integers integerVector
	for index := range scalars {
		shifted := new(Scalar).Add(&scalars[index], &table.offset)
		for i, word := range loadWords((*[32]byte)(shifted.Bytes())) {
			for lane := index; lane < laneCount; lane += groupSize {
				integers[i][lane] = word
			}
		}
	}
	digits := w.digits[0][:baseWindowCount]
	extractDigits(&digits[0], &integers, baseWindowBits, baseWindowCount)

	w.wide.reset()
	for window := 0; window < baseWindowCount; {
		if (baseWindowCount-window)*groupSize < laneCount {
			w.wide.addend = identityAddendVector // for the groups that have no window left
		}
		for lane := 0; lane < laneCount && window < baseWindowCount; lane, window = lane+groupSize, window+1 {
			lookUpBase(&w.wide.addend, &table.windows[window], &digits[window], (1<<groupSize-1)<<lane)
		}
		addWideAffine(&w.wide.sum, &w.wide.addend)
	}
	clear(digits)

	w.wide.store(w.partialSums[:])
	for half := laneCount / 2; half >= groupSize; half /= 2 {
		w.wide.addPoints(w.partialSums[:half], w.partialSums[half:2*half])
	}
	return w.partialSums[:len(scalars)]
}
