// Package archive writes and reads the files that hold the entries that have left a log.
package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// An archive is fileHeader followed by wal.RecordAppend records, whose positions are file offsets.
// Its name holds the fields of an fileName. Names of version 1 end after the last index.
const (
	fileHeader          = "cuvane log archive 1\n"
	nameFormat          = "shard-%05d-%020d-%020d-%d-%016x.archive"
	nameFormatV1        = "shard-%05d-%020d-%020d.archive"
	maxRecordSize       = 1 << 20
	maxRecordEntryCount = 1024
)

// An fileName identifies the content of an archive. The indexes alone do not, because a recovered
// log reuses those of the lost entries.
type fileName struct {
	shard                 cluster.Shard
	firstIndex, lastIndex uint64
	// previousTerm is the term of the entry before firstIndex, or zero if there is none or it is unknown.
	previousTerm uint64
	// digest is the start of the file's SHA-256 hash.
	digest uint64
}

func (n fileName) String() string {
	return fmt.Sprintf(nameFormat, n.shard, n.firstIndex, n.lastIndex, n.previousTerm, n.digest)
}

func parseFileName(text string) (n fileName, ok bool) {
	if _, err := fmt.Sscanf(text, nameFormat, &n.shard, &n.firstIndex, &n.lastIndex, &n.previousTerm, &n.digest); err == nil {
		return n, text == n.String()
	}
	_, err := fmt.Sscanf(text, nameFormatV1, &n.shard, &n.firstIndex, &n.lastIndex)
	return n, err == nil && text == fmt.Sprintf(nameFormatV1, n.shard, n.firstIndex, n.lastIndex)
}

// Write durably stores log's entries after base up to lastIndex in a new file in directory, and returns the term of
// the last one. progress receives a copy of the file's bytes.
func Write(fileSystem vfs.FS, directory string, shard cluster.Shard, log disk.Log, base disk.LogState, lastIndex uint64, progress io.Writer) (lastTerm uint64, err error) {
	if err := storefs.CreateDirectory(fileSystem, directory); err != nil {
		return 0, err
	}
	name := fileName{shard: shard, firstIndex: base.BaseIndex + 1, lastIndex: lastIndex, previousTerm: base.BaseTerm}
	temporaryPath := filepath.Join(directory, name.String()+".tmp")
	if err := storefs.PublishFile(fileSystem, temporaryPath, func(file io.Writer) (path string, err error) {
		hash := sha256.New()
		lastTerm, err = Encode(io.MultiWriter(file, hash, progress), shard, log, name.firstIndex, name.lastIndex)
		name.digest = binary.BigEndian.Uint64(hash.Sum(nil))
		return filepath.Join(directory, name.String()), err
	}); err != nil {
		return 0, fmt.Errorf("write archive %s: %w", temporaryPath, err)
	}
	return lastTerm, nil
}

// Encode writes the entries in [firstIndex, lastIndex] and returns the term of the last one.
func Encode(file io.Writer, shard cluster.Shard, log disk.Log, firstIndex, lastIndex uint64) (lastTerm uint64, err error) {
	buffer, fileSize := []byte(fileHeader), uint64(0)
	for index := firstIndex; index <= lastIndex; buffer = buffer[:0] {
		entries, err := log.Entries(index, min(lastIndex+1, index+maxRecordEntryCount), maxRecordSize)
		if err != nil {
			return 0, err
		}
		index, lastTerm = index+uint64(len(entries)), entries[len(entries)-1].Term
		archived := wal.Record{Kind: wal.RecordAppend, Shard: shard, Write: disk.LogWrite{Entries: entries}}
		buffer = wal.AppendRecord(buffer, &archived, fileSize+uint64(len(buffer)))
		fileSize += uint64(len(buffer))
		if _, err := file.Write(buffer); err != nil {
			return 0, err
		}
	}
	return lastTerm, nil
}
