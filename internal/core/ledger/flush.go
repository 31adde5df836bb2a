package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// Flush writes all changes and the head in one batch. The stored keys and values at an index are
// the same on all replicas, whenever each of them flushed before.
func (l *Ledger) Flush() error {
	if l.isApplying {
		return errors.New("ledger: Flush was called from the Observer")
	}
	if l.err != nil || l.head.Index == l.flushedIndex {
		return l.err
	}
	batch := l.state.NewBatch()
	for _, p := range l.dirtyPayments {
		if p != nil {
			l.flushPayment(batch, p)
		}
	}
	l.flushFinalKeys(batch)
	l.flushWallets(batch)
	for _, b := range l.dirtyBusinesses {
		l.flushBusiness(batch, b)
	}
	l.flushHeadHistory()
	l.drainWrites(batch)
	batch.Set(l.makeKey(prefixMetadata), l.metadata.append(l.buffer[:0]))
	if err := batch.Commit(); err != nil {
		l.fail(fmt.Errorf("flush at index %d: %w", l.head.Index, err))
		return l.err
	}
	l.dirtyPayments, l.dirtyWallets = truncate(l.dirtyPayments), truncate(l.dirtyWallets)
	l.dirtyBusinesses, l.eventArena = truncate(l.dirtyBusinesses), l.eventArena[:0]
	l.flushedIndex, l.hasBatchWrites = l.head.Index, false
	return nil
}

func (l *Ledger) flushWallets(batch disk.Batch) {
	for window := range slices.Chunk(l.dirtyWallets, PrefetchWindow) {
		for _, w := range window {
			prefetch.Value(w)
		}
		for _, w := range window {
			l.buffer, w.isDirty = w.appendCounters(l.buffer[:0]), false
			batch.Set(l.makeWalletKey(prefixWalletCounters, w.walletKey), l.buffer)
		}
	}
}

func (l *Ledger) flushBusiness(batch disk.Batch, b *business) {
	l.buffer, b.isDirty = b.appendCounters(l.buffer[:0]), false
	batch.Set(l.makeBusinessIDKey(b.id), l.buffer)
	for i, event := range b.unflushedEvents {
		if key := l.makeSerialKey(prefixEvent, b.number, b.getFlushedEventCount()+1+uint64(i)); len(event) > maxArenaEventSize {
			batch.SetShared(key, event)
		} else {
			batch.Set(key, event)
		}
	}
	b.unflushedEvents = truncate(b.unflushedEvents)
}

// GetDirtyCount estimates the work of the next Flush. It counts one for each key to write, and one more
// for each KiB of a large value. It is zero only if Flush has nothing to do.
func (l *Ledger) GetDirtyCount() int {
	if l.head.Index == l.flushedIndex {
		return 0
	}
	return 1 + l.writeCost + l.index.unflushed.Len() + len(l.dirtyPayments) + len(l.dirtyWallets) + len(l.dirtyBusinesses)
}

func (l *Ledger) markBusinessDirty(b *business) {
	if !b.isDirty {
		b.isDirty, l.dirtyBusinesses = true, append(l.dirtyBusinesses, b)
	}
}

func (l *Ledger) markWalletDirty(w *wallet) {
	if !w.isDirty {
		w.isDirty, l.dirtyWallets = true, append(l.dirtyWallets, w)
	}
}
