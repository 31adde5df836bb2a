package state

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"unsafe"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func newStoreWithCache(size int) *Store {
	return new(NewStore(memorydisk.New().State(), Environment{Chains: map[api.Chain]chain.Chain{api.ChainSolana: solana.New()}}, NewCacheBudget(size)))
}

// newUsedWallet returns a wallet of business 1 that has paid two of its eight payees.
func newUsedWallet(s *Store, number int) *Wallet {
	document := &api.WalletPolicy{Version: 3, Agents: []api.Key{{1}}, DailyCap: api.Amount(number)}
	for i := range byte(8) {
		document.Payees = append(document.Payees, api.Address{Chain: api.ChainSolana, Bytes: [32]byte{i, byte(number)}})
	}
	w := NewWallet(WalletKey{1, fmt.Sprint(number)}, WalletRecord{
		ChainID: api.ChainSolana, Chain: s.Chains[api.ChainSolana], Key: KeyRef{Batch: 2, Index: 5}, Address: api.Address{Chain: api.ChainSolana},
	}, policy.AppendWallet(nil, document))
	w.LastPayment = 7
	for _, payee := range []int{6, 1} {
		intent := &api.Intent{Payee: document.Payees[payee], Amount: 5}
		w.MakeTransfer(intent)
		w.Spending.Charge(w.Policy, intent, 1<<40)
	}
	return w
}

func TestCachePacksWalletsBeforeItDropsAny(t *testing.T) {
	const capacity, walletCount = 500, 1100
	s, b := newStoreWithCache(capacity*CacheUnitSize), &Business{Number: 1}
	for number := range walletCount {
		s.Wallets.Put(newUsedWallet(s, number), 0)
		s.TrimCaches()
	}
	for number := range walletCount { // The disk has none of them.
		expected := newUsedWallet(s, number)
		if number%2 == 0 {
			s.Loader.FindWallet(b, expected.ID)
		}
		actual := s.LoadWallet(b, expected.ID)
		if actual != nil {
			expected.cacheEntry = actual.cacheEntry
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("wallet %d is %+v, expected %+v", number, actual, expected)
		}
		if s.TrimCaches(); s.Wallets.cost+s.packedWallets.cost > capacity*CacheUnitSize*105/100 {
			t.Fatalf("the caches hold %d bytes, expected about %d at most", s.Wallets.cost+s.packedWallets.cost, capacity*CacheUnitSize)
		}
	}
}

func TestChangedRecordInvalidatesAnUnpackedWallet(t *testing.T) {
	s, b := newStoreWithCache(1<<20), &Business{Number: 1}
	w := newUsedWallet(s, 1)
	s.Set(s.MakeWalletKey(PrefixWalletPolicy, w.WalletKey), policy.AppendWallet(nil, &w.Policy.WalletPolicy))
	s.packWallet(w)
	s.Loader.FindWallet(b, w.ID)
	w.IsClosed = true
	s.SaveWalletRecord(w.WalletKey, w.WalletRecord)
	if !s.LoadWallet(b, w.ID).IsClosed {
		t.Error("LoadWallet returned the record from before SaveWalletRecord")
	}
}

func TestWalletsBeyondTheObjectCountArePacked(t *testing.T) {
	const maxObjectCount, walletCount, busyCount = 100, 1000, 20
	s, b := newStoreWithCache(1<<30), &Business{Number: 1}
	s.Wallets.budget.maxWalletObjectCount = maxObjectCount
	for number := range walletCount {
		s.Wallets.Put(newUsedWallet(s, number), 0)
		s.Wallets.Get(WalletKey{1, fmt.Sprint(number % busyCount)})
		s.TrimCaches()
	}
	if count := s.Wallets.entries.Len(); count < maxObjectCount || count > maxObjectCount*11/10 {
		t.Errorf("%d wallets are objects, expected about %d", count, maxObjectCount)
	}
	for number := range walletCount { // The disk has none of them.
		id := fmt.Sprint(number)
		if _, isObject := s.Wallets.peek(WalletKey{1, id}); !isObject && number < busyCount {
			t.Errorf("the busy wallet %s is packed", id)
		}
		if w := s.LoadWallet(b, id); w == nil || w.Policy.DailyCap != api.Amount(number) {
			t.Fatalf("wallet %s is %+v", id, w)
		}
	}
}

func TestSmallWalletIsOneAllocationOfACacheUnit(t *testing.T) {
	s := newStoreWithCache(1 << 20)
	used := newUsedWallet(s, 1)
	s.packWallet(used)
	packed, intent := s.packedWallets.peek(used.WalletKey), &api.Intent{Payee: used.Policy.Payees[3], Amount: 5}
	count := testing.AllocsPerRun(10, func() {
		w, _ := s.unpackWallet(used.WalletKey, packed)
		w.MakeTransfer(intent)
		w.Reservations.Add(intent)
		w.Spending.Charge(w.Policy, intent, 1<<40+1)
	})
	const allocationHeaderSize = 8
	if size := unsafe.Sizeof(walletBuffer{}) + allocationHeaderSize; count != 1 || size > CacheUnitSize {
		t.Errorf("a wallet takes %.0f allocations and %d bytes, expected 1 and at most %d", count, size, CacheUnitSize)
	}
}

// BenchmarkLoadPackedWallet measures a miss in the cache of objects, with the eviction that follows.
func BenchmarkLoadPackedWallet(b *testing.B) {
	const walletCount = 400_000
	s, business := newStoreWithCache(1<<30), &Business{Number: 1}
	template := newUsedWallet(s, 0)
	storedPolicy, ids := policy.AppendWallet(nil, &template.Policy.WalletPolicy), make([]string, walletCount)
	for number := range ids {
		ids[number] = fmt.Sprint(number)
		w := NewWallet(WalletKey{1, ids[number]}, template.WalletRecord, storedPolicy)
		w.Accounts.own, w.Accounts.Payees = template.Accounts.own, append(w.Accounts.Payees, template.Accounts.Payees...)
		s.Wallets.Put(w, 0)
		s.TrimCaches()
	}
	b.ReportAllocs()
	for random := rand.New(rand.NewPCG(1, 1)); b.Loop(); s.TrimCaches() {
		id := ids[random.IntN(walletCount)]
		s.Loader.FindWallet(business, id)
		if s.LoadWallet(business, id) == nil {
			b.Fatalf("wallet %s has left the caches", id)
		}
	}
}
