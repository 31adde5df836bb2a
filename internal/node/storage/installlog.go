package storage

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// spoolRecordSize is the size from which a spool starts another record. A read of one entry reads its whole record.
const spoolRecordSize = 64 << 10

// prepareSize bounds what the other shards' writes wait for while a spool is copied.
const prepareSize = 1 << 20

// An entrySpool holds an Installation's log entries in a file until all have arrived. In the segments, those of an
// aborted installation would take space until every shard had archived its log.
type entrySpool struct {
	path string
	file vfs.File
	// preparedSize is the part of size that PrepareLog has copied.
	size, preparedSize uint64
	// entries form the next record, and have about entryBytes bytes.
	entries    []disk.Entry
	entryBytes int
}

// AppendEntry adds the next entry of the log. It copies entry.Data. After an error, Commit fails too.
func (i *Installation) AppendEntry(entry disk.Entry) error {
	if i.outcome != nil {
		return i.outcome
	}
	entry.Data = bytes.Clone(entry.Data)
	i.spool.entries = append(i.spool.entries, entry)
	if i.spool.entryBytes += recordHeaderSize + len(entry.Data); i.spool.entryBytes >= spoolRecordSize {
		i.outcome = i.flushSpool()
	}
	return i.outcome
}

func (i *Installation) flushSpool() error {
	s, spool := i.store, &i.spool
	if len(spool.entries) == 0 {
		return nil
	}
	if spool.file == nil {
		spool.path = filepath.Join(s.directory, incomingDirectoryName, fmt.Sprintf("%d.entries", i.generation))
		file, err := i.createFile(spool.path)
		if err != nil {
			return err
		}
		spool.file = file
	}
	encoded := appendRecord(nil, &record{kind: recordAppend, generation: i.generation, write: disk.LogWrite{Entries: spool.entries}}, spool.size)
	spool.size, spool.entries, spool.entryBytes = spool.size+uint64(len(encoded)), nil, 0
	_, err := spool.file.Write(encoded)
	return err
}

// PrepareLog copies about prepareSize bytes of the entries to a log that stays invisible until Commit.
func (i *Installation) PrepareLog(baseIndex, baseTerm uint64) (hasMore bool, err error) {
	spool := &i.spool
	if err := i.flushSpool(); err != nil || spool.preparedSize == spool.size {
		return false, err
	}
	reader, err := openRecordReader(i.store.fileSystem, spool.path, 0)
	if err != nil {
		return false, err
	}
	defer reader.file.Close()
	var records []record
	if spool.preparedSize == 0 {
		records = append(records, record{kind: recordPrepare, generation: i.generation, shard: i.shard, baseIndex: baseIndex, baseTerm: baseTerm})
	}
	for end := min(spool.preparedSize+prepareSize, spool.size); spool.preparedSize < end; {
		next, position, err := reader.readRecord(spool.preparedSize)
		if err != nil {
			return false, err
		}
		records, spool.preparedSize = append(records, next), position
	}
	return spool.preparedSize < spool.size, i.store.committer.commit(records...)
}

func (i *Installation) removeSpool() error {
	spool := i.spool
	if i.spool = (entrySpool{}); spool.file == nil {
		return nil
	}
	return errors.Join(spool.file.Close(), i.store.fileSystem.Remove(spool.path))
}
