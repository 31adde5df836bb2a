// Package checkpoint copies a shard's state to a new replica, so that it need not replay all history.
//
// A plain Raft snapshot would let one leader hand a follower a forged policy (I1). Here the leader
// only appends a checkpoint command. Each replica that applies it takes a snapshot of its own state,
// hashes it and signs the digest; that is a [Source]. A [Fetcher] streams the state from a sibling or from three of
// them, and takes only chunks that match a digest that three operators signed. Three
// operators may be on another fork, so a replica that has data also requires a ledger.ExtensionCheck.
//
// The state in a checkpoint is a history.LiveState: it has the roots of the closed segments instead of their records.
//
// Its chunks hold one stream of records, and then the parts of the index of hashed keys, which a source hashes in parallel. The
// signed digest is that of the first chunk, and each chunk names the digest of the next (journal/parallel-rebuilds.md).
//
// A [Certifier] also stores one every few hours, for recoveries. No checkpoint costs anything per payment. Sources and fetchers run on a
// shard's event loop and leave reading, hashing and writing to background tasks.
package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

// Environment is what sources and fetchers use.
type Environment struct {
	// GetCredentials gives the keys of offers, which are those of the newest key epoch.
	GetCredentials func() *secrets.Credentials
	ClusterID      cluster.ID
	Shard          cluster.Shard
	// ChunkSize bounds the bytes of data in one message or one hashing task.
	ChunkSize int
	// History selects the records that are in segments, and so in no checkpoint.
	History  history.Limits
	Network  peers.Network
	Logger   *slog.Logger
	Counters *Counters
	// Certificates may be nil. Self signs its certificates, which are renewed after CertificateInterval.
	Certificates        CertificateStore
	Self                cluster.Operator
	CertificateInterval time.Duration
	// StartTask schedules a call on a background worker.
	StartTask func(func())
	// Post schedules a call on the shard's event loop. It is safe for concurrent use.
	Post func(func())
}

// Counters measures the transfers of all shards of a node.
type Counters struct {
	// SentBytes and ReceivedBytes count the chunks on the network.
	SentBytes, ReceivedBytes atomic.Uint64
}

// A streamCursor is skip bytes into the record of the first key that is not below key.
type streamCursor struct {
	key  []byte
	skip uint64
}

// A chunkReader reads the stream of a checkpoint.
type chunkReader struct {
	// record is the last record read and key is its key. A record that spans many chunks is not read for each.
	key, record []byte
}

// readChunk returns up to size bytes of source's stream from cursor, and the position after them. It
// returns fewer only at the end of the stream. All calls must pass the same source.
func (r *chunkReader) readChunk(source *content, cursor streamCursor, size int) (chunk []byte, next streamCursor, err error) {
	chunk = make([]byte, 0, size)
	skip := cursor.skip
	appendRecord := func() (hasRoom bool) {
		start := int(min(skip, uint64(len(r.record))))
		end := min(len(r.record), start+size-len(chunk))
		if chunk, skip = append(chunk, r.record[start:end]...), 0; len(chunk) < size {
			return true
		}
		next = streamCursor{key: bytes.Clone(r.key), skip: uint64(end)}
		return false
	}
	if bytes.Equal(cursor.key, r.key) && len(r.record) >= size && skip <= uint64(len(r.record)-size) {
		appendRecord()
		return chunk, next, nil
	}
	r.record = nil // It may be large.
	err = source.scanRecords(cursor.key, func(key, value []byte) bool {
		r.key, r.record = append(r.key[:0], key...), codec.AppendBytes(codec.AppendBytes(r.record[:0], key), value)
		return appendRecord()
	})
	return chunk, next, err
}

var (
	errBadStream   = errors.New("the signed stream is malformed")
	errForgedChunk = errors.New("the chunk does not match the signed digest")
)

// cutField splits off one length-prefixed field. isComplete is false if data ends before it does.
func cutField(data []byte) (field, rest []byte, isComplete bool, err error) {
	size, prefixSize := binary.Uvarint(data)
	if prefixSize < 0 {
		return nil, nil, false, errBadStream
	}
	if prefixSize == 0 || uint64(len(data)-prefixSize) < size {
		return nil, data, false, nil
	}
	return data[prefixSize:][:size], data[prefixSize:][size:], true, nil
}
