package bufferpool

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAcquiredSlicesAreZeroAndDisjoint(t *testing.T) {
	var pool SlicePool[int]
	pool.Release(nil)
	pool.Release(pool.Acquire(1<<20 + 1))
	random, held := rand.New(rand.NewPCG(1, 1)), make([][]int, 8)
	for range 5000 {
		index, length := random.IntN(len(held)), random.IntN(70)
		if slices.ContainsFunc(held[index], func(item int) bool { return item != index+1 }) {
			t.Fatalf("slice %d has changed to %v", index, held[index])
		}
		pool.Release(held[index])
		if held[index] = pool.Acquire(length); !slices.Equal(held[index], make([]int, length)) {
			t.Fatalf("Acquire(%d) returned %v", length, held[index])
		}
		for i := range held[index] {
			held[index][i] = index + 1
		}
	}
}
