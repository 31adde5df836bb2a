package state

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// newStoreWithWallets returns a store with empty caches, whose disk has wallets. Every third has no counters.
func newStoreWithWallets(t *testing.T, cacheSize, walletCount int) *Store {
	s := newStoreWithCache(cacheSize)
	for number := range walletCount {
		w := newUsedWallet(s, number)
		s.SaveWalletRecord(w.WalletKey, w.WalletRecord)
		s.Set(s.MakeWalletKey(PrefixWalletPolicy, w.WalletKey), policy.AppendWallet(nil, &w.Policy.WalletPolicy))
		if number%3 != 0 {
			s.Set(s.MakeWalletKey(PrefixWalletCounters, w.WalletKey), w.AppendCounters(nil))
		}
	}
	if err := s.CommitWrites(s.Reader.(disk.State).NewBatch()); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *Store) preloadAllWallets() (callCount int) {
	for scan, hasMore := new(WalletScan), true; hasMore; callCount++ {
		hasMore = s.PreloadWallets(scan)
	}
	return callCount
}

func TestPreloadedWalletsEqualTheStoredOnes(t *testing.T) {
	const walletCount = 2*maxScannedWallets + 7
	s := newStoreWithWallets(t, 1<<30, walletCount)
	if callCount := s.preloadAllWallets(); callCount != 3 || s.packedWallets.index.Len() != walletCount {
		t.Fatalf("%d calls packed %d wallets, expected 3 and %d", callCount, s.packedWallets.index.Len(), walletCount)
	}
	for number := range walletCount {
		key := newUsedWallet(s, number).WalletKey
		expected, _ := s.readWallet(key)
		if actual, _ := s.unpackWallet(key, s.packedWallets.peek(key)); !reflect.DeepEqual(actual, expected) || s.Err != nil {
			t.Fatalf("wallet %d is %+v, expected %+v, error %v", number, actual, expected, s.Err)
		}
	}
}

func TestPreloadEndsBeforeTheBudgetIsFull(t *testing.T) {
	const cacheSize = 2 << 20
	s := newStoreWithWallets(t, cacheSize, 10*maxScannedWallets)
	if s.preloadAllWallets(); s.packedWallets.cost < cacheSize/2 || s.packedWallets.cost > cacheSize {
		t.Errorf("the preload took %d of %d bytes", s.packedWallets.cost, cacheSize)
	}
}

func TestPreloadKeepsUnflushedChanges(t *testing.T) {
	s, b := newStoreWithWallets(t, 1<<30, 4), &Business{Number: 1}
	s.LoadWallet(b, "0").LastPayment = 8
	packed := newUsedWallet(s, 1)
	packed.LastPayment = 8
	s.packWallet(packed)
	closed, frozen := newUsedWallet(s, 2), newUsedWallet(s, 3)
	closed.IsClosed, frozen.Policy.Frozen = true, true
	s.SaveWalletRecord(closed.WalletKey, closed.WalletRecord)
	s.Set(s.MakeWalletKey(PrefixWalletPolicy, frozen.WalletKey), policy.AppendWallet(nil, &frozen.Policy.WalletPolicy))
	s.preloadAllWallets()
	if s.packedWallets.peek(WalletKey{1, "0"}) != nil {
		t.Error("a wallet is both an object and packed")
	}
	if s.LoadWallet(b, "1").LastPayment != 8 || !s.LoadWallet(b, "2").IsClosed || !s.LoadWallet(b, "3").Policy.Frozen {
		t.Error("the preload replaced a wallet by its flushed form")
	}
}

// counterlessReader fails every scan of the counters.
type counterlessReader struct{ disk.Reader }

func (r counterlessReader) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	if lower[0] == PrefixWalletCounters {
		return errors.New("injected read error")
	}
	return r.Reader.Scan(lower, upper, descending, visit)
}

// A wallet without its counters could spend its cap again.
func TestFailedScanPreloadsNoWallet(t *testing.T) {
	s := newStoreWithWallets(t, 1<<30, 3)
	s.Reader = counterlessReader{s.Reader}
	if s.preloadAllWallets(); s.packedWallets.index.Len() != 0 || s.Err != nil {
		t.Errorf("%d wallets are packed, and the store's error is %v", s.packedWallets.index.Len(), s.Err)
	}
}

func TestLargeWalletIsNeverPacked(t *testing.T) {
	s := newStoreWithWallets(t, 1<<30, 1)
	large := newUsedWallet(s, 0)
	large.Policy.Payees = slices.Repeat(large.Policy.Payees, 1000)
	s.Set(s.MakeWalletKey(PrefixWalletPolicy, large.WalletKey), policy.AppendWallet(nil, &large.Policy.WalletPolicy))
	if err := s.CommitWrites(s.Reader.(disk.State).NewBatch()); err != nil {
		t.Fatal(err)
	}
	s.preloadAllWallets()
	s.packWallet(large)
	preloaded, isCached := s.Wallets.find(large.WalletKey)
	if !isCached || !slices.Equal(preloaded.Policy.Payees, large.Policy.Payees) || s.packedWallets.index.Len() != 0 {
		t.Fatalf("isCached is %v, and %d wallets are packed", isCached, s.packedWallets.index.Len())
	}
	if expected := 8000 * (33 + 8); s.Wallets.cost != expected {
		t.Errorf("the wallet costs %d bytes, expected %d", s.Wallets.cost, expected)
	}
}
