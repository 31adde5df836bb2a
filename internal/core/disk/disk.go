// Package disk defines the storage that one replica uses: a log and an ordered key-value state.
// Package storage implements it on segment files and Pebble, and package memorydisk in memory.
package disk

import "errors"

var (
	// ErrCorrupt reports stored bytes that fail a checksum, are missing, or are unreadable on their medium. It concerns
	// one replica, and does not fail its store. No other error of the operating system is reported as ErrCorrupt.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrClosed reports the use of a closed store, or of a shard that was deleted or replaced.
	ErrClosed = errors.New("store or shard is closed")
)

// Reader reads a replica's state. It is safe for concurrent use.
type Reader interface {
	// Get returns a value that the caller owns.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan visits the keys in [lower, upper) until visit returns false. A nil bound is open.
	// The slices are valid only during the call to visit.
	Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error
}

// State is a replica's key-value state. It is derived from the log, so commits are not synced: a
// crash may lose the latest batches, but never part of a batch or a batch before one that survives.
type State interface {
	Reader
	// Prefetch is a hint that a Get of key follows soon. It does not block, and changes no result.
	Prefetch(key []byte)
	NewBatch() Batch
	NewSnapshot() Snapshot
	// GetDamage returns the ErrCorrupt that was found in the state's files, or nil. It does not block. Only the reads
	// that need the damaged part fail.
	GetDamage() error
}

// A StagedState is built beside a replica's damaged state, and then replaces it. The caller must end it with Commit or Abort.
type StagedState interface {
	State
	// AddIndexPart is Installation.AddIndexPart, for a state without other hashed keys. FinishIndex makes the parts' keys visible.
	AddIndexPart(part []byte) error
	FinishIndex() error
	// Commit quarantines the replica's state and installs this one, which has applied the replica's log up to appliedIndex.
	// It returns ErrOutOfRange and aborts if the log does not continue from there. The replica must be stopped.
	Commit(appliedIndex uint64) error
	// Abort discards the state. After Commit it does nothing.
	Abort()
}

// Batch collects writes that become visible atomically. It copies its arguments.
type Batch interface {
	Set(key, value []byte)
	// SetShared is Set for a value that never changes again, and so may be retained instead of copied.
	SetShared(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes the keys in [lower, upper), none of which the batch sets. The bounds differ only in their last eight
	// bytes, are no hashed keys, and start a sequence's stored keys if they are sequence keys. A Get may still find one shortly after Commit.
	DeleteRange(lower, upper []byte)
	// Commit applies the writes and releases the batch.
	Commit() error
}

// Snapshot is a read-only view of a State at one point in time.
type Snapshot interface {
	Reader
	// ReadIndexPart encodes the first hashed keys in [lower, upper), with their values, in at most the larger of maxSize and
	// MinIndexPartSize bytes. The bounds have HashedKeySize bytes. next is the first key of the range that did not fit, or nil.
	// The encoding belongs to the implementation. It depends only on the arguments and the keys in the range, and is empty without any.
	ReadIndexPart(lower, upper []byte, maxSize int) (part, next []byte, err error)
	Close() error
}

// Entry is one entry of a replica's Raft log.
type Entry struct {
	Index, Term uint64
	Type        uint8
	Data        []byte
}

// HardState is the Raft state that must survive a restart.
type HardState struct {
	Term, Vote, Commit uint64
}

// LogWrite is one atomic change to a Log.
type LogWrite struct {
	// Entries are consecutive. They replace every stored entry at or after the first one's index.
	Entries []Entry
	// HardState replaces the stored one unless it is zero.
	HardState HardState
	// Metadata replaces the stored metadata unless it is nil. Its format belongs to the replica.
	Metadata []byte
	// Votes replace the stored records with their keys, in order. One without data deletes that record.
	Votes []VoteRecord
}

// LogState describes the durable contents of a Log.
type LogState struct {
	HardState HardState
	Metadata  []byte
	// Votes is immutable, and in ascending order of key.
	Votes []VoteRecord `json:",omitempty"`
	// The log holds the entries in (BaseIndex, LastIndex]. BaseTerm is the term of the entry at
	// BaseIndex, which is zero unless older entries were archived or came as a checkpoint.
	BaseIndex, BaseTerm, LastIndex uint64
	// IsIncomplete says that damage may have cost the log synced writes, and that BaseTerm is only a lower bound. No replica
	// runs on such a log. A recovery can continue from it, and its write of entries clears the field.
	IsIncomplete bool `json:",omitzero"`
}

// Log is a replica's durable Raft log.
type Log interface {
	Load() (LogState, error)
	// Entries returns durable entries from [low, high): at least one, then as many as fit maxBytes.
	Entries(low, high uint64, maxBytes int) ([]Entry, error)
	// TryEntries is Entries for a caller that can do without the result: an error does not fail the store.
	TryEntries(low, high uint64, maxBytes int) ([]Entry, error)
	// Append queues write for the node's next group commit and returns at once. It calls done from
	// any goroutine, in the order of the calls, once write is synced and the anchor records it.
	// The caller must not modify write before then.
	Append(write LogWrite, done func(error))
	// GetDamage returns the ErrCorrupt that a read of an entry has met, or nil. It does not block.
	GetDamage() error
}

// Trust says what a node's anchor proves about its data at start.
type Trust uint8

const (
	// TrustNone means that the data is empty, corrupt or behind the anchor.
	TrustNone Trust = iota
	// TrustUnproven means that the data may have been rolled back together with the anchor: the
	// machine has rebooted.
	TrustUnproven
	// TrustProven means that the data matches an anchor of this boot, or that the operator
	// vouched for it.
	TrustProven
	// TrustRestored means that the data has no anchor, as a restored backup has none.
	TrustRestored
)
