//go:build !purego

package secp

import (
	"slices"
	"sync"

	"github.com/cuvane/cuvane/internal/crypto/curve/simd"
)

func selectBackend() backend {
	if simd.Active == simd.Portable {
		return portableBackend{}
	}
	return vectorBackend{}
}

// vectorBackend computes eight lanes in each call of a kernel. Lanes that a batch does not fill
// are computed too, and their results are ignored.
type vectorBackend struct{}

// maxInversionBatch is the number of vectors that share one inversion.
const maxInversionBatch = 16

// workspace holds all the vectors of one call. A heap object of this size starts on a page boundary, so
// none of them crosses a cache line.
type workspace struct {
	addend     pointVector
	multiples  multipleTable
	results    [maxInversionBatch]pointVector
	prefixes   [maxInversionBatch + 1]fieldVector // prefixes[i] is the product of the Z of results[:i]
	power      powerState
	windowSums [windowCount]pointVector

	digits [2][baseWindowCount]digitVector
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func acquireWorkspace() *workspace { return workspaces.Get().(*workspace) }

// release erases the last values that depend on a scalar, and returns w to the pool.
func (w *workspace) release() {
	w.addend, w.results[0], w.power = pointVector{}, pointVector{}, powerState{}
	clear(w.digits[:])
	workspaces.Put(w)
}

// computePoints fills points by one call of compute for each run of up to eight, from start to end.
func computePoints(points []Point, compute func(w *workspace, result *pointVector, start, end int)) {
	w := acquireWorkspace()
	defer w.release()
	start := 0
	for chunk := range slices.Chunk(points, maxInversionBatch*laneCount) {
		for i := range countVectors(len(chunk)) {
			w.results[i] = identityVector
			compute(w, &w.results[i], start, min(start+laneCount, len(points)))
			start += laneCount
		}
		w.storeResults(chunk)
	}
}

func countVectors(itemCount int) int { return (itemCount + laneCount - 1) / laneCount }

func (vectorBackend) multiplyBase(products []Point, scalars []Scalar) {
	computePoints(products, func(w *workspace, product *pointVector, start, end int) {
		w.addBaseMultiples(product, scalars[start:end])
	})
}

func (vectorBackend) sum(sums, terms []Point) {
	termCount := len(terms) / len(sums)
	computePoints(sums, func(w *workspace, sum *pointVector, start, end int) {
		for term := range termCount {
			for lane := range end - start {
				loadPoint(&w.addend, lane, &terms[(start+lane)*termCount+term])
			}
			addPoints(sum, &w.addend)
		}
	})
}

func (vectorBackend) verifyEquations(isValid []bool, equations []Equation) {
	w := acquireWorkspace()
	defer w.release()
	difference := &w.results[0]
	for chunk := range slices.Chunk(equations, laneCount) {
		var scalars, baseScalars [laneCount]Scalar
		for lane := range chunk {
			scalars[lane], baseScalars[lane] = chunk[lane].Scalar, chunk[lane].BaseScalar
			loadPoint(difference, lane, &chunk[lane].Point)
		}
		w.multiplyPoints(difference, scalars[:len(chunk)])
		w.addBaseMultiples(difference, baseScalars[:len(chunk)])
		for lane := range chunk {
			loadPoint(&w.addend, lane, &chunk[lane].Expected)
		}
		subtractField(&w.addend[1], &zeroVector, &w.addend[1])
		addPoints(difference, &w.addend)
		reduceField(&difference[2], &difference[2])
		for lane := range chunk {
			isValid[lane] = isLaneZero(&difference[2], lane)
		}
		isValid = isValid[len(chunk):]
	}
}
