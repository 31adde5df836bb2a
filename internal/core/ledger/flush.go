package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// Flush writes all changes and the head in one batch. The stored keys and values at an index are
// the same on all replicas, whenever each of them flushed before.
func (l *Ledger) Flush() error {
	if l.isApplying {
		return errors.New("ledger: Flush was called from the Observer")
	}
	if l.store.Err != nil || l.meta.Head.Index == l.flushedIndex {
		return l.store.Err
	}
	batch := l.state.NewBatch()
	for _, p := range l.dirtyPayments {
		if p != nil {
			l.flushPayment(batch, p)
		}
	}
	l.flushWallets(batch)
	for _, b := range l.dirtyBusinesses {
		l.flushBusiness(batch, b)
	}
	l.flushHeadHistory()
	batch.Set(l.store.MakeKey(state.PrefixMetadata), l.meta.Append(l.buffer[:0]))
	if err := l.store.CommitWrites(batch); err != nil {
		l.store.Fail(fmt.Errorf("flush at index %d: %w", l.meta.Head.Index, err))
		return l.store.Err
	}
	l.dirtyPayments, l.dirtyWallets = truncate(l.dirtyPayments), truncate(l.dirtyWallets)
	l.dirtyBusinesses = truncate(l.dirtyBusinesses)
	l.flushedIndex, l.hasBatchWrites = l.meta.Head.Index, false
	return nil
}

func (l *Ledger) flushWallets(batch disk.Batch) {
	for window := range slices.Chunk(l.dirtyWallets, PrefetchWindow) {
		for _, w := range window {
			prefetch.Value(w)
		}
		for _, w := range window {
			l.buffer, w.IsDirty = w.AppendCounters(l.buffer[:0]), false
			batch.Set(l.store.MakeWalletKey(state.PrefixWalletCounters, w.WalletKey), l.buffer)
		}
	}
}

func (l *Ledger) flushBusiness(batch disk.Batch, b *state.Business) {
	l.buffer, b.IsDirty = b.AppendCounters(l.buffer[:0]), false
	batch.Set(l.store.MakeBusinessIDKey(b.ID), l.buffer)
	l.store.FlushGroups(batch, b)
	for i, event := range b.UnflushedEvents {
		if key := l.store.MakeSerialKey(state.PrefixEvent, b.Number, b.GetFlushedEventCount()+1+uint64(i)); len(event) > state.MaxArenaEventSize {
			batch.SetShared(key, event)
		} else {
			batch.Set(key, event)
		}
	}
	b.UnflushedEvents = truncate(b.UnflushedEvents)
}

// GetDirtyCount estimates the work of the next Flush. It counts one for each key to write, and one more
// for each KiB of a large value. It is zero only if Flush has nothing to do.
func (l *Ledger) GetDirtyCount() int {
	if l.meta.Head.Index == l.flushedIndex {
		return 0
	}
	return 1 + l.store.WriteCost + len(l.dirtyPayments) + len(l.dirtyWallets) + len(l.dirtyBusinesses)
}

func (l *Ledger) markBusinessDirty(b *state.Business) {
	if !b.IsDirty {
		b.IsDirty, l.dirtyBusinesses = true, append(l.dirtyBusinesses, b)
	}
}

func (l *Ledger) markWalletDirty(w *state.Wallet) {
	if !w.IsDirty {
		w.IsDirty, l.dirtyWallets = true, append(l.dirtyWallets, w)
	}
}
