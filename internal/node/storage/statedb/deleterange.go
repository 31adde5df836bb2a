package statedb

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// DeleteRange deletes whole pages, so it sets the keys of the last page from upper on again, singly.
func (b *batch) DeleteRange(lower, upper []byte) {
	s := b.state
	b.deletedRanges = append(b.deletedRanges, pebble.KeyRange{Start: s.generation.encodeKey(lower), End: s.generation.encodeKey(upper)})
	s.deletedSize.Add(estimateRangeSize(lower, upper))
	if !disk.IsSequenceKey(upper) || getPageOffset(upper) == 0 {
		return
	}
	commitErr := s.awaitCommit()
	page, found, err := s.getStored(s.database, s.generation.encodeKey(makePageKey(upper)), func(page []byte) []byte { return page })
	if b.err = cmp.Or(b.err, commitErr, err); !found {
		return
	}
	key, values := bytes.Clone(upper), splitPage(page)
	for _, value := range values[getPageOffset(upper):] {
		b.Set(key, value)
		key[disk.SequenceKeySize-1]++
	}
}

func (b *batch) encodeDeletedRanges() {
	for _, deleted := range b.deletedRanges {
		_ = b.writes.DeleteRange(deleted.Start, deleted.End, nil) // It fails only for an indexed batch.
	}
}

// estimateRangeSize takes two keys that differ only in the big-endian number that ends them.
func estimateRangeSize(lower, upper []byte) uint64 {
	const numberSize, recordSize = 8, 200
	return (binary.BigEndian.Uint64(upper[len(upper)-numberSize:]) - binary.BigEndian.Uint64(lower[len(lower)-numberSize:])) * recordSize
}

// reclaimSpace compacts the database once DeleteRange has deleted about a quarter of it. Pebble's own compactions follow
// new writes, so they would keep the history of an upgraded store for as long as it took to write it.
func (s *State) reclaimSpace() {
	const minDeletedDivisor = 4
	deletedSize := s.deletedSize.Load()
	if deletedSize < s.engine.config.Sizes.Table/2 || s.GetDamage() != nil {
		return
	}
	s.engine.reclaimMutex.Lock()
	defer s.engine.reclaimMutex.Unlock()
	if s.beginOperation() != nil {
		return
	}
	defer s.guard.leave()
	lower, upper := s.generation.encodeKey(nil), (s.generation + 1).encodeKey(nil)
	_ = s.failure.Run(func() error { // handleBackgroundError gets the error of a compaction.
		size, err := s.database.EstimateDiskUsage(lower, upper)
		if err != nil || deletedSize < size/minDeletedDivisor {
			return err
		}
		s.deletedSize.Add(-deletedSize)
		return s.database.Compact(s.lifetime, lower, upper, false)
	})
}
