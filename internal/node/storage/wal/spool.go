package wal

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// spoolRecordSize is the size from which a spool starts another record. A read of one entry reads its whole record.
const spoolRecordSize = 64 << 10

// prepareSize bounds what the other shards' writes wait for while a spool is copied.
const prepareSize = 1 << 20

// A Spool holds the entries of a new log in a file until all have arrived. In the segments, those of an
// aborted installation would take space until every shard had archived its log.
type Spool struct {
	log  *Log
	path string
	file vfs.File
	// preparedSize is the part of size that PrepareLog has copied.
	size, preparedSize uint64
	// entries form the next record, and have about entryBytes bytes.
	entries    []disk.Entry
	entryBytes int
}

// NewSpool returns a spool for the log of a generation that does not exist yet. It creates the file at path on demand.
func (l *Store) NewSpool(g Generation, path string) *Spool {
	return &Spool{log: l.NewLog(g), path: path}
}

// AppendEntry adds the next entry of the log. It copies entry.Data.
func (s *Spool) AppendEntry(entry disk.Entry) error {
	entry.Data = bytes.Clone(entry.Data)
	s.entries = append(s.entries, entry)
	if s.entryBytes += recordHeaderSize + len(entry.Data); s.entryBytes >= spoolRecordSize {
		return s.writeRecord()
	}
	return nil
}

func (s *Spool) writeRecord() (err error) {
	if len(s.entries) == 0 {
		return nil
	}
	if s.file == nil {
		if s.file, err = storefs.CreateLargeFile(s.log.logs.fileSystem, s.path); err != nil {
			return err
		}
	}
	encoded := AppendRecord(nil, &Record{Kind: RecordAppend, Generation: s.log.Generation, Write: disk.LogWrite{Entries: s.entries}}, s.size)
	s.size, s.entries, s.entryBytes = s.size+uint64(len(encoded)), nil, 0
	_, err = s.file.Write(encoded)
	return err
}

// PrepareLog copies about prepareSize bytes of the entries to a log that stays invisible until its RecordCreate.
func (s *Spool) PrepareLog(shard cluster.Shard, baseIndex, baseTerm uint64) (hasMore bool, err error) {
	if err := s.writeRecord(); err != nil || s.preparedSize == s.size {
		return false, err
	}
	reader, err := OpenRecordReader(s.log.logs.fileSystem, s.path, 0)
	if err != nil {
		return false, err
	}
	defer reader.File.Close()
	var records []Record
	if s.preparedSize == 0 {
		records = append(records, Record{Kind: RecordPrepare, Generation: s.log.Generation, Shard: shard, BaseIndex: baseIndex, BaseTerm: baseTerm})
	}
	for end := min(s.preparedSize+prepareSize, s.size); s.preparedSize < end; {
		next, position, err := reader.ReadRecord(s.preparedSize)
		if err != nil {
			return false, err
		}
		records, s.preparedSize = append(records, next), position
	}
	return s.preparedSize < s.size, s.log.logs.Commit(records...)
}

// MarkIncomplete durably sets IsIncomplete of the prepared log, which no record can. It follows the last PrepareLog.
func (s *Spool) MarkIncomplete(shard cluster.Shard, baseIndex, baseTerm uint64) error {
	logs, g := s.log.logs, s.log.Generation
	if s.size == 0 {
		if err := logs.Commit(Record{Kind: RecordPrepare, Generation: g, Shard: shard, BaseIndex: baseIndex, BaseTerm: baseTerm}); err != nil {
			return err
		}
	}
	logs.mutex.Lock()
	logs.Catalog.Logs[g].IsIncomplete = true
	logs.mutex.Unlock()
	return logs.SaveCatalog()
}

// Remove removes the spool's file, if it has one.
func (s *Spool) Remove() error {
	file := s.file
	if s.file = nil; file == nil {
		return nil
	}
	return errors.Join(file.Close(), s.log.logs.fileSystem.Remove(s.path))
}
