package state

import (
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// PrefetchWindow is the number of commands whose state fits a core's cache with room to spare.
const PrefetchWindow = 32

// PrefetchWallets loads the cached wallets of up to PrefetchWindow requests into the CPU cache, with all that a preparation
// reads. Each loop follows one pointer further, so that the misses overlap. Hashes stand in for keys.
func (l *Loader) PrefetchWallets(requests []*logformat.Request) {
	var buffer [PrefetchWindow]hashtable.Hash
	hashes := buffer[:len(requests)]
	for i, request := range requests {
		hashes[i] = hashtable.HashKey(request.Business)
	}
	for i, b := range l.Businesses.prefetchValues(hashes, prefetch.Value) {
		if b != nil {
			prefetch.String(b.ID)
			hashes[i] = hashtable.HashKey(WalletKey{b.Number, requests[i].Wallet})
		}
	}
	for i, w := range l.Wallets.prefetchValues(hashes, prefetch.Value) {
		if w != nil {
			prefetch.String(w.ID)
			w.mutex.Lock()
			prefetch.Value(w.Policy)
			prefetch.Slice(w.Accounts.Payees)
			hashes[i] = hashtable.HashKey(w.Key.Batch)
			w.mutex.Unlock()
		}
	}
	for _, k := range l.KeyBatches.prefetchValues(hashes, prefetch.Value) {
		if k != nil {
			prefetch.Value(&k.Resharings)
		}
	}
}

// prefetchValues returns the values that probably have hashes. Any goroutine may call it.
func (c *cache[K, V]) prefetchValues(hashes []hashtable.Hash, prefetchValue func(V)) (values [PrefetchWindow]V) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, hash := range hashes {
		c.entries.Prefetch(hash)
	}
	for i, hash := range hashes {
		values[i] = c.entries.Peek(hash)
		prefetchValue(values[i])
	}
	return values
}

// PrefetchFinalKey starts to load what UpdateLookup and AddFinalKey read.
func (s *Store) PrefetchFinalKey(key IndexKey) { s.generation.finalKeys.Prefetch(key.Hash()) }

// PrefetchSeal starts to load the seal and the evaluation that p usually has. It reads no field.
func (p *Payment) PrefetchSeal() {
	prefetch.Value(&p.Seal)
	prefetch.Value(&p.SealedEvaluation)
	prefetch.Value(&p.PublishedSeal)
	prefetch.Value(&p.firstEvaluation)
	prefetch.Value(&p.InlineSeal)
	prefetch.Value(&p.data)
}

// PrefetchKeyBatches starts to load what a signer reads of the key batches of up to PrefetchWindow payments, which may be nil.
func (l *Loader) PrefetchKeyBatches(payments []*Payment) {
	hashes := make([]hashtable.Hash, 0, PrefetchWindow)
	for _, p := range payments {
		if p != nil {
			hashes = append(hashes, hashtable.HashKey(p.Evaluation.Key.Batch))
		}
	}
	for _, k := range l.KeyBatches.prefetchValues(hashes, prefetch.Value) {
		if k != nil {
			prefetch.Value(&k.KeyEpoch)
			prefetch.Value(&k.DealingAttempt)
			prefetch.Value(&k.Root)
		}
	}
}
