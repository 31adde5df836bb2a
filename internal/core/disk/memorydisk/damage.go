package memorydisk

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// damage is what DamageState and DamageEntry have done to a Disk. It is latent until a read or Verify meets it.
type damage struct {
	damagedKeys  *damagedKeys
	damagedIndex uint64
	logDamage    error
}

// damagedKeys stands for the keys that start with prefix. A nil pointer stands for none.
type damagedKeys struct {
	prefix  []byte
	isFound atomic.Bool
}

func (k *damagedKeys) checkKey(key []byte) error {
	if k == nil || !bytes.HasPrefix(key, k.prefix) {
		return nil
	}
	k.isFound.Store(true)
	return fmt.Errorf("%w: keys with prefix %q", disk.ErrCorrupt, k.prefix)
}

// checkEntry requires the mutex.
func (d *Disk) checkEntry(index uint64) error {
	if index != d.damagedIndex || index <= d.logState.BaseIndex || index > d.logState.LastIndex {
		return nil
	}
	d.logDamage = fmt.Errorf("%w: entry %d", disk.ErrCorrupt, index)
	return d.logDamage
}

// DamageState makes the reads of the keys with prefix fail, except in existing snapshots. Earlier damage stays instead,
// unless its prefix is longer.
func (d *Disk) DamageState(prefix []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.damagedKeys == nil || len(d.damagedKeys.prefix) > len(prefix) {
		d.damagedKeys = &damagedKeys{prefix: prefix}
	}
}

type damageableLog struct{ log }

// DamageableLog is Log with the effect of DamageEntry.
func (d *Disk) DamageableLog() disk.Log { return damageableLog{log{d}} }

func (l damageableLog) Entries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	entries, err := l.log.Entries(low, high, maxBytes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range entries {
		if err := l.checkEntry(entry.Index); err != nil {
			return nil, err
		}
	}
	return entries, err
}

func (l damageableLog) TryEntries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	return l.Entries(low, high, maxBytes)
}

// DamageEntry makes the reads of the entry at index fail in DamageableLog, in place of any other entry's.
func (d *Disk) DamageEntry(index uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.damagedIndex = index
}

// Verify finds all damage, as a scrubber does.
func (d *Disk) Verify() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _ = d.checkEntry(d.damagedIndex); d.damagedKeys != nil {
		d.damagedKeys.isFound.Store(true)
	}
}

func (l log) GetDamage() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.logDamage
}

func (s state) GetDamage() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if keys := s.damagedKeys; keys != nil && keys.isFound.Load() {
		return keys.checkKey(keys.prefix)
	}
	return nil
}

// RepairLog discards the entries up to a damaged one that was found. It returns false if that may be uncommitted.
// The state, which has applied the log up to appliedIndex, becomes unreadable if it needs a discarded entry.
func (d *Disk) RepairLog(appliedIndex uint64) bool {
	stored, _ := d.Log().Load()
	if d.Log().GetDamage() == nil {
		return true
	}
	if d.damagedIndex > max(stored.HardState.Commit, appliedIndex) {
		return false
	}
	archived := d.archived
	d.ArchiveLog(d.damagedIndex)
	if d.archived, d.logDamage = archived, nil; appliedIndex < d.damagedIndex {
		d.DamageState(nil)
		d.Verify()
	}
	return true
}

// ListArchivedEntries returns the entries that ArchiveLog has dropped. The caller must not modify them.
func (d *Disk) ListArchivedEntries() []disk.Entry {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.archived
}

type stagedState struct {
	state
	target *Disk
}

// StageState returns an empty state that can replace the disk's.
func (d *Disk) StageState() disk.StagedState { return stagedState{state{New()}, d} }

func (s stagedState) Commit(appliedIndex uint64) error {
	d := s.target
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if appliedIndex < d.logState.BaseIndex || appliedIndex > d.logState.LastIndex {
		return disk.ErrOutOfRange
	}
	d.current, d.durable, d.unflushed, d.damagedKeys = s.current.Clone(), s.current.Clone(), nil, nil
	return nil
}

func (stagedState) Abort() {}
