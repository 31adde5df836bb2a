package state

import (
	"bytes"
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/codec"
)

const (
	// One call of PreloadWallets ends after maxScannedWallets, or once their policies have maxScannedBytes.
	maxScannedWallets, maxScannedBytes = 512, 512 << 10
	// preloadedEighths is the part of the budget up to which wallets are preloaded. The rest is for those that become objects.
	preloadedEighths = 6
)

// A WalletScan is the position of PreloadWallets. Its zero value is the start.
type WalletScan struct {
	// next is a key without its prefix.
	next     []byte
	hasEnded bool
}

// storedWallet holds the three stored values of a wallet. A wallet without payments has no counters.
type storedWallet struct{ record, counters, policy []byte }

// PreloadWallets caches the next stored wallets, and reports whether scan has more. It reads them in the order of their keys,
// which takes a fraction of the time that their first payments would (journal/many-wallets.md). It ends when the budget
// is nearly full, and at a read error, which it leaves to the calls that need that wallet.
func (s *Store) PreloadWallets(scan *WalletScan) (hasMore bool) {
	if budget := s.packedWallets.budget; scan.hasEnded || budget.sumCosts() >= budget.capacity*preloadedEighths/8 {
		scan.hasEnded = true
		return false
	}
	reader, start, size := s.Loader.newStore(s.Reader), scan.next, 0
	var keys []string
	wallets := make(map[string]*storedWallet, maxScannedWallets)
	scan.hasEnded = true
	reader.Scan([]byte{PrefixWalletPolicy}, start, false, func(key, value []byte) bool {
		if len(keys) == maxScannedWallets || size >= maxScannedBytes {
			scan.next, scan.hasEnded = bytes.Clone(key[1:]), false
			return false
		}
		keys, size = append(keys, string(key[1:])), size+len(value)
		wallets[keys[len(keys)-1]] = &storedWallet{policy: bytes.Clone(value)}
		return true
	})
	readValues := func(prefix byte, getField func(*storedWallet) *[]byte) {
		reader.Scan([]byte{prefix}, start, false, func(key, value []byte) bool {
			if w := wallets[string(key[1:])]; w != nil {
				*getField(w) = bytes.Clone(value)
			}
			return scan.hasEnded || bytes.Compare(key[1:], scan.next) < 0
		})
	}
	readValues(PrefixWallet, func(w *storedWallet) *[]byte { return &w.record })
	readValues(PrefixWalletCounters, func(w *storedWallet) *[]byte { return &w.counters })
	//guard:reject I9 TestFailedScanPreloadsNoWallet
	if reader.Err != nil {
		scan.hasEnded = true
		return false
	}
	for _, key := range keys {
		s.cacheStoredWallet(key, wallets[key])
	}
	return !scan.hasEnded
}

var emptyCounters = new(Wallet).AppendCounters(nil)

// cacheStoredWallet does nothing if the store has a later form of the wallet than the disk may.
func (s *Store) cacheStoredWallet(storedKey string, stored *storedWallet) {
	const numberSize = 4
	if len(storedKey) < numberSize || stored.record == nil {
		return
	}
	key := WalletKey{binary.BigEndian.Uint32([]byte(storedKey[:numberSize])), storedKey[numberSize:]}
	isWritten := func(prefix byte) bool {
		_, isBuffered := s.generation.writes[string(s.MakeWalletKey(prefix, key))]
		return isBuffered
	}
	_, isCached := s.Wallets.find(key)
	//guard:reject I9 TestPreloadKeepsUnflushedChanges
	if isCached || s.packedWallets.peek(key) != nil || isWritten(PrefixWallet) || isWritten(PrefixWalletPolicy) {
		return
	}
	if stored.counters == nil {
		stored.counters = emptyCounters
	}
	data := append(codec.AppendBytes(codec.AppendBytes(make([]byte, 0, CacheUnitSize/2), stored.record), stored.counters), stored.policy...)
	if data = append(data, make([]byte, len(accountCache{}.own))...); len(data) <= maxPackedSize {
		s.packedWallets.put(key, data)
	} else {
		s.Wallets.Put(s.unpackWallet(key, data))
	}
}
