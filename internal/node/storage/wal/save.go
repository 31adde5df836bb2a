package wal

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// SaveCatalog moves the recent positions to the index files, stores the catalog and removes the files
// that no log needs. It runs beside the group commit and bounds both memory and the next replay.
//
// A crash in the middle is harmless: every index slot that it overwrites belongs to a record after
// the old catalog, which the replay applies again.
func (l *Store) SaveCatalog() error {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	return l.saveCatalogLocked(l.CloneCatalog())
}

func (l *Store) saveCatalogLocked(saved *Catalog) error {
	if err := l.failure.Get(); err != nil {
		return err
	}
	return l.failure.Set(l.storeCatalog(saved))
}

func (l *Store) storeCatalog(saved *Catalog) error {
	for generation, log := range saved.Logs {
		if err := l.writeIndexFile(generation, log); err != nil {
			return err
		}
	}
	if err := storefs.SyncDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	if err := l.writeCatalogFile(saved); err != nil {
		return err
	}
	l.mutex.Lock()
	l.savedPosition = saved.EndPosition
	for _, log := range l.Catalog.Logs {
		savedCount, _ := slices.BinarySearch(log.recentPositions, saved.EndPosition)
		log.recentPositions = slices.Delete(log.recentPositions, 0, savedCount)
	}
	l.mutex.Unlock()
	return errors.Join(l.removeUnusedFiles(saved), l.removeOutlines(saved.EndPosition))
}

func (l *Store) writeIndexFile(g Generation, log *CatalogLog) error {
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

func (l *Store) writeCatalogFile(saved *Catalog) error {
	encoded, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	encoded = append(binary.BigEndian.AppendUint32(nil, storefs.ComputeChecksum(encoded)), encoded...)
	if err := storefs.WriteFile(l.fileSystem, filepath.Join(l.directory, catalogFileName), encoded); err != nil {
		return err
	}
	return storefs.WriteFile(l.fileSystem, filepath.Join(l.directory, catalogCopyName), encoded)
}

// removeUnusedFiles removes the index files of deleted generations, and the segments before the
// oldest entry of any log in saved.
func (l *Store) removeUnusedFiles(saved *Catalog) error {
	oldestPosition := saved.EndPosition
	for generation, log := range saved.Logs {
		if log.LastIndex == log.BaseIndex {
			continue
		}
		// Reading the record proves that the position is not a damaged one.
		positions, err := l.readIndexFile(generation, log.IndexOrigin, log.BaseIndex+1, 1)
		if err == nil && findSegment(l.getSegmentStarts(), min(oldestPosition, positions[0])) > 0 {
			_, err = l.readEntries(generation, log.BaseIndex+1, positions, 0)
		}
		switch {
		case errors.Is(err, disk.ErrCorrupt): // All segments stay until that log's repair.
			oldestPosition = 0
		case err != nil:
			return err
		default:
			oldestPosition = min(oldestPosition, positions[0])
		}
	}

	l.mutex.Lock()
	unusedCount := max(findSegment(l.segmentStarts, oldestPosition), 0)
	unusedStarts := l.segmentStarts[:unusedCount]
	l.segmentStarts = l.segmentStarts[unusedCount:]
	l.mutex.Unlock()
	for _, start := range unusedStarts {
		for _, suffix := range []string{mirrorSuffix, segmentSuffix} {
			if err := l.fileSystem.Remove(l.formatPath(start, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}

	indexed, err := l.listFiles(indexSuffix)
	for _, number := range indexed {
		if saved.Logs[Generation(number)] == nil {
			err = errors.Join(err, l.fileSystem.Remove(l.formatPath(number, indexSuffix)))
		}
	}
	return err
}

// CopyFiles makes directory a copy of the logs in source, before Start. Its segments are hard links. The index files
// are overwritten in place, and so are not.
func CopyFiles(fileSystem vfs.FS, source, directory string) error {
	names, err := fileSystem.List(source)
	if err != nil {
		return err
	}
	return (&Store{fileSystem: fileSystem, directory: source}).copyNamedFiles(names, directory)
}

func (l *Store) copyNamedFiles(names []string, directory string) error {
	if err := storefs.CreateDirectory(l.fileSystem, directory); err != nil {
		return err
	}
	for _, name := range names {
		copyFile := vfs.FS.Link
		if filepath.Ext(name) == indexSuffix {
			copyFile = vfs.Copy
		}
		if err := copyFile(l.fileSystem, filepath.Join(l.directory, name), filepath.Join(directory, name)); err != nil && !storefs.IsDamage(err) {
			return err
		}
	}
	return storefs.SyncDirectory(l.fileSystem, directory)
}

// CloneLogs is CopyFiles for the selected logs, after Start.
func (l *Store) CloneLogs(directory string, isSelected func(Generation) bool) error {
	l.needsSegment.Store(true) // The current segment may be damaged, and its link should stop growing.
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	copied, saved := &Store{fileSystem: l.fileSystem, directory: directory}, l.CloneCatalog()
	if err := l.saveCatalogLocked(saved); err != nil {
		return err
	}
	maps.DeleteFunc(saved.Logs, func(g Generation, _ *CatalogLog) bool { return !isSelected(g) })
	var names []string
	for generation := range saved.Logs {
		names = append(names, filepath.Base(l.formatPath(uint64(generation), indexSuffix)))
	}
	for _, start := range l.getSegmentStarts() {
		if start < saved.EndPosition {
			names = append(names, filepath.Base(l.formatPath(start, segmentSuffix)), filepath.Base(l.formatPath(start, mirrorSuffix)))
		}
	}
	if err := l.copyNamedFiles(names, directory); err != nil {
		return err
	}
	// The empty segment ends the last linked one, which may receive further records.
	return errors.Join(storefs.WriteFile(l.fileSystem, copied.formatPath(saved.EndPosition, segmentSuffix), nil), copied.writeCatalogFile(saved))
}
