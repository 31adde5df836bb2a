package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// verificationReadSize bounds the entries that one read of a verification holds in memory.
const verificationReadSize = 1 << 20

// entryDamage describes an entry that could not be read.
type entryDamage struct {
	index uint64
	cause error
}

// GetDamage implements disk.Log.
func (l *Log) GetDamage() error {
	if damage := l.damage.Load(); damage != nil {
		return damage.cause
	}
	return nil
}

// recordDamage sets the result of GetDamage, and has index saved with the catalog.
func (l *Log) recordDamage(index uint64, cause error) {
	l.damage.Store(&entryDamage{index, cause})
	l.logs.mutex.Lock()
	defer l.logs.mutex.Unlock()
	if log := l.logs.Catalog.Logs[l.Generation]; log != nil && log.DamagedIndex != index {
		log.DamagedIndex = index
		l.logs.isCatalogChanged.Store(true)
	}
}

// RecheckDamage reads the entry that an earlier run or the replay has found damaged, so that GetDamage reports it at once.
func (l *Log) RecheckDamage(index uint64) error {
	if _, err := l.TryEntries(index, index+1, 0); !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, disk.ErrOutOfRange) {
		return err
	}
	return nil
}

// VerifyLogs reads the entries that logs hold now, each log up to its first damage, which Log.GetDamage then returns.
// It proceeds by segments, so that each is read from the disk once and not once for each log.
func (l *Store) VerifyLogs(logs []*Log, pass storefs.Pass) error {
	bounds := slices.Concat([]uint64{0}, l.getSegmentStarts(), []uint64{l.CloneCatalog().EndPosition})
	// nextIndexes holds each log's first entry at or after nextPosition.
	nextIndexes, nextPosition := make([]uint64, len(logs)), uint64(0)
	for segment, end := range bounds[1:] {
		start := bounds[segment]
		if err := pass.VerifyOnce(fmt.Sprintf("log positions %d to %d", start, end), func() (err error) {
			for i := 0; i < len(logs) && err == nil; i++ {
				if nextPosition != start {
					nextIndexes[i] = logs[i].findIndexAt(start)
				}
				nextIndexes[i], err = logs[i].verifyBefore(nextIndexes[i], end, pass.Pace)
			}
			nextPosition = end
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// findIndexAt returns the index of the first entry at or after position. An error only lowers the result.
func (l *Log) findIndexAt(position uint64) uint64 {
	state, _ := l.Load()
	return state.BaseIndex + 1 + uint64(sort.Search(int(state.LastIndex-state.BaseIndex), func(offset int) bool {
		index := state.BaseIndex + 1 + uint64(offset)
		positions, err := l.logs.findPositions(l.Generation, index, index+1)
		return err != nil || positions[0] >= position
	}))
}

// verifyBefore reads the entries from index on that are before endPosition, and returns the index after them.
func (l *Log) verifyBefore(index, endPosition uint64, pace storefs.ReadPacer) (uint64, error) {
	for isDone := false; !isDone && l.GetDamage() == nil; {
		entries, err := l.readBefore(index, endPosition)
		if errors.Is(err, disk.ErrOutOfRange) { // The log's range has just changed.
			continue
		}
		byteCount := 0
		for _, entry := range entries {
			index, byteCount = entry.Index+1, byteCount+recordHeaderSize+positionSize+len(entry.Data)
		}
		if isDone = len(entries) == 0; !isDone {
			err = pace(byteCount)
		}
		if err != nil && !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, disk.ErrClosed) {
			return 0, err
		}
	}
	return index, nil
}

// readBefore returns some entries from low on, or none if the log has no such entry before endPosition.
func (l *Log) readBefore(low, endPosition uint64) ([]disk.Entry, error) {
	state, err := l.Load()
	if low = max(low, state.BaseIndex+1); err != nil || low > state.LastIndex {
		return nil, err
	}
	// The read of the first entry repeats any error of the index file, and detects a position that damage has raised.
	positions, _ := l.logs.findPositions(l.Generation, low, state.LastIndex+1)
	count, _ := slices.BinarySearch(positions, endPosition)
	entries, err := l.TryEntries(low, low+uint64(max(count, 1)), verificationReadSize)
	return entries[:min(count, len(entries))], err
}

// FindBaseAfterDamage returns the base with which the log would not hold the entry of GetDamage.
// Only committed entries can be dropped: those up to appliedIndex or the stored commit index. The log then still ends at the
// same index and term, so its replica may vote. If there is no such base, isFound is false. No append may be in progress.
func (l *Log) FindBaseAfterDamage(appliedIndex uint64) (index, term uint64, isFound bool, err error) {
	damage, log := l.damage.Load(), l.logs.CloneCatalog().Logs[l.Generation]
	if damage == nil || damage.index <= log.BaseIndex || damage.index > log.LastIndex {
		return log.BaseIndex, log.BaseTerm, true, nil
	}
	if _, err := l.readRange(damage.index, damage.index+1, 0); !errors.Is(err, disk.ErrCorrupt) {
		return log.BaseIndex, log.BaseTerm, true, err
	}
	commitIndex := min(max(log.GetCommitIndex(), appliedIndex), log.LastIndex)
	for index := damage.index + 1; index <= commitIndex; index++ {
		if entries, err := l.readRange(index, index+1, 0); err == nil {
			return index, entries[0].Term, true, nil
		} else if !errors.Is(err, disk.ErrCorrupt) {
			return 0, 0, false, err
		}
	}
	//guard:require I8 storage.TestDamagedUncommittedEntryCostsOnlyItsReplica only=commitIndex
	isFound = commitIndex == log.LastIndex && log.LastTerm != 0
	return log.LastIndex, log.LastTerm, isFound, nil
}

// An EntryRange describes consecutive entries of a log.
type EntryRange struct {
	FirstIndex, LastIndex uint64
	// PreviousTerm is the term before FirstIndex, or zero if there is none or it is unknown.
	PreviousTerm uint64
	// Size is about the number of bytes that an archive of the entries takes.
	Size uint64
}

// ListIntactRanges returns the readable entries up to lastIndex. It does not change the result of GetDamage.
func (l *Log) ListIntactRanges(lastIndex uint64) (ranges []EntryRange, err error) {
	state, err := l.Load()
	for index := state.BaseIndex + 1; index <= lastIndex && (err == nil || errors.Is(err, disk.ErrCorrupt)); index++ {
		intact := EntryRange{FirstIndex: index}
		if index == state.BaseIndex+1 {
			intact.PreviousTerm = state.BaseTerm
		}
		for err = nil; index <= lastIndex && err == nil; {
			var entries []disk.Entry
			entries, err = l.readRange(index, lastIndex+1, verificationReadSize)
			for _, entry := range entries {
				index, intact.LastIndex, intact.Size = entry.Index+1, entry.Index, intact.Size+recordHeaderSize+uint64(len(entry.Data))
			}
		}
		if intact.LastIndex != 0 {
			ranges = append(ranges, intact)
		}
	}
	if errors.Is(err, disk.ErrCorrupt) {
		return ranges, nil
	}
	return ranges, err
}

// VerifyCatalog returns the damage of either catalog file, now or at Load. The next save replaces both.
func (l *Store) VerifyCatalog() error {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	damage := l.catalogDamage
	l.catalogDamage = nil
	for _, name := range []string{catalogFileName, catalogCopyName} {
		_, err := l.readCatalogFile(name)
		damage = cmp.Or(damage, err)
	}
	return damage
}
