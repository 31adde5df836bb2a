// Package memorydisk implements disk.Log and disk.State in memory, for tests and the simulation.
// Nothing happens in the background: the caller decides when appends complete and what a crash loses.
package memorydisk

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// Disk holds the log and the state of one replica. It is safe for concurrent use.
type Disk struct {
	mutex   sync.Mutex
	failure error

	logState disk.LogState
	entries  []disk.Entry // the durable entries, from logState.BaseIndex+1
	pending  []pendingAppend

	current   *tree
	durable   *tree
	unflushed [][]operation // the batches that lead from durable to current

	archived []disk.Entry
	damage
}

// New returns an empty Disk.
func New() *Disk { return &Disk{current: newTree(), durable: newTree()} }

// Log returns the disk's log. It stays valid across Crash.
func (d *Disk) Log() disk.Log { return log{d} }

// State returns the disk's state. It stays valid across Crash.
func (d *Disk) State() disk.State { return state{d} }

// PendingCount returns the number of appends that wait for Sync.
func (d *Disk) PendingCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.pending)
}

// Sync makes the queued appends durable and then calls their done functions in order, on the
// caller's goroutine. Appends that those functions make wait for the next Sync. It does not make
// the state durable.
func (d *Disk) Sync() {
	d.mutex.Lock()
	completed := d.pending
	d.pending = nil
	results := make([]error, len(completed))
	for i, pending := range completed {
		results[i] = d.applyWrite(pending.write)
	}
	d.mutex.Unlock()
	for i, pending := range completed {
		pending.done(results[i])
	}
}

// FlushState makes every committed state batch durable.
func (d *Disk) FlushState() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.flushBatches(len(d.unflushed))
}

// ArchiveLog makes the state durable and drops the durable entries up to index, which must exist.
func (d *Disk) ArchiveLog(index uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index <= d.logState.BaseIndex {
		return
	}
	d.flushBatches(len(d.unflushed))
	count := index - d.logState.BaseIndex
	d.archived = append(d.archived, d.entries[:count]...)
	d.logState.BaseIndex, d.logState.BaseTerm, d.entries = index, d.entries[count-1].Term, d.entries[count:]
}

// Fail makes every append and commit return err until the next Crash, as a full disk would.
func (d *Disk) Fail(err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failure = err
}

// Crash simulates a power loss and a restart. A random prefix of the queued appends survives, and
// none of their done functions is called. Independently, a random prefix of the unflushed state
// batches survives, so the state may be ahead of HardState.Commit or far behind it.
func (d *Disk) Crash(random *rand.Rand) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, pending := range d.pending[:random.IntN(len(d.pending)+1)] {
		if d.applyWrite(pending.write) != nil {
			break
		}
	}
	d.flushBatches(random.IntN(len(d.unflushed) + 1))
	d.pending, d.unflushed, d.failure = nil, nil, nil
	d.current = d.durable.Clone()
}

// Clone returns an independent copy of the durable log and the committed state, as a backup of the
// disk would hold them. Queued appends are not part of it.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Disk{
		logState: d.logState,
		entries:  slices.Clone(d.entries),
		current:  d.current.Clone(),
		durable:  d.current.Clone(),
		archived: slices.Clone(d.archived),
		damage:   d.damage,
	}
}
