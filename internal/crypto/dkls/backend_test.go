package dkls

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func forEachBackend(t *testing.T, test func(*testing.T, backend)) {
	for _, b := range listBackends() {
		t.Run(fmt.Sprintf("%T", b), func(t *testing.T) { test(t, b) })
	}
}

func TestBackendTransposesEveryBit(t *testing.T) {
	columns, random := new(matrix), rand.NewChaCha8([32]byte{1})
	for index := range columns {
		_, _ = random.Read(columns[index][:])
	}
	forEachBackend(t, func(t *testing.T, b backend) {
		for _, instance := range []int{0, batchSize - 1} {
			var rows [otCount]block
			b.transposeRows(&rows, columns, instance)
			for row := range rows {
				for index := range columns {
					if getBit(rows[row][:], index) != getBit(columns[index][:], instance*otCount+row) {
						t.Fatalf("instance %d: row %d differs from column %d", instance, row, index)
					}
				}
			}
		}
	})
}

// The portable backend encrypts with crypto/aes.
func TestBackendsExpandRowsEqually(t *testing.T) {
	forEachBackend(t, func(t *testing.T, b backend) {
		random := &generator{}
		for range 20 {
			var rows [otCount]block
			for row := range rows {
				rows[row] = random.generateBlock()
			}
			var actual, expected rowPads
			key := random.generateBlock()
			b.expandRows(&actual, key, &rows)
			portableBackend{}.expandRows(&expected, key, &rows)
			if actual != expected {
				t.Fatalf("the pads differ for key %x", key)
			}
		}
	})
}

func TestBackendsComputeDigitTreesEqually(t *testing.T) {
	forEachBackend(t, func(t *testing.T, b backend) {
		random := rand.NewChaCha8([32]byte{2})
		for range 20 {
			var actual groupNodes
			var keys groupBlocks
			var digits, swapMasks groupWords
			_, _ = random.Read(getBytes(&actual))
			_, _ = random.Read(getBytes(&keys))
			for tree := range digits {
				digit, mask := random.Uint64()%digitRadix, -(random.Uint64() & 1)
				digits[tree], swapMasks[tree] = [2]uint64{digit, digit}, [2]uint64{mask, mask}
			}
			expected, count := actual, 2<<(random.Uint64()%(digitBits-1))
			if b.expandLevel(&actual, count, &keys, &swapMasks) != (portableBackend{}).expandLevel(&expected, count, &keys, &swapMasks) || actual != expected {
				t.Fatalf("a level of %d nodes differs", count)
			}
			if b.sumPads(&actual, &keys, &digits) != (portableBackend{}).sumPads(&actual, &keys, &digits) {
				t.Fatalf("the sums differ for digits %v", digits)
			}
		}
	})
}
