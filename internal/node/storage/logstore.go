package storage

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// The files of the log directory.
const (
	// catalogFileName holds a checksum and a catalog in JSON.
	catalogFileName = "catalog"
	// A segment holds records of all shards. It is named after its first position and ends where the
	// next one starts; any bytes after that are zeros or the remains of an interrupted write.
	segmentSuffix = ".segment"
	// An index file is named after its generation and holds one record position for each entry.
	indexSuffix  = ".index"
	positionSize = 8
)

// A logStore holds the logs of all shards in append-only segments. No record is ever moved,
// and nothing that the state database does can stall an append.
type logStore struct {
	fileSystem vfs.FS
	directory  string
	sizes      sizes
	failure    *failureLatch

	// mutex guards catalog and segmentStarts. It is never held during I/O.
	mutex         sync.Mutex
	catalog       *catalog
	segmentStarts []uint64

	// saveMutex is held while the catalog and the index files are written and files are removed.
	saveMutex sync.Mutex
}

func (l *logStore) formatPath(number uint64, suffix string) string {
	return filepath.Join(l.directory, fmt.Sprintf("%020d%s", number, suffix))
}

// listFiles returns the numbers of the files that have the suffix, in ascending order.
func (l *logStore) listFiles(suffix string) ([]uint64, error) {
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

// create writes the catalog of an empty store.
func (l *logStore) create(clusterID cluster.ID) error {
	l.segmentStarts = nil
	l.catalog = &catalog{Version: formatVersion, ClusterID: clusterID, Logs: map[generation]*catalogLog{}}
	_, _ = rand.Read(l.catalog.StoreID[:]) // it never fails
	if err := createDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	return l.writeCatalogFile(l.catalog)
}

// load reads the catalog file and replays the records after it. It writes nothing.
func (l *logStore) load() (err error) {
	if l.catalog, err = l.readCatalogFile(); err != nil {
		return err
	}
	if l.segmentStarts, err = l.listFiles(segmentSuffix); err != nil {
		return err
	}
	firstSegment := findSegment(l.segmentStarts, l.catalog.EndPosition)
	if firstSegment < 0 && (l.catalog.EndPosition > 0 || len(l.segmentStarts) > 0) {
		return newCorruptionError("no segment in %s holds position %d", l.directory, l.catalog.EndPosition)
	}
	for i := max(firstSegment, 0); i < len(l.segmentStarts); i++ {
		if start := l.segmentStarts[i]; i > firstSegment && start != l.catalog.EndPosition {
			return newCorruptionError("%w: those in %s end at position %d, but the next segment starts at %d", errLostRecords, l.directory, l.catalog.EndPosition, start)
		}
		if err := l.replaySegment(l.segmentStarts[i]); err != nil {
			return err
		}
	}
	maps.DeleteFunc(l.catalog.Logs, func(_ generation, log *catalogLog) bool { return log.IsPrepared })
	return nil
}

// findSegment returns the index of the last start that is at most position, or -1.
func findSegment(starts []uint64, position uint64) int {
	index, _ := slices.BinarySearch(starts, position+1)
	return index - 1
}

func (l *logStore) readCatalogFile() (*catalog, error) {
	path := filepath.Join(l.directory, catalogFileName)
	data, err := readFile(l.fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newCorruptionError("%w", err)
	} else if err != nil {
		return nil, err
	}
	if len(data) < crc32.Size || computeChecksum(data[crc32.Size:]) != binary.BigEndian.Uint32(data) {
		return nil, newCorruptionError("%s fails its checksum", path)
	}
	var loaded catalog
	if err := json.Unmarshal(data[crc32.Size:], &loaded); err != nil || loaded.Version < 1 || loaded.Version > formatVersion {
		return nil, errors.Join(fmt.Errorf("%s has format version %d, expected %d", path, loaded.Version, formatVersion), err)
	}
	for _, log := range loaded.Logs {
		log.staged = log.LogState
	}
	return &loaded, nil
}

// replaySegment applies the segment's records from the catalog's end to the first invalid one.
// Whether that is an interrupted write or damage shows in the next segment's start, or in the anchor.
func (l *logStore) replaySegment(start uint64) error {
	path := l.formatPath(start, segmentSuffix)
	data, err := readFile(l.fileSystem, path)
	if err != nil {
		return err
	}
	c := l.catalog
	if uint64(len(data)) < c.EndPosition-start {
		return newCorruptionError("%w: %s has %d bytes, expected at least %d", errLostRecords, path, len(data), c.EndPosition-start)
	}
	for {
		replayed, size := decodeRecord(data[c.EndPosition-start:], c.EndPosition)
		if size == 0 {
			return nil
		}
		if err := c.stage(&replayed); err != nil {
			return newCorruptionError("record at position %d of %s: %w", c.EndPosition, path, err)
		}
		c.apply(&replayed, c.EndPosition)
		c.EndPosition += uint64(size)
	}
}

// checkNewestSegment returns an error if that segment has an invalid record before the catalog's end.
func (l *logStore) checkNewestSegment() error {
	if len(l.segmentStarts) == 0 {
		return nil
	}
	start := l.segmentStarts[len(l.segmentStarts)-1]
	path := l.formatPath(start, segmentSuffix)
	data, err := readFile(l.fileSystem, path)
	for position := start; position < l.catalog.EndPosition && err == nil; {
		_, size := decodeRecord(data[position-start:], position)
		if size == 0 {
			return newCorruptionError("record at position %d of %s is invalid", position, path)
		}
		position += uint64(size)
	}
	return err
}

// syncTail makes the replayed records after syncedPosition durable. It writes them again, because
// after a failed sync Linux keeps them in the page cache but no longer tries to write them.
func (l *logStore) syncTail(syncedPosition uint64) error {
	if len(l.segmentStarts) == 0 {
		return nil
	}
	start := l.segmentStarts[len(l.segmentStarts)-1]
	position := max(syncedPosition, start)
	if position == l.catalog.EndPosition {
		return nil
	}
	file, err := l.fileSystem.OpenReadWrite(l.formatPath(start, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	tail := make([]byte, l.catalog.EndPosition-position)
	size, err := file.ReadAt(tail, int64(position-start))
	if err == nil || errors.Is(err, io.EOF) { // OpenAndRepair accepts a truncated segment.
		_, err = file.WriteAt(tail[:size], int64(position-start))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// createSegment starts a segment at the catalog's end. It replaces one that holds no valid record.
func (l *logStore) createSegment() (vfs.File, error) {
	start := l.catalog.EndPosition
	file, err := l.fileSystem.Create(l.formatPath(start, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := syncDirectory(l.fileSystem, l.directory); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.segmentStarts, start) {
		l.segmentStarts = append(l.segmentStarts, start)
	}
	return file, nil
}

// cloneCatalog returns the catalog of the durable records.
func (l *logStore) cloneCatalog() *catalog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.catalog.clone()
}
