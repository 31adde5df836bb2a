package state

import (
	"bytes"

	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// A wallet stores the highest request ID of its final payments, under record.TagHighestID. A higher one is in no index, so
// IDs that sort by time take no read (journal/dense-filters.md). A wallet without that field has no such bound.

// An idRank orders request IDs by their length, and then by their first bytes. So counters without leading zeros ascend too.
type idRank [33]byte

func rankID(requestID string) (rank idRank) {
	rank[0] = byte(len(requestID))
	copy(rank[1:], requestID)
	return rank
}

// IsAboveFinalIDs reports whether w is known to have no final payment with requestID. If any goroutine but the ledger's calls it,
// the result is only a prediction.
func (w *Wallet) IsAboveFinalIDs(requestID string) bool {
	rank := rankID(requestID)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.highestID[0] != 0 && bytes.Compare(rank[:], w.highestID[:]) > 0
}

// AddFinalID must follow each new request key of w, which must be dirty. isFirst says that w has no other such key.
func (w *Wallet) AddFinalID(requestID string, isFirst bool) {
	if isFirst || w.IsAboveFinalIDs(requestID) {
		w.mutex.Lock()
		w.highestID = rankID(requestID)
		w.mutex.Unlock()
		w.CounterFields = w.CounterFields.With(record.TagHighestID, w.highestID[:min(1+len(requestID), len(w.highestID))])
	}
}

// Defer keeps Loader.LookUpKey from reading the disk if lookup.Key is that of requestID in w, and will probably prove to be new.
func (lookup *KeyLookup) Defer(w *Wallet, requestID *string) (isDeferred bool) {
	if isDeferred = w.IsAboveFinalIDs(*requestID); isDeferred {
		lookup.wallet, lookup.requestID = w, requestID
	}
	return isDeferred
}

// isProvenNew asks the current wallet of a deferred lookup.
func (s *Store) isProvenNew(lookup *KeyLookup) bool {
	w := lookup.wallet
	//guard:reject I3 ledger.TestDeferredLookupFindsAPaymentThatBecameFinal only=TryUse
	if w != nil && !w.TryUse() {
		w = s.loadWalletByKey(w.WalletKey)
	}
	//guard:require I3 ledger.TestDeferredLookupFindsAPaymentThatBecameFinal only=IsAboveFinalIDs
	return w != nil && w.IsAboveFinalIDs(*lookup.requestID)
}
