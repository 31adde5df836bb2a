// Package wal keeps the Raft logs of all shards of one node.
//
// The logs share append-only segment files and one group commit. After each sync, the end of the
// log is mirrored in an anchor file outside the data directory, which reveals a rolled-back disk.
package wal

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// The files of the log directory.
const (
	// catalogFileName holds a checksum and a catalog in JSON.
	catalogFileName = "catalog"
	// catalogCopyName is written after it, with the same content, because all logs depend on the catalog.
	catalogCopyName = "catalog.copy"
	// A segment holds records of all shards. It is named after its first position and ends where the
	// next one starts; any bytes after that are zeros or the remains of an interrupted write.
	segmentSuffix = ".segment"
	// An index file is named after its generation and holds one record position for each entry.
	indexSuffix  = ".index"
	positionSize = 8
)

// ErrLostRecords reports damage that may have cost any log its last records.
var ErrLostRecords = errors.New("log records are missing")

// A Store holds the logs of all shards in append-only segments. No record is ever moved,
// and nothing that the state database does can stall an append.
type Store struct {
	fileSystem vfs.FS
	directory  string
	sizes      Sizes
	// committer is set by Start.
	*committer
	failure *storefs.FailureLatch

	// mutex guards the next four fields. It is never held during I/O. Other packages use Catalog only before Start.
	mutex         sync.Mutex
	Catalog       *Catalog
	segmentStarts []uint64
	// savedPosition is the EndPosition of the catalog file.
	savedPosition uint64
	// durableIndexReaders holds the arguments of TrackState.
	durableIndexReaders map[Generation]func() uint64
	// mirroredDamage maps the start of each segment in which a read has needed the mirror to that error.
	mirroredDamage sync.Map
	// damagedSegments has the start of each segment that keeps its mirror until it is replaced, as a key.
	damagedSegments sync.Map
	// isCatalogChanged says that Catalog has changed since runCatalogSaver last read this field.
	isCatalogChanged atomic.Bool

	// saveMutex is held while the catalog and the index files are written and files are removed.
	saveMutex sync.Mutex
	// catalogDamage is what Load has found in one of the two catalog files. After Start, saveMutex guards it.
	catalogDamage error
	// hasDamagedEnd is set by Load.
	hasDamagedEnd bool
}

// Sizes holds the sizes, in bytes, that tests shrink.
type Sizes struct {
	Segment uint64
	// Padding is how far small appends extend a segment beyond its records.
	Padding int
}

// NewStore returns the logs in directory. The caller calls Create or Load, and then Start.
func NewStore(fileSystem vfs.FS, directory string, sizes Sizes, failure *storefs.FailureLatch) *Store {
	return &Store{fileSystem: fileSystem, directory: directory, sizes: sizes, failure: failure, durableIndexReaders: map[Generation]func() uint64{}}
}

func (l *Store) formatPath(number uint64, suffix string) string {
	return filepath.Join(l.directory, fmt.Sprintf("%020d%s", number, suffix))
}

// listFiles returns the numbers of the files that have the suffix, in ascending order.
func (l *Store) listFiles(suffix string) ([]uint64, error) {
	names, err := l.fileSystem.List(l.directory)
	var numbers []uint64
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, suffix)
		if number, err := strconv.ParseUint(digits, 10, 64); hasSuffix && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// Create writes the catalog of an empty store.
func (l *Store) Create(clusterID cluster.ID) error {
	l.segmentStarts, l.savedPosition = nil, 0
	l.Catalog = &Catalog{Version: FormatVersion, ClusterID: clusterID, Logs: map[Generation]*CatalogLog{}}
	_, _ = rand.Read(l.Catalog.StoreID[:]) // it never fails
	if err := storefs.CreateDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	return l.writeCatalogFile(l.Catalog)
}

// Load reads the catalog file and replays the records after it. It writes only what a segment or its mirror lacks and the other has.
func (l *Store) Load() (err error) {
	copied, copyErr := l.readCatalogFile(catalogCopyName)
	switch l.Catalog, err = l.readCatalogFile(catalogFileName); {
	case (errors.Is(err, disk.ErrCorrupt) || storefs.IsDamage(err)) && copyErr == nil:
		l.Catalog, l.catalogDamage, err = copied, err, nil
	case errors.Is(copyErr, disk.ErrCorrupt) && !errors.Is(copyErr, fs.ErrNotExist): // Earlier versions have no copy.
		l.catalogDamage = copyErr
	}
	if err != nil {
		return err
	}
	l.savedPosition = l.Catalog.EndPosition
	if err := l.restoreMissingSegments(); err != nil {
		return err
	}
	firstSegment := findSegment(l.segmentStarts, l.Catalog.EndPosition)
	if firstSegment < 0 && (l.Catalog.EndPosition > 0 || len(l.segmentStarts) > 0) {
		return storefs.NewCorruptionError("no segment in %s holds position %d", l.directory, l.Catalog.EndPosition)
	}
	// ReplayPastDamage also reads the segments after the one at which this replay fails.
	isEndKnown := make([]bool, len(l.segmentStarts))
	for i := max(firstSegment, 0); i < len(l.segmentStarts); i++ {
		if isEndKnown[i], err = l.mergeCopies(i); err != nil {
			return err
		}
	}
	for i := max(firstSegment, 0); i < len(l.segmentStarts); i++ {
		if start := l.segmentStarts[i]; i > firstSegment && start != l.Catalog.EndPosition {
			return storefs.NewCorruptionError("%w: those in %s end at position %d, but the next segment starts at %d", ErrLostRecords, l.directory, l.Catalog.EndPosition, start)
		}
		if err := l.replaySegment(l.segmentStarts[i], isEndKnown[i]); err != nil {
			return err
		}
	}
	maps.DeleteFunc(l.Catalog.Logs, func(_ Generation, log *CatalogLog) bool { return log.IsPrepared })
	return nil
}

// findSegment returns the index of the last start that is at most position, or -1.
func findSegment(starts []uint64, position uint64) int {
	index, _ := slices.BinarySearch(starts, position+1)
	return index - 1
}

// ReadFormatVersion returns the version of the catalog in directory.
func ReadFormatVersion(fileSystem vfs.FS, directory string) (int, error) {
	catalog, err := (&Store{fileSystem: fileSystem, directory: directory}).readCatalogFile(catalogFileName)
	if err != nil {
		return 0, err
	}
	return catalog.Version, nil
}

func (l *Store) readCatalogFile(name string) (*Catalog, error) {
	path := filepath.Join(l.directory, name)
	data, err := storefs.ReadFile(l.fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, storefs.NewCorruptionError("%w", err)
	} else if err != nil {
		return nil, err
	}
	if len(data) < crc32.Size || storefs.ComputeChecksum(data[crc32.Size:]) != binary.BigEndian.Uint32(data) {
		return nil, storefs.NewCorruptionError("%s fails its checksum", path)
	}
	var loaded Catalog
	if err := json.Unmarshal(data[crc32.Size:], &loaded); err != nil || loaded.Version < 1 || loaded.Version > FormatVersion {
		return nil, errors.Join(fmt.Errorf("%s has format version %d, expected %d", path, loaded.Version, FormatVersion), err)
	}
	for _, log := range loaded.Logs {
		log.staged = log.LogState
		if loaded.Version < SeparateStatesVersion { // It does not say which entries are membership changes.
			log.LastChangeIndex = log.LastIndex
		}
	}
	return &loaded, nil
}

// replaySegment applies the segment's records from the catalog's end to the first invalid one without an outline.
// Whether that is an interrupted write or damage shows in the next segment's start, or in the anchor.
func (l *Store) replaySegment(start uint64, isEndKnown bool) error {
	c, path := l.Catalog, l.formatPath(start, segmentSuffix)
	data, damageEnd, readErr := l.readSegmentTail(path, int64(c.EndPosition-start))
	outlines, err := l.readOutlines(start)
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	for l.hasDamagedEnd = false; ; {
		replayed, size := decodeRecord(data, c.EndPosition)
		isDamaged := size == 0
		if isDamaged {
			if replayed, size = outlines.findRecord(c.EndPosition); size == 0 {
				l.hasDamagedEnd = l.hasDamagedEnd || !isEndKnown && damageEnd > int64(c.EndPosition-start)
				return nil
			}
		}
		if err := c.stage(&replayed); err != nil {
			return storefs.NewCorruptionError("record at position %d of %s: %w", c.EndPosition, path, err)
		}
		c.apply(&replayed, c.EndPosition)
		if entries := replayed.Write.Entries; isDamaged && len(entries) > 0 {
			c.Logs[replayed.Generation].DamagedIndex = entries[0].Index
		}
		c.EndPosition, data, l.hasDamagedEnd = c.EndPosition+uint64(size), data[min(size, len(data)):], isDamaged
	}
}

// HasDamagedEnd reports whether the last record that Load knows of is damaged. The damage may then hide further ones.
func (l *Store) HasDamagedEnd() bool { return l.hasDamagedEnd }

// readSegmentTail returns the bytes from offset on, with zeros for each unreadable block. damageEnd is the offset after the
// last such block. It exceeds offset if the file ends before that.
func (l *Store) readSegmentTail(path string, offset int64) (data []byte, damageEnd int64, err error) {
	file, err := l.fileSystem.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	if info.Size() < offset {
		return nil, offset + 1, nil
	}
	data = make([]byte, info.Size()-offset)
	if size, err := file.ReadAt(data, offset); size == len(data) {
		return data, 0, nil
	} else if !storefs.IsDamage(err) {
		return nil, 0, err
	}
	for start := offset; start < info.Size(); {
		end := min(start-start%directBlockSize+directBlockSize, info.Size())
		block := data[start-offset : end-offset]
		if _, err := file.ReadAt(block, start); storefs.IsDamage(err) {
			clear(block)
			damageEnd = end
		} else if err != nil {
			return nil, 0, err
		}
		start = end
	}
	return data, damageEnd, nil
}

// SyncTail makes the replayed records after syncedPosition durable. It writes them again, because
// after a failed sync Linux keeps them in the page cache but no longer tries to write them.
func (l *Store) SyncTail(syncedPosition uint64) error {
	if len(l.segmentStarts) == 0 {
		return nil
	}
	start := l.segmentStarts[len(l.segmentStarts)-1]
	position := max(syncedPosition, start, l.savedPosition)
	if position >= l.Catalog.EndPosition {
		return nil
	}
	for _, suffix := range []string{segmentSuffix, mirrorSuffix} {
		path := l.formatPath(start, suffix)
		tail, _, err := l.readSegmentTail(path, int64(position-start))
		if suffix == mirrorSuffix && storefs.IsDamage(err) {
			return nil
		} else if err != nil {
			return err
		}
		// ReplayPastDamage accepts a truncated segment.
		if err := l.overwriteSegment(path, tail[:min(uint64(len(tail)), l.Catalog.EndPosition-position)], int64(position-start)); err != nil {
			return err
		}
	}
	return nil
}

// createSegment starts a segment, its mirror and its outline file at the catalog's end. It replaces those that hold no valid record.
func (l *Store) createSegment() (segment filePair, outlines vfs.File, err error) {
	start := l.Catalog.EndPosition
	var files []vfs.File
	for _, suffix := range []string{segmentSuffix, mirrorSuffix, outlineSuffix} {
		var file vfs.File
		if file, err = l.fileSystem.Create(l.formatPath(start, suffix), vfs.WriteCategoryUnspecified); err != nil {
			break
		}
		files = append(files, file)
	}
	if err == nil {
		err = storefs.SyncDirectory(l.fileSystem, l.directory)
	}
	if err != nil {
		for _, file := range files {
			err = errors.Join(err, file.Close())
		}
		return filePair{}, nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.segmentStarts, start) {
		l.segmentStarts = append(l.segmentStarts, start)
	}
	return filePair(files), files[2], nil
}

// CloneCatalog returns the catalog of the durable records.
func (l *Store) CloneCatalog() *Catalog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.Catalog.clone()
}

// CheckCreated reports whether there is a catalog or a segment. A process that is killed in create leaves neither.
func (l *Store) CheckCreated() (bool, error) {
	starts, err := l.listFiles(segmentSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil || len(starts) > 0 {
		return len(starts) > 0, err
	}
	return storefs.CheckExists(l.fileSystem, filepath.Join(l.directory, catalogFileName))
}
