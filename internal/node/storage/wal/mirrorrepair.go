package wal

import (
	"errors"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// RepairMirroredDamage replaces each segment in which a read has needed the mirror, and returns that damage. It calls
// checkFreeSpace first, and changes no existing file, because backups share the segments by hard links.
func (l *Store) RepairMirroredDamage(checkFreeSpace func(size uint64) error) (causes []error, err error) {
	for start, cause := range l.mirroredDamage.Range {
		causes = append(causes, cause.(error))
		err = errors.Join(err, l.replaceSegment(start.(uint64), checkFreeSpace))
		l.mirroredDamage.Delete(start) // If the damage remains, the next read records it again.
	}
	return causes, err
}

func (l *Store) replaceSegment(start uint64, checkFreeSpace func(size uint64) error) error {
	if generations := slices.Collect(maps.Keys(l.CloneCatalog().Logs)); start == slices.Max(l.getSegmentStarts()) && len(generations) > 0 {
		l.needsSegment.Store(true)
		if err := l.Commit(Record{Kind: RecordAppend, Generation: slices.Min(generations)}); err != nil {
			return err
		}
	}
	l.saveMutex.Lock() // It keeps the segment from being removed.
	defer l.saveMutex.Unlock()
	starts := l.getSegmentStarts()
	index, isFound := slices.BinarySearch(starts, start)
	if !isFound || index+1 == len(starts) {
		return nil
	}
	size := starts[index+1] - start
	if err := checkFreeSpace(size); err != nil {
		return err
	}
	var copies [2][]byte
	for i, suffix := range []string{segmentSuffix, mirrorSuffix} {
		data, _, err := l.readSegmentTail(l.formatPath(start, suffix), 0)
		if err != nil && !storefs.IsDamage(err) {
			return err
		}
		copies[i] = make([]byte, size)
		copy(copies[i], data)
	}
	mergeRecords(copies, start, 0)
	if err := storefs.WriteFile(l.fileSystem, l.formatPath(start, segmentSuffix), copies[0]); err != nil {
		return err
	}
	l.damagedSegments.Delete(start)
	return nil
}
