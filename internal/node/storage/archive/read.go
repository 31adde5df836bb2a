package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// ReadEntries yields the shard's archived entries in directories, which may be buckets, in order, from firstIndex. It ends with an
// error if an entry is damaged, is missing while a later one is archived, or if two archives are of different logs. It leaves out
// the archives that name another cluster than clusterID.
func ReadEntries(fileSystem vfs.FS, clusterID cluster.ID, shard cluster.Shard, firstIndex uint64, directories ...string) iter.Seq2[disk.Entry, error] {
	return readEntries(fileSystem, clusterID, shard, firstIndex, directories, nil)
}

// ReadEntriesOfLog is ReadEntries, except that it leaves out the archives of a log that a recovery has replaced, and ends at the base
// of log. log is zero if the node has no replica. The caller must check that the result is its own log.
func ReadEntriesOfLog(fileSystem vfs.FS, clusterID cluster.ID, shard cluster.Shard, log disk.LogState, firstIndex uint64, directories ...string) iter.Seq2[disk.Entry, error] {
	return readEntries(fileSystem, clusterID, shard, firstIndex, directories, &log)
}

func readEntries(fileSystem vfs.FS, clusterID cluster.ID, shard cluster.Shard, firstIndex uint64, directories []string, log *disk.LogState) iter.Seq2[disk.Entry, error] {
	return func(yield func(disk.Entry, error) bool) {
		cursors, err := listArchives(fileSystem, clusterID, shard, directories)
		if err != nil {
			yield(disk.Entry{}, err)
			return
		}
		merger := fileMerger{unopened: slices.DeleteFunc(cursors, func(cursor *fileCursor) bool {
			return cursor.lastIndex < firstIndex
		})}
		lastIndex := uint64(math.MaxUint64)
		if log != nil {
			merger.filter, lastIndex = &lostLogFilter{log: *log, cursors: slices.Clone(merger.unopened)}, cmp.Or(log.BaseIndex, lastIndex)
		}
		for index := max(firstIndex, 1); index <= lastIndex && len(merger.unopened)+len(merger.opened) > 0; index++ {
			if entry, err := merger.readEntry(index); !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

// listArchives returns an unopened cursor for each archive of shard in directories, ordered by firstIndex.
func listArchives(fileSystem vfs.FS, clusterID cluster.ID, shard cluster.Shard, directories []string) (cursors []*fileCursor, err error) {
	for _, directory := range directories {
		location, err := OpenLocation(fileSystem, clusterID, directory)
		if err != nil {
			return nil, err
		}
		files, err := location.ListFiles(fmt.Sprintf("%05d", shard))
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			cursors = append(cursors, &fileCursor{File: file, path: file.GetPath(), pace: func(int) error { return nil }})
		}
	}
	slices.SortFunc(cursors, func(a, b *fileCursor) int {
		return cmp.Or(cmp.Compare(a.firstIndex, b.firstIndex), cmp.Compare(a.path, b.path))
	})
	return cursors, nil
}

// Verify reads all entries of the archive, and returns its shard.
func (f *File) Verify(pace storefs.ReadPacer) (cluster.Shard, error) {
	cursor := fileCursor{File: *f, path: f.GetPath(), pace: pace}
	err := cursor.open()
	for index := f.firstIndex; index <= f.lastIndex && err == nil; index++ {
		_, err = cursor.readEntry(index)
	}
	return f.shard, err
}

// A fileMerger reads one log from archives that may overlap: after a crash between writing one and moving
// the base, after a rebuild or a recovery, or because they are those of several nodes.
type fileMerger struct {
	// unopened is ordered by firstIndex. opened holds the archives that contain the next index.
	unopened, opened []*fileCursor
	// previousPath and previousTerm describe the last entry that was read.
	previousPath string
	previousTerm uint64
	// filter is nil if the archives of two logs are an error.
	filter *lostLogFilter
}

// readEntry must be called with consecutive indexes.
func (m *fileMerger) readEntry(index uint64) (entry disk.Entry, err error) {
	for ; len(m.unopened) > 0 && m.unopened[0].firstIndex <= index; m.unopened = m.unopened[1:] {
		if err := m.unopened[0].open(); err != nil {
			return disk.Entry{}, err
		}
		m.opened = append(m.opened, m.unopened[0])
	}
	if len(m.opened) == 0 {
		return disk.Entry{}, fmt.Errorf("no archive holds entries %d to %d, which precede %s: add another node's archives; "+
			"if a recovery discarded their only copy, the shard cannot be replayed, but its exports can still be verified",
			index, m.unopened[0].firstIndex-1, m.unopened[0].path)
	}
	for _, cursor := range m.opened {
		if cursor.current, err = cursor.readEntry(index); err != nil {
			return disk.Entry{}, err
		}
	}
	if m.filter != nil {
		term := m.filter.selectTerm(m.opened, index)
		m.dropCursors(func(cursor *fileCursor) bool { return cursor.current.Term != term })
	}
	for i, cursor := range m.opened {
		switch held := cursor.current; {
		case i > 0 && (held.Term != entry.Term || held.Type != entry.Type || !bytes.Equal(held.Data, entry.Data)):
			return disk.Entry{}, newArchiveConflictError(index, m.opened[0].path, entry.Term, cursor.path, held.Term)
		case index == cursor.firstIndex && min(m.previousTerm, cursor.previousTerm) != 0 && cursor.previousTerm != m.previousTerm:
			return disk.Entry{}, newArchiveConflictError(index-1, m.previousPath, m.previousTerm, cursor.path, cursor.previousTerm)
		case held.Term < m.previousTerm:
			return disk.Entry{}, newArchiveConflictError(index, m.previousPath, m.previousTerm, cursor.path, held.Term)
		}
		entry = cursor.current
	}
	m.previousPath, m.previousTerm = m.opened[0].path, entry.Term
	m.dropCursors(func(cursor *fileCursor) bool { return cursor.lastIndex <= index })
	return entry, nil
}

// dropCursors also releases their entries, which the array of unopened would keep.
func (m *fileMerger) dropCursors(isDropped func(*fileCursor) bool) {
	m.opened = slices.DeleteFunc(m.opened, func(cursor *fileCursor) bool {
		if !isDropped(cursor) {
			return false
		}
		cursor.entries, cursor.current = nil, disk.Entry{}
		return true
	})
}

func newArchiveConflictError(index uint64, firstPath string, firstTerm uint64, secondPath string, secondTerm uint64) error {
	return fmt.Errorf("%s (term %d) and %s (term %d) hold different logs at entry %d: "+
		"after a recovery, move the archives of the lost log, whose terms are lower, to another directory",
		firstPath, firstTerm, secondPath, secondTerm, index)
}

// A fileCursor reads one archive forwards.
type fileCursor struct {
	File
	path     string
	pace     storefs.ReadPacer
	reader   *wal.RecordReader
	position uint64
	// entries is the unread rest of the record before position.
	entries []disk.Entry
	// current is the entry that a fileMerger has read last.
	current disk.Entry
}

// ReadAt implements io.ReaderAt.
func (c *fileCursor) ReadAt(data []byte, offset int64) (int, error) {
	if err := c.pace(len(data)); err != nil {
		return 0, err
	}
	return c.readAt(data, offset)
}

func (c *fileCursor) open() error {
	expected := encodeFileHeader(c.clusterTag)
	header := make([]byte, len(expected)) // A record is longer than a tag.
	if _, err := c.ReadAt(header, 0); err != nil {
		return storefs.ClassifyReadError(c.path, err)
	}
	if c.clusterTag == 0 && bytes.HasPrefix(header, []byte(fileHeaderV1)) {
		header, expected = header[:len(fileHeaderV1)], []byte(fileHeaderV1)
	}
	//guard:reject I8 TestArchiveMustNameTheClusterOfItsName
	if !bytes.Equal(header, expected) {
		return storefs.NewCorruptionError("%s starts with %q, expected %q", c.path, header, expected)
	}
	c.reader, c.position = wal.NewRecordReader(c, c.path, uint64(c.size)), uint64(len(header))
	return nil
}

// readEntry skips the entries before index.
func (c *fileCursor) readEntry(index uint64) (disk.Entry, error) {
	for {
		if i := slices.IndexFunc(c.entries, func(entry disk.Entry) bool { return entry.Index >= index }); i >= 0 {
			entry := c.entries[i]
			if c.entries = c.entries[i+1:]; entry.Index != index {
				return disk.Entry{}, fmt.Errorf("%s holds entry %d, expected entry %d", c.path, entry.Index, index)
			}
			return entry, nil
		}
		archived, next, err := c.reader.ReadRecord(c.position)
		if err == nil {
			archived, err = decompressRecord(archived, c.path, c.position)
		}
		if err != nil {
			return disk.Entry{}, err
		}
		if archived.Shard != c.shard {
			return disk.Entry{}, fmt.Errorf("%s holds entries of shard %d, expected shard %d", c.path, archived.Shard, c.shard)
		}
		c.entries, c.position = archived.Write.Entries, next
	}
}
