package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (l *Ledger) saveKeyBatch(k *KeyBatch) {
	l.buffer, l.hasBatchWrites = k.Append(l.buffer[:0]), true
	l.store.Set(l.store.MakeBatchKey(state.PrefixKeyBatch, k.ID), l.buffer)
	l.store.CacheKeyBatch(k)
	if l.store.Err == nil {
		l.observer.HandleKeyBatch(k)
	}
}

// FindKeySummary returns the batch with the given ID, without the Data of its dealings. It returns nil
// if there is none, or after a disk error.
func (l *Ledger) FindKeySummary(id logformat.KeyBatchID) *KeyBatch {
	if id == 0 || id > l.meta.LastKeyBatch {
		return nil
	}
	l.TrimCaches()
	return l.store.LoadKeyBatch(id)
}

// GetKeyBatch returns the batch with the given ID. It reads up to 70 KiB, so callers keep the result.
func (l *Ledger) GetKeyBatch(id logformat.KeyBatchID) (*KeyBatch, error) {
	summary := l.FindKeySummary(id)
	if summary == nil {
		return nil, cmp.Or(l.store.Err, fmt.Errorf("ledger: key batch %d is not in the range 1 to %d", id, l.meta.LastKeyBatch))
	}
	complete := *summary
	if complete.Dealings = l.store.LoadDealings(summary); l.store.Err != nil {
		return nil, l.store.Err
	}
	return &complete, nil
}

// ListUnconfirmedBatches returns, in order, up to limit IDs above after of the batches that operator
// has not confirmed. It may flush.
func (l *Ledger) ListUnconfirmedBatches(operator cluster.Operator, after logformat.KeyBatchID, limit int) ([]logformat.KeyBatchID, error) {
	return l.listBatches([]byte{state.PrefixUnconfirmed, byte(operator)}, after, limit)
}

// ListRepairBatches is like ListUnconfirmedBatches, for the batches that have an incomplete Repair.
func (l *Ledger) ListRepairBatches(after logformat.KeyBatchID, limit int) ([]logformat.KeyBatchID, error) {
	return l.listBatches([]byte{state.PrefixRepair}, after, limit)
}

func (l *Ledger) listBatches(prefix []byte, after logformat.KeyBatchID, limit int) (ids []logformat.KeyBatchID, err error) {
	if l.hasBatchWrites {
		if err := l.Flush(); err != nil {
			return nil, err
		}
	}
	l.store.Scan(prefix, binary.BigEndian.AppendUint64(nil, uint64(after)+1), false, func(key, _ []byte) bool {
		if len(ids) < limit {
			ids = append(ids, logformat.KeyBatchID(state.ReadSerial(key)))
		}
		return len(ids) < limit
	})
	return ids, l.store.Err
}

// GetKeySummary returns a batch that must exist, without the Data of its dealings. Unlike
// GetKeyBatch it is served from the cache, so it suits the payment path.
func (l *Ledger) GetKeySummary(id logformat.KeyBatchID) (*KeyBatch, error) {
	summary := l.store.LoadKeyBatch(id)
	return summary, l.store.Err
}
