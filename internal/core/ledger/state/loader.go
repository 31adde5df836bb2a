package state

import (
	"strings"
	"sync/atomic"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// A Loader reads what a Store will need, so that the Store's goroutine does not wait for the disk. It is safe for
// concurrent use. The Store checks each result against its later writes. After a failed read the Store repeats the
// read, so only it reports errors.
//
// Of a Business or a Wallet that a Loader returns, other goroutines may use only the ID, the number and the methods that
// say so.
type Loader struct {
	environment atomic.Pointer[Environment]
	reader      disk.Reader
	generation  atomic.Pointer[Generation]
	hasLostData atomic.Bool
	*caches
}

// GetGeneration returns the generation in which a read starts now.
func (l *Loader) GetGeneration() *Generation { return l.generation.Load() }

// newStore returns a store without caches and writes.
func (l *Loader) newStore(reader disk.Reader) *Store {
	return &Store{Environment: *l.environment.Load(), Reader: reader, KeyBuffer: make([]byte, 0, api.MaxIDLength)}
}

// FindBusiness returns nil unless the cache or the disk has the business.
func (l *Loader) FindBusiness(id string) *Business {
	if b, isCached := l.Businesses.peek(id); isCached {
		return b
	}
	id = strings.Clone(id)
	return l.Businesses.load(l, id, func(s *Store) (*Business, int) { return s.readBusiness(id) })
}

// FindWallet returns nil unless the cache or the disk has the wallet. b may be nil.
func (l *Loader) FindWallet(b *Business, id string) *Wallet {
	if b == nil {
		return nil
	}
	if w, isCached := l.Wallets.peek(WalletKey{b.Number, id}); isCached {
		return w
	}
	key := WalletKey{b.Number, strings.Clone(id)}
	return l.Wallets.load(l, key, func(s *Store) (*Wallet, int) {
		packed := l.packedWallets.peek(key)
		if packed == nil {
			return s.readWallet(key)
		}
		// Only its record can change while a wallet is packed.
		//guard:effect I9 TestChangedRecordInvalidatesAnUnpackedWallet
		s.Reader.(*readSet).addKey(s.MakeWalletKey(PrefixWallet, key))
		return s.unpackWallet(key, packed)
	})
}

// FindFinalKeyBatch returns nil unless the cache or the disk has the batch with its final PublicKeys. The disk can
// still have those that an unflushed complaint or switch discarded.
func (l *Loader) FindFinalKeyBatch(id logformat.KeyBatchID) *KeyBatch {
	//guard:require I9 ledger.TestLoaderReturnsNoKeyThatCanBeDiscarded only=IsFinal
	if k := l.findKeyBatch(id); k != nil && k.IsFinal() {
		return k
	}
	return nil
}

func (l *Loader) findKeyBatch(id logformat.KeyBatchID) *KeyBatch {
	k, isCached := l.KeyBatches.peek(id)
	if !isCached {
		k = l.KeyBatches.load(l, id, func(s *Store) (*cachedKeyBatch, int) { return s.readKeyBatch(id) })
	}
	return k.getKeyBatch()
}

// PreloadRetainedBatches prepares Store.IterateRetainedBatches for the batch with the given ID.
func (l *Loader) PreloadRetainedBatches(id logformat.KeyBatchID) {
	if origin := l.findKeyBatch(id); origin != nil {
		for _, resharing := range origin.Resharings {
			l.findKeyBatch(resharing.Batch)
		}
	}
}

// PreloadPayeeTotal prepares Store.LoadPayeeTotal.
func (l *Loader) PreloadPayeeTotal(w *Wallet, payee api.Address) {
	l.PreloadIndexValue(makePayeeTotalKey(w, payee))
}

// PreloadIndexValue prepares Store.Get of key.
func (l *Loader) PreloadIndexValue(key IndexKey) { l.preloadValue(key[:]) }

// PreloadBusinessValue prepares Store.Get of Store.MakeBusinessKey(prefix, b.Number).
func (l *Loader) PreloadBusinessValue(prefix byte, b *Business) {
	l.preloadValue(new(Store).MakeBusinessKey(prefix, b.Number))
}

type storedValue struct {
	data    []byte
	isFound bool
}

func (l *Loader) preloadValue(key []byte) {
	l.values.mutex.Lock()
	p := l.values.startPreload(l, string(key))
	l.values.mutex.Unlock()
	p.await(l, func(s *Store) (value storedValue, size int) {
		value.data, value.isFound = s.GetFlushed(key)
		return value, len(value.data)
	})
}

// A KeyLookup is what the disk had under a request key or a payload key.
type KeyLookup struct {
	Key IndexKey
	// Sequence is that of the final payment's event, or zero.
	Sequence uint64
	// Generation is nil if the read failed.
	Generation *Generation
	// final is set by Loader.LoadFinalRecord.
	final *preloadedRecord
}

type preloadedRecord struct {
	*record.Payment
	reads       readSet
	hasLostData bool
}

// LookUpKey sets the other fields of lookup from its Key.
func (l *Loader) LookUpKey(lookup *KeyLookup) {
	generation := l.GetGeneration()
	if sequence, err := readFinalSequence(l.reader, lookup.Key[:]); err == nil {
		lookup.Sequence, lookup.Generation = sequence, generation
	}
}

// LoadFinalRecord reads the event of b that lookup leads to, if any. It must have been flushed.
func (l *Loader) LoadFinalRecord(b *Business, lookup *KeyLookup) error {
	if lookup.Sequence == 0 {
		return nil
	}
	final := &preloadedRecord{reads: readSet{Reader: l.reader, generation: l.GetGeneration()}, hasLostData: l.hasLostData.Load()}
	store := l.newStore(&final.reads)
	if final.Payment = store.readFinalRecord(&Business{Number: b.Number}, lookup, final.hasLostData); store.Err == nil {
		lookup.final = final
	}
	return store.Err
}
