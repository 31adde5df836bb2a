//go:build !purego

package curve

import (
	"math/bits"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/cuvane/cuvane/internal/lib/prefetch"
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

	first := new(Point).ScalarMult(half, edwards25519.NewGeneratorPoint()) // ScalarBaseMult would build its own table.
	for i := range table.windows {
		fillBaseWindow(&table.windows[i], first)
		for range baseWindowBits {
			first.Double(first)
		}
	}
	return table
})

// fillBaseWindow stores the odd multiples of first. They share one inversion, because a process's first signature waits for the table.
func fillBaseWindow(window *baseWindow, first *Point) {
	var entries [1 << (baseWindowBits - 1)]Point
	var earlierProducts [len(entries)]field.Element
	next, step, product := *first, new(Point).Double(first), new(field.Element).One()
	for i := range entries {
		entries[i], earlierProducts[i] = next, *product
		_, _, z, _ := next.ExtendedCoordinates()
		product.Multiply(product, z)
		next.Add(&next, step)
	}
	for i, inverse := len(entries)-1, product.Invert(product); i >= 0; i-- {
		setBaseEntry(window, i, &entries[i], new(field.Element).Multiply(inverse, &earlierProducts[i]))
		_, _, z, _ := entries[i].ExtendedCoordinates()
		inverse.Multiply(inverse, z)
	}
}

func setBaseEntry(window *baseWindow, index int, point *Point, zInverse *field.Element) {
	x, y, _, t := point.ExtendedCoordinates()
	addend := [...]*field.Element{new(field.Element).Subtract(y, x), y.Add(y, x), t.Multiply(t, curve2D)}
	for coordinate, value := range addend {
		for i, limb := range convertElement(value.Multiply(value, zInverse)) {
			window[coordinate][i].SetEntry(index, limb)
		}
	}
}

// maxBaseVectorCount is the number of vectors that share one pass over the table.
const maxBaseVectorCount = 8

// baseMultiplier computes the products of up to eight scalars. If they fill at most half of the
// lanes, they are repeated in groups of lanes that share out the windows.
type baseMultiplier struct {
	sum, addend pointVector
	digits      [windowCount]digitVector // more than are used, to keep the next vectors aligned
}

func getGroupSize(scalarCount int) int { return 1 << bits.Len(uint(scalarCount-1)) }

func (vectorBackend) multiplyBase(products []Point, scalars []Scalar) {
	w := acquireWorkspace()
	defer w.release()
	for start := 0; start < len(products); start += maxBaseVectorCount * laneCount {
		w.multiplyBase(products[start:], getChunk(scalars, start, maxBaseVectorCount*laneCount))
	}
}

// multiplyBase applies each window to all vectors in turn. The table is rarely in the cache, and
// that leaves time to prefetch the next window.
func (w *workspace) multiplyBase(products []Point, scalars []Scalar) {
	table, multipliers := getBaseTable(), w.base[:(len(scalars)+laneCount-1)/laneCount]
	for i := range multipliers {
		multipliers[i].reset(getChunk(scalars, i*laneCount, laneCount), &table.offset)
	}
	for window := range table.windows {
		if window+1 < baseWindowCount {
			prefetch.Value(&table.windows[window+1])
		}
		for i := range multipliers {
			multipliers[i].addWindow(table, window, getGroupSize(min(laneCount, len(scalars)-i*laneCount)))
		}
	}
	for i := range multipliers {
		count := min(laneCount, len(scalars)-i*laneCount)
		storePoints(w.partialSums[:], &multipliers[i].sum)
		for half := laneCount / 2; half >= count; half /= 2 {
			w.wide.addPoints(w.partialSums[:half], w.partialSums[half:2*half])
		}
		copy(products[i*laneCount:], w.partialSums[:count])
	}
	// A partial sum of a few windows would reveal their digits.
	w.wide.sum, w.wide.addend = pointVector{}, pointVector{}
	clear(w.partialSums[:])
	clear(multipliers)
}

func (m *baseMultiplier) reset(scalars []Scalar, offset *Scalar) {
	var integers integerVector
	for index := range scalars {
		shifted := new(Scalar).Add(&scalars[index], offset)
		for i, word := range loadWords((*[32]byte)(shifted.Bytes())) {
			for lane := index; lane < laneCount; lane += getGroupSize(len(scalars)) {
				integers[i][lane] = word
			}
		}
	}
	extractDigits(&m.digits[0], &integers, baseWindowBits, baseWindowCount)
	m.sum = identityVector
}

// addWindow looks up one window for the next group of lanes, and adds once every group has one.
func (m *baseMultiplier) addWindow(table *baseTable, window, groupSize int) {
	lane := window * groupSize % laneCount
	if lane == 0 && (baseWindowCount-window)*groupSize < laneCount {
		m.addend = identityAddendVector // for the groups that have no window left
	}
	lookUpBase(&m.addend, &table.windows[window], &m.digits[window], (1<<groupSize-1)<<lane)
	if lane+groupSize == laneCount || window == baseWindowCount-1 {
		addWideAffine(&m.sum, &m.addend)
	}
}
