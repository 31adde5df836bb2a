package storage

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// saveCatalog moves the recent positions to the index files, stores the catalog and removes the files
// that no log needs. It runs beside the group commit and bounds both memory and the next replay.
//
// A crash in the middle is harmless: every index slot that it overwrites belongs to a record after
// the old catalog, which the replay applies again.
func (l *logStore) saveCatalog() error {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	if err := l.failure.get(); err != nil {
		return err
	}
	return l.failure.set(l.saveCatalogLocked())
}

func (l *logStore) saveCatalogLocked() error {
	saved := l.cloneCatalog()
	for generation, log := range saved.Logs {
		if err := l.writeIndexFile(generation, log); err != nil {
			return err
		}
	}
	if err := syncDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	if err := l.writeCatalogFile(saved); err != nil {
		return err
	}
	l.mutex.Lock()
	for _, log := range l.catalog.Logs {
		savedCount, _ := slices.BinarySearch(log.recentPositions, saved.EndPosition)
		log.recentPositions = slices.Delete(log.recentPositions, 0, savedCount)
	}
	l.mutex.Unlock()
	return l.removeUnusedFiles(saved)
}

func (l *logStore) writeIndexFile(g generation, log *catalogLog) error {
	if len(log.recentPositions) == 0 {
		return nil
	}
	encoded := make([]byte, 0, len(log.recentPositions)*positionSize)
	for _, position := range log.recentPositions {
		encoded = binary.BigEndian.AppendUint64(encoded, position)
	}
	file, err := l.fileSystem.OpenReadWrite(l.formatPath(uint64(g), indexSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(encoded, computeIndexOffset(log.IndexOrigin, log.getFirstRecentIndex()))
	return errors.Join(err, file.SyncData(), file.Close())
}

func computeIndexOffset(origin, index uint64) int64 { return int64(index-origin-1) * positionSize }

func (l *logStore) writeCatalogFile(saved *catalog) error {
	encoded, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return replaceFile(l.fileSystem, filepath.Join(l.directory, catalogFileName), func(file io.Writer) error {
		_, err := file.Write(append(binary.BigEndian.AppendUint32(nil, computeChecksum(encoded)), encoded...))
		return err
	})
}

// removeUnusedFiles removes the index files of deleted generations, and the segments before the
// oldest entry of any log in saved.
func (l *logStore) removeUnusedFiles(saved *catalog) error {
	oldestPosition := saved.EndPosition
	for generation, log := range saved.Logs {
		if log.LastIndex == log.BaseIndex {
			continue
		}
		// Reading the record proves that the position is not a damaged one.
		positions, err := l.readIndexFile(generation, log.IndexOrigin, log.BaseIndex+1, 1)
		if err != nil {
			return err
		}
		if findSegment(l.getSegmentStarts(), min(oldestPosition, positions[0])) > 0 {
			if _, err := l.readEntries(generation, log.BaseIndex+1, positions, 0); err != nil {
				return err
			}
		}
		oldestPosition = min(oldestPosition, positions[0])
	}

	l.mutex.Lock()
	unusedCount := max(findSegment(l.segmentStarts, oldestPosition), 0)
	unusedStarts := l.segmentStarts[:unusedCount]
	l.segmentStarts = l.segmentStarts[unusedCount:]
	l.mutex.Unlock()
	for _, start := range unusedStarts {
		if err := l.fileSystem.Remove(l.formatPath(start, segmentSuffix)); err != nil {
			return err
		}
	}

	indexed, err := l.listFiles(indexSuffix)
	for _, number := range indexed {
		if saved.Logs[generation(number)] == nil {
			err = errors.Join(err, l.fileSystem.Remove(l.formatPath(number, indexSuffix)))
		}
	}
	return err
}

// linkFiles makes directory a copy of the log directory out of hard links.
func (l *logStore) linkFiles(directory string) error {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	if err := createDirectory(l.fileSystem, directory); err != nil {
		return err
	}
	names, err := l.fileSystem.List(l.directory)
	if err != nil {
		return err
	}
	emptySegment := l.formatPath(l.cloneCatalog().EndPosition, segmentSuffix)
	for _, name := range names {
		source, target := filepath.Join(l.directory, name), filepath.Join(directory, name)
		if source == emptySegment { // The deletion of the shard will be written to that file.
			err = replaceFile(l.fileSystem, target, func(io.Writer) error { return nil })
		} else {
			err = l.fileSystem.Link(source, target)
		}
		if err != nil {
			return err
		}
	}
	return syncDirectory(l.fileSystem, directory)
}
