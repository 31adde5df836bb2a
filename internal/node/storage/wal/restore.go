package wal

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// RestoreLog reverts a log to its base in cloned, the catalog that CloneLogs of this store has written to directory. A log
// that has been deleted since replaces its shard's current one, and is incomplete. It must precede Start, and does not save the catalog.
func (l *Store) RestoreLog(directory string, cloned *Catalog, g Generation) error {
	if err := l.linkEarlierSegments(directory, cloned.EndPosition); err != nil {
		return err
	}
	earlier := cloned.Logs[g]
	if log := l.Catalog.Logs[g]; log != nil {
		log.BaseIndex, log.BaseTerm = earlier.BaseIndex, earlier.BaseTerm
		log.staged = log.LogState
		return nil
	}
	path := l.formatPath(uint64(g), indexSuffix)
	if err := vfs.Copy(l.fileSystem, filepath.Join(directory, filepath.Base(path)), path); err != nil && !storefs.IsDamage(err) {
		return err
	}
	//guard:effect I8 storage.TestRepairRestoresAQuarantinedReplica
	earlier.MarkIncomplete() // The shard may have replaced its replica.
	delete(l.Catalog.Logs, l.Catalog.findGeneration(earlier.Shard))
	l.Catalog.Logs[g] = earlier
	return nil
}

// linkEarlierSegments adds the segments in directory that start before endPosition and before all of this store's. It syncs each
// segment, then its mirror, and then the preceding segment. So an interruption leaves no gap, and only the first mirror missing.
func (l *Store) linkEarlierSegments(directory string, endPosition uint64) error {
	source := &Store{fileSystem: l.fileSystem, directory: directory}
	starts, err := source.listFiles(segmentSuffix)
	if err != nil {
		return err
	}
	if len(l.segmentStarts) > 0 {
		endPosition = min(endPosition, l.segmentStarts[0]+1)
	}
	count, _ := slices.BinarySearch(starts, endPosition)
	for _, start := range slices.Backward(starts[:count]) {
		for _, suffix := range []string{segmentSuffix, mirrorSuffix} {
			if err := source.copyNamedFiles([]string{filepath.Base(l.formatPath(start, suffix))}, l.directory); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
	}
	l.segmentStarts = slices.Compact(slices.Concat(starts[:count], l.segmentStarts))
	return nil
}

// ReadCatalog returns the stored catalog of the logs in directory, without the records after it.
func ReadCatalog(fileSystem vfs.FS, directory string) (*Catalog, error) {
	source := &Store{fileSystem: fileSystem, directory: directory}
	catalog, err := source.readCatalogFile(catalogFileName)
	if err != nil {
		return source.readCatalogFile(catalogCopyName)
	}
	return catalog, nil
}
