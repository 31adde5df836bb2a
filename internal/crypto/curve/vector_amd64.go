//go:build !purego

package curve

import (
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

// workspace holds all the vectors of one call. Kernels are slower on vectors that cross cache
// lines, and Go cannot align a stack variable. A heap object of this size starts on a page
// boundary, and all its vectors come before any other field.
type workspace struct {
	wide     wideAccumulator
	decoding decodingState
	encoding encodingState
	power    powerState
	sha512   [8][laneCount]uint64
	rounds   [2][groupWindowCount]pointVector // of varTimeSum, for the lower and the upper half
	base     [maxBaseVectorCount]baseMultiplier
	narrow   narrowAccumulator

	digits      [maxTermCount][windowCount]digitVector
	partialSums [laneCount]Point
	pairScalars [2]Scalar
	pairPoints  [2]Point
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func acquireWorkspace() *workspace { return workspaces.Get().(*workspace) }

func (w *workspace) release() { workspaces.Put(w) }

// getChunk returns the elements of s from start, and at most size of them.
func getChunk[T any](s []T, start, size int) []T {
	return s[start:min(start+size, len(s))]
}

func (vectorBackend) add(sums, addends []Point) {
	w := acquireWorkspace()
	defer w.release()
	for start := 0; start < len(sums); start += laneCount {
		w.wide.addPoints(getChunk(sums, start, laneCount), getChunk(addends, start, laneCount))
	}
}

func (vectorBackend) multiplyByCofactor(points []Point) {
	w := acquireWorkspace()
	defer w.release()
	for start := 0; start < len(points); start += laneCount {
		chunk := getChunk(points, start, laneCount)
		loadPoints(&w.wide.sum, chunk)
		doubleWide(&w.wide.sum, 3)
		storePoints(chunk, &w.wide.sum)
	}
}
