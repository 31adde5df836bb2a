package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestPackedCacheAgreesWithAMap(t *testing.T) {
	const keyCount = 2000
	for seed, capacity := range []int{4 << 10, 256 << 10, 4 << 20, 1 << 30} {
		random, budget := rand.New(rand.NewPCG(uint64(seed), 0)), NewCacheBudget(capacity)
		cache, expected := &newCaches(budget).packedWallets, make(map[WalletKey][]byte)
		usedSize, mayEvict := 0, capacity < 1<<30
		for step := range 30_000 {
			key := WalletKey{uint32(random.IntN(2)), fmt.Sprint(random.IntN(keyCount / 2))}
			actual := cache.peek(key)
			if !bytes.Equal(actual, expected[key]) && (actual != nil || !mayEvict) {
				t.Fatalf("capacity %d, step %d: %v has %.20q, expected %.20q", capacity, step, key, actual, expected[key])
			}
			usedSize -= len(expected[key])
			if delete(expected, key); random.IntN(4) == 0 {
				cache.remove(key)
			} else {
				expected[key] = bytes.Repeat(fmt.Append(nil, step), 1+random.IntN(200)<<(9*(random.IntN(200)/199)))
				usedSize += len(expected[key])
				cache.put(key, expected[key])
			}
			cache.Trim()
			if maxCost := 2*(usedSize+32*len(expected)) + packedIndexCost*len(expected) + 10*maxChunkSize; cache.cost > maxCost {
				t.Fatalf("capacity %d, step %d: values of %d bytes cost %d, expected at most %d", capacity, step, usedSize, cache.cost, maxCost)
			}
		}
		cost := packedIndexCost * cache.index.Len()
		for _, chunk := range cache.chunks {
			cost += cap(chunk.records)
		}
		if budgetCost := budget.costs[classPackedWallets].Load(); int64(cost) != budgetCost || cost > capacity+10*maxChunkSize {
			t.Errorf("capacity %d: the cache takes %d bytes, and the budget counts %d", capacity, cost, budgetCost)
		}
	}
}
