package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// ReadEntries yields the shard's archived entries in directories, in order, from firstIndex. It ends with an
// error if an entry is damaged, is missing while a later one is archived, or if two archives are of different logs.
func ReadEntries(fileSystem vfs.FS, shard cluster.Shard, firstIndex uint64, directories ...string) iter.Seq2[disk.Entry, error] {
	return func(yield func(disk.Entry, error) bool) {
		cursors, err := listArchives(fileSystem, directories)
		if err != nil {
			yield(disk.Entry{}, err)
			return
		}
		merger := fileMerger{fileSystem: fileSystem, unopened: slices.DeleteFunc(cursors, func(cursor *fileCursor) bool {
			return cursor.shard != shard || cursor.lastIndex < firstIndex
		})}
		defer merger.close()
		for index := max(firstIndex, 1); len(merger.unopened)+len(merger.opened) > 0; index++ {
			if entry, err := merger.readEntry(index); !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

// listArchives returns an unopened cursor for each archive in directories, ordered by firstIndex.
func listArchives(fileSystem vfs.FS, directories []string) (cursors []*fileCursor, err error) {
	for _, directory := range directories {
		names, err := fileSystem.List(directory)
		if err != nil {
			return nil, err
		}
		for _, text := range names {
			if name, ok := parseFileName(text); ok {
				cursors = append(cursors, &fileCursor{fileName: name, path: filepath.Join(directory, text)})
			}
		}
	}
	slices.SortFunc(cursors, func(a, b *fileCursor) int {
		return cmp.Or(cmp.Compare(a.firstIndex, b.firstIndex), cmp.Compare(a.path, b.path))
	})
	return cursors, nil
}

// VerifyFile reads all entries of the archive at path. It ignores a file whose name is not that of an archive.
func VerifyFile(fileSystem vfs.FS, path string) (cluster.Shard, error) {
	name, ok := parseFileName(filepath.Base(path))
	if !ok {
		return 0, nil
	}
	cursor := fileCursor{fileName: name, path: path}
	err := cursor.open(fileSystem)
	if err != nil {
		return name.shard, err
	}
	defer cursor.close()
	for index := name.firstIndex; index <= name.lastIndex && err == nil; index++ {
		_, err = cursor.readEntry(index)
	}
	return name.shard, err
}

// An fileMerger reads one log from archives that may overlap: after a crash between writing one and moving
// the base, after a rebuild or a recovery, or because they are those of several nodes.
type fileMerger struct {
	fileSystem vfs.FS
	// unopened is ordered by firstIndex. opened holds the archives that contain the next index.
	unopened, opened []*fileCursor
	// previousPath and previousTerm describe the last entry that was read.
	previousPath string
	previousTerm uint64
}

// readEntry must be called with consecutive indexes.
func (m *fileMerger) readEntry(index uint64) (entry disk.Entry, err error) {
	for ; len(m.unopened) > 0 && m.unopened[0].firstIndex <= index; m.unopened = m.unopened[1:] {
		if err := m.unopened[0].open(m.fileSystem); err != nil {
			return disk.Entry{}, err
		}
		m.opened = append(m.opened, m.unopened[0])
	}
	if len(m.opened) == 0 {
		return disk.Entry{}, fmt.Errorf("no archive holds entries %d to %d, which precede %s: add another node's archives; "+
			"if a recovery discarded their only copy, the shard cannot be replayed, but its exports can still be verified",
			index, m.unopened[0].firstIndex-1, m.unopened[0].path)
	}
	for i, cursor := range m.opened {
		held, err := cursor.readEntry(index)
		switch {
		case err != nil:
			return disk.Entry{}, err
		case i > 0 && (held.Term != entry.Term || held.Type != entry.Type || !bytes.Equal(held.Data, entry.Data)):
			return disk.Entry{}, newArchiveConflictError(index, m.opened[0].path, entry.Term, cursor.path, held.Term)
		case index == cursor.firstIndex && min(m.previousTerm, cursor.previousTerm) != 0 && cursor.previousTerm != m.previousTerm:
			return disk.Entry{}, newArchiveConflictError(index-1, m.previousPath, m.previousTerm, cursor.path, cursor.previousTerm)
		case held.Term < m.previousTerm:
			return disk.Entry{}, newArchiveConflictError(index, m.previousPath, m.previousTerm, cursor.path, held.Term)
		}
		entry = held
	}
	m.previousPath, m.previousTerm = m.opened[0].path, entry.Term
	m.opened = slices.DeleteFunc(m.opened, func(cursor *fileCursor) bool {
		if cursor.lastIndex <= index {
			cursor.close()
		}
		return cursor.lastIndex <= index
	})
	return entry, nil
}

func (m *fileMerger) close() {
	for _, cursor := range m.opened {
		cursor.close()
	}
}

func newArchiveConflictError(index uint64, firstPath string, firstTerm uint64, secondPath string, secondTerm uint64) error {
	return fmt.Errorf("%s (term %d) and %s (term %d) hold different logs at entry %d: "+
		"after a recovery, move the archives of the lost log, whose terms are lower, to another directory",
		firstPath, firstTerm, secondPath, secondTerm, index)
}

// An fileCursor reads one archive forwards.
type fileCursor struct {
	fileName
	path     string
	reader   *wal.RecordReader
	position uint64
	// entries is the unread rest of the record before position.
	entries []disk.Entry
}

func (c *fileCursor) open(fileSystem vfs.FS) (err error) {
	if c.reader, err = wal.OpenRecordReader(fileSystem, c.path, 0); err != nil {
		return err
	}
	header := make([]byte, len(fileHeader))
	if _, err = c.reader.File.ReadAt(header, 0); err != nil {
		err = storefs.ClassifyReadError(c.path, err)
	} else if string(header) != fileHeader {
		err = storefs.NewCorruptionError("%s starts with %q, expected %q", c.path, header, fileHeader)
	}
	if c.position = uint64(len(header)); err != nil {
		c.close()
	}
	return err
}

func (c *fileCursor) close() {
	_ = c.reader.File.Close() // The file was only read.
	c.entries = nil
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
		if err != nil {
			return disk.Entry{}, err
		}
		if archived.Shard != c.shard {
			return disk.Entry{}, fmt.Errorf("%s holds entries of shard %d, expected shard %d", c.path, archived.Shard, c.shard)
		}
		c.entries, c.position = archived.Write.Entries, next
	}
}
