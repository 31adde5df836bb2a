package state

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/policy"
)

func TestBusyCacheTakesTheBudgetOfAnIdleOne(t *testing.T) {
	const capacity, workingSetSize = 1000, 800
	budget := NewCacheBudget(capacity * CacheUnitSize)
	idle, busy := &newCaches(budget).Wallets, &newCaches(budget).Wallets
	idle.handleEviction, busy.handleEviction = nil, nil
	for number := range uint32(capacity) {
		idle.Put(&Wallet{Policy: new(policy.Wallet), WalletKey: WalletKey{BusinessNumber: number}, IsDirty: number == 0}, 0)
	}
	var missCount int
	for range 20 {
		missCount = 0
		for number := range uint32(workingSetSize) {
			if _, found := busy.Get(WalletKey{BusinessNumber: number}); !found {
				missCount++
				busy.Put(&Wallet{Policy: new(policy.Wallet), WalletKey: WalletKey{BusinessNumber: number}}, 0)
			}
			busy.Trim()
			idle.Trim()
			if cost := budget.costs[classWallets].Load() / CacheUnitSize; cost > capacity*101/100 || cost != int64(idle.entries.Len()+busy.entries.Len()) {
				t.Fatalf("the budget counts %d for %d and %d values, expected about %d at most", cost, idle.entries.Len(), busy.entries.Len(), capacity)
			}
		}
	}
	if _, hasPinned := idle.Get(WalletKey{}); missCount > 0 || !hasPinned {
		t.Errorf("the last round had %d misses and the pinned value's presence is %t, expected 0 and true", missCount, hasPinned)
	}
}
