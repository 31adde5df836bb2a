//go:build !purego

package curve

import (
	"crypto/sha512"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The library subtracts by adding 2p, so a limb above that of 2p would underflow, although it is
// below 2^52. Decoding x = 0 with the sign bit set returns exactly 2p.
func TestResultsAreValidSubtrahendsOfTheLibrary(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		random, encodings := rand.NewChaCha8([32]byte{2}), curvetest.ListEdgeEncodings()
		decoded := make([]Point, len(encodings))
		VarTimeDecode(decoded, make([]bool, len(encodings)), encodings)
		sums, cofactored, products, combinations := slices.Clone(decoded), slices.Clone(decoded), slices.Clone(decoded), slices.Clone(decoded[:12])
		Add(sums, decoded)
		MultiplyByCofactor(cofactored)
		MultiplyBase(products, generateScalars(random, len(products)))
		VarTimeCombine(combinations, nil, generateScalars(random, 12), decoded[:12])
		for index, point := range slices.Concat(decoded, sums, cofactored, products, combinations) {
			for _, coordinate := range viewLimbs(&point) {
				if coordinate[0] > 2*(limbMask-18) || slices.Max(coordinate[1:]) > 2*limbMask {
					t.Fatalf("result %d has limbs %x, expected none above those of 2p", index, coordinate)
				}
			}
		}
	})
}

// computeEveryOperation returns encodings that depend on each operation, for a batch of size items.
func computeEveryOperation(b backend, seed byte, size int) [][32]byte {
	random := rand.NewChaCha8([32]byte{seed, byte(size)})
	points, scalars := generatePoints(random, 3*size), generateScalars(random, 3*size)
	results, encodings := make([]Point, 3*size), make([][32]byte, 3*size)
	b.multiplyBase(results[:size], scalars[:size])
	b.varTimeCombine(results[size:2*size], scalars[:size], scalars[size:2*size], points[:size])
	b.varTimeCombine(results[2*size:], nil, scalars, points)
	b.varTimeSum(&results[0], scalars[:size], slices.Clone(results[:size]))
	b.encode(encodings, nil, results)
	b.varTimeDecode(results, make([]bool, 3*size), encodings)
	b.add(results, points)
	b.multiplyByCofactor(results[size:])
	b.encode(encodings, nil, results)
	return encodings
}

// usePoisonedWorkspaces empties the pool and fills each new workspace with value. The function that
// it returns lists those workspaces.
func usePoisonedWorkspaces(t *testing.T, value byte) (listWorkspaces func() []*workspace) {
	var created []*workspace
	resetPool := func(create func() any) {
		workspaces.New = create
		runtime.GC()
		runtime.GC() // A pool drops its items in the second collection.
	}
	original := workspaces.New
	t.Cleanup(func() { resetPool(original) })
	resetPool(func() any {
		w := new(workspace)
		memory := unsafe.Slice((*byte)(unsafe.Pointer(w)), unsafe.Sizeof(*w)) // A workspace holds no pointer.
		for i := range memory {
			memory[i] = value
		}
		created = append(created, w)
		return w
	})
	return func() []*workspace { return created }
}

// The lanes that a batch does not fill hold what earlier calls left.
func TestUnusedLanesDoNotAffectResults(t *testing.T) {
	slowtest.SkipIfShort(t)
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		for size := 1; size <= 2*laneCount+1; size++ {
			expected := computeEveryOperation(portableBackend{}, 0, size)
			for _, value := range []byte{0, 0xff} {
				usePoisonedWorkspaces(t, value)
				if actual := computeEveryOperation(vectorBackend{}, 0, size); !slices.Equal(actual, expected) {
					t.Errorf("size %d with a workspace of %#x: results are %x, expected %x", size, value, actual, expected)
				}
			}
		}
	})
}

func TestSecretsLeaveNoTraceInWorkspaces(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		random, listWorkspaces := rand.NewChaCha8([32]byte{3}), usePoisonedWorkspaces(t, 0)
		for size := 1; size <= laneCount+1; size++ {
			var hasher Hasher
			for range size {
				hasher.Append(curvetest.GenerateBytes(random, sha512.BlockSize))
			}
			scalars := make([]Scalar, size)
			hasher.SumScalars(scalars)
			MultiplyBase(make([]Point, size), scalars)
			for _, w := range listWorkspaces() {
				memory := unsafe.Slice((*byte)(unsafe.Pointer(w)), unsafe.Sizeof(*w))
				if offset := slices.IndexFunc(memory, func(value byte) bool { return value != 0 }); offset >= 0 {
					t.Fatalf("size %d: the workspace has a nonzero byte at offset %d", size, offset)
				}
			}
			if slices.Max(hasher.buffer[:cap(hasher.buffer)]) != 0 || slices.ContainsFunc(hasher.digests, func(digest [64]byte) bool { return digest != [64]byte{} }) {
				t.Fatalf("size %d: the hasher keeps a message or a digest", size)
			}
		}
	})
}

// runAtStackDepth calls run below depth frames, so the stack grows at another call each time.
func runAtStackDepth(depth int, run func()) {
	if depth == 0 {
		run()
		return
	}
	var frame [128]byte
	runAtStackDepth(depth-1, run)
	runtime.KeepAlive(&frame)
}

// Each collection sends preemption signals, scans and shrinks stacks, and empties the pool.
func TestResultsSurviveCollectionsAndStackGrowth(t *testing.T) {
	curvetest.RunVectorBackends(t, func(t *testing.T) {
		var isFinished atomic.Bool
		var collector, workers sync.WaitGroup
		collector.Go(func() {
			for !isFinished.Load() {
				runtime.GC()
			}
		})
		for size := 1; size <= laneCount; size++ {
			expected := computeEveryOperation(portableBackend{}, 1, size)
			for depth := range 40 {
				workers.Go(func() {
					runAtStackDepth(depth, func() {
						if actual := computeEveryOperation(vectorBackend{}, 1, size); !slices.Equal(actual, expected) {
							t.Errorf("size %d at depth %d: results are %x, expected %x", size, depth, actual, expected)
						}
					})
				})
			}
			workers.Wait()
		}
		isFinished.Store(true)
		collector.Wait()
	})
}
