package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

// KeyBatch is the state of the key generation for wallets that were created together.
type KeyBatch = keybatch.State

type cachedKeyBatch struct{ *KeyBatch }

func (k cachedKeyBatch) getCacheKey() logformat.KeyBatchID { return k.ID }

func (cachedKeyBatch) isPinned() bool { return false }

func (e *environment) makeDKGBatch(k *KeyBatch, context [32]byte) dkg.Batch {
	return dkg.NewBatch(e.manifest, e.chains[k.Chain].Group(), context, len(k.Wallets))
}

// loadKeyBatch returns a batch that must exist, without the Data of its dealings, which is most of
// its size. It returns nil only after an error.
func (s *store) loadKeyBatch(id logformat.KeyBatchID) *KeyBatch {
	if k, found := s.keyBatches.get(id); found {
		return k.KeyBatch
	}
	k := &KeyBatch{ID: id}
	if !s.decodeRequired(s.makeBatchKey(prefixKeyBatch, id), k.Read) {
		return nil
	}
	if s.chains[k.Chain] == nil {
		s.fail(fmt.Errorf("key batch %d is on chain %s, which is not configured", id, k.Chain))
		return nil
	}
	k.Batch = s.makeDKGBatch(k, k.Batch.Context)
	s.cacheKeyBatch(k)
	return k
}

func (s *store) cacheKeyBatch(k *KeyBatch) {
	const sizePerWallet = 256
	s.keyBatches.put(cachedKeyBatch{k}, len(k.Wallets)*sizePerWallet)
}

// loadDealings returns the dealings of k with their Data.
func (s *store) loadDealings(k *KeyBatch) []dkg.Dealing {
	dealings := slices.Clone(k.Dealings)
	for i := range dealings {
		s.decodeRequired(s.makeDealingKey(k.ID, dealings[i].Dealer), func(d *codec.Decoder) { dealings[i].Data = d.ReadBytes() })
	}
	return dealings
}

// markUnconfirmed adds a batch to the index of ListUnconfirmedBatches, for all operators.
func (s *store) markUnconfirmed(id logformat.KeyBatchID) {
	for operator := range cluster.AllOperators.All() {
		s.set(s.makeUnconfirmedKey(operator, id), nil)
	}
}

func (l *Ledger) saveKeyBatch(k *KeyBatch) {
	l.buffer, l.hasBatchWrites = k.Append(l.buffer[:0]), true
	l.set(l.makeBatchKey(prefixKeyBatch, k.ID), l.buffer)
	l.cacheKeyBatch(k)
	if l.err == nil {
		l.observer.HandleKeyBatch(k)
	}
}

// FindKeySummary returns the batch with the given ID, without the Data of its dealings. It returns nil
// if there is none, or after a disk error.
func (l *Ledger) FindKeySummary(id logformat.KeyBatchID) *KeyBatch {
	if id == 0 || id > l.lastKeyBatch {
		return nil
	}
	l.TrimCaches()
	return l.loadKeyBatch(id)
}

// GetKeyBatch returns the batch with the given ID. It reads up to 70 KiB, so callers keep the result.
func (l *Ledger) GetKeyBatch(id logformat.KeyBatchID) (*KeyBatch, error) {
	summary := l.FindKeySummary(id)
	if summary == nil {
		return nil, cmp.Or(l.err, fmt.Errorf("ledger: key batch %d is not in the range 1 to %d", id, l.lastKeyBatch))
	}
	complete := *summary
	if complete.Dealings = l.loadDealings(summary); l.err != nil {
		return nil, l.err
	}
	return &complete, nil
}

// ListUnconfirmedBatches returns, in order, up to limit IDs above after of the batches that operator
// has not confirmed. It may flush.
func (l *Ledger) ListUnconfirmedBatches(operator cluster.Operator, after logformat.KeyBatchID, limit int) ([]logformat.KeyBatchID, error) {
	return l.listBatches([]byte{prefixUnconfirmed, byte(operator)}, after, limit)
}

// ListRepairBatches is like ListUnconfirmedBatches, for the batches that have an incomplete Repair.
func (l *Ledger) ListRepairBatches(after logformat.KeyBatchID, limit int) ([]logformat.KeyBatchID, error) {
	return l.listBatches([]byte{prefixRepair}, after, limit)
}

func (l *Ledger) listBatches(prefix []byte, after logformat.KeyBatchID, limit int) (ids []logformat.KeyBatchID, err error) {
	if l.hasBatchWrites {
		if err := l.Flush(); err != nil {
			return nil, err
		}
	}
	l.scan(prefix, binary.BigEndian.AppendUint64(nil, uint64(after)+1), false, func(key, _ []byte) bool {
		if len(ids) < limit {
			ids = append(ids, logformat.KeyBatchID(readSerial(key)))
		}
		return len(ids) < limit
	})
	return ids, l.err
}

// GetKeySummary returns the key batch of an evaluation without the Data of its dealings. Unlike
// GetKeyBatch it is served from the cache, so it suits the payment path.
func (l *Ledger) GetKeySummary(evaluation *Evaluation) (*KeyBatch, error) {
	summary := l.loadKeyBatch(evaluation.Key.Batch)
	return summary, l.err
}
