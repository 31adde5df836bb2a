// Package archive writes and reads the files that hold the entries that have left a log.
package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// An archive is fileHeader and its cluster's tag, followed by wal.RecordAppend records, whose positions are file offsets. fileHeaderV1
// has no tag, and its records are never compressed. The name holds the fields of a fileName. Those of earlier releases end after the
// digest or the last index. The tag is the first 8 bytes of the cluster ID. compression.go describes compressed records.
const (
	fileHeader          = "cuvane log archive 2\n"
	fileHeaderV1        = "cuvane log archive 1\n"
	namePrefix          = "shard-"
	nameFormat          = namePrefix + "%05d-%020d-%020d-%d-%016x-%016x.archive"
	nameFormatUntagged  = namePrefix + "%05d-%020d-%020d-%d-%016x.archive"
	nameFormatV1        = namePrefix + "%05d-%020d-%020d.archive"
	maxRecordSize       = 1 << 20
	maxRecordEntryCount = 1024
	// minEntrySize is that of an entry without data, in a record.
	minEntrySize = 3
	// A new file ends with the record that takes its entries to maxFileSize. Those of earlier releases have any size.
	maxFileSize = 32 << 20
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
	// clusterTag is the start of the cluster's ID, or zero if that is unknown.
	clusterTag uint64
}

func (n fileName) String() string {
	if n.clusterTag == 0 {
		return fmt.Sprintf(nameFormatUntagged, n.shard, n.firstIndex, n.lastIndex, n.previousTerm, n.digest)
	}
	return fmt.Sprintf(nameFormat, n.shard, n.firstIndex, n.lastIndex, n.previousTerm, n.digest, n.clusterTag)
}

func encodeFileHeader(clusterTag uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(fileHeader), clusterTag)
}

func parseFileName(text string) (n fileName, ok bool) {
	if _, err := fmt.Sscanf(text, nameFormat, &n.shard, &n.firstIndex, &n.lastIndex, &n.previousTerm, &n.digest, &n.clusterTag); err == nil {
		return n, text == n.String()
	}
	if _, err := fmt.Sscanf(text, nameFormatUntagged, &n.shard, &n.firstIndex, &n.lastIndex, &n.previousTerm, &n.digest); err == nil {
		return n, text == n.String()
	}
	_, err := fmt.Sscanf(text, nameFormatV1, &n.shard, &n.firstIndex, &n.lastIndex)
	return n, err == nil && text == fmt.Sprintf(nameFormatV1, n.shard, n.firstIndex, n.lastIndex)
}

// Write durably stores log's entries after base up to lastIndex in new files, and returns the term of the last one.
// It calls beforeFile with the size of each.
func (l Location) Write(shard cluster.Shard, log disk.Log, base disk.LogState, lastIndex uint64, beforeFile func(size int)) (lastTerm uint64, err error) {
	return encodeFiles(l.clusterTag, shard, log, base, lastIndex, newCompressingEncoder(), func(name fileName, data []byte) error {
		hash := sha256.Sum256(data)
		name.digest = binary.BigEndian.Uint64(hash[:])
		beforeFile(len(data))
		if err := l.putFile(name, data); err != nil {
			return fmt.Errorf("write archive %s%s: %w", l.prefix, name, err)
		}
		return nil
	})
}

// MeasureFiles returns the size of the files of Location.Write without compression, which is their upper bound.
func MeasureFiles(shard cluster.Shard, log disk.Log, base disk.LogState, lastIndex uint64) (size uint64, err error) {
	_, err = encodeFiles(0, shard, log, base, lastIndex, appendPlainRecord, func(_ fileName, data []byte) error {
		size += uint64(len(data))
		return nil
	})
	return size, err
}

// encodeFiles passes each file to visit, with a name that lacks the digest. All nodes archive the same entries at about the same time,
// so it is paced like a compaction.
func encodeFiles(
	clusterTag uint64, shard cluster.Shard, log disk.Log, base disk.LogState, lastIndex uint64, appendRecord recordEncoder, visit func(fileName, []byte) error,
) (lastTerm uint64, err error) {
	lastTerm = base.BaseTerm
	pace := storefs.NewWritePacer(1).StartPacing(context.Background())
	for index := base.BaseIndex + 1; index <= lastIndex && err == nil; {
		name, data := fileName{shard: shard, firstIndex: index, previousTerm: lastTerm, clusterTag: clusterTag}, encodeFileHeader(clusterTag)
		for entrySize := 0; index <= lastIndex && entrySize < maxFileSize; pace() {
			entries, err := log.Entries(index, min(lastIndex+1, index+maxRecordEntryCount), maxRecordSize)
			if err != nil {
				return 0, err
			}
			for _, entry := range entries {
				entrySize += minEntrySize + len(entry.Data)
			}
			index, lastTerm = index+uint64(len(entries)), entries[len(entries)-1].Term
			data = appendRecord(data, &wal.Record{Kind: wal.RecordAppend, Shard: shard, Write: disk.LogWrite{Entries: entries}})
		}
		name.lastIndex = index - 1
		err = visit(name, data)
	}
	return lastTerm, err
}
