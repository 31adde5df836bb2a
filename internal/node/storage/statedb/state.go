package statedb

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// A generation prefixes the keys of a state. Before format version 4, the states of all shards shared one database.
type generation uint32

const generationSize = 4

func (g generation) encodeKey(key []byte) []byte {
	encoded := make([]byte, generationSize+len(key))
	g.putKey(encoded, key)
	return encoded
}

func (g generation) putKey(destination, key []byte) {
	binary.BigEndian.PutUint32(destination, uint32(g))
	copy(destination[generationSize:], key)
}

// State implements disk.State. Every call that takes the database's mutex goes through failure.Run.
type State struct {
	engine     *Engine
	failure    *storefs.FailureLatch
	directory  string
	generation generation
	isReadOnly bool
	database   *pebble.DB
	index      *keyindex.Index
	damage     atomic.Pointer[error]
	// skipsSyncs is set while the database is being created.
	skipsSyncs atomic.Bool

	guard     closeGuard
	closeOnce sync.Once
	// lifetime ends before guard is closed, and stops the background work.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// snapshots has each open *pebble.Snapshot as a key.
	snapshots sync.Map

	// commitMutex admits one Commit at a time to pending.
	commitMutex sync.Mutex
	pending     atomic.Pointer[pendingCommit]

	// removalMutex is held while Pebble removes a file.
	removalMutex sync.Mutex
	// flushMutex is held during a flush. isDirty says that a write has ended since the last one began.
	flushMutex sync.Mutex
	isDirty    atomic.Bool
	// deletedSize estimates the bytes that DeleteRange has deleted since reclaimSpace last compacted.
	deletedSize atomic.Uint64
}

// beginOperation returns nil if the database can be used. The caller must then call guard.leave.
func (s *State) beginOperation() error {
	if !s.IsReadable() {
		return s.GetDamage()
	}
	if !s.guard.enter() {
		return disk.ErrClosed
	}
	return nil
}

// Prefetch implements disk.State.
func (s *State) Prefetch(key []byte) {
	if disk.IsHashedKey(key) {
		s.index.Prefetch(key)
	}
}

// Get implements disk.State.
func (s *State) Get(key []byte) ([]byte, bool, error) {
	if pending := s.pending.Load(); pending != nil {
		if value, found, isWritten, err := pending.get(key); isWritten || err != nil {
			return value, found, err
		}
	}
	if disk.IsHashedKey(key) {
		return s.checkIndexRead(s.index.Get(key))
	}
	return s.getFromDatabase(s.database, key)
}

// checkIndexRead passes on the result of a read of the index. The files of a closed shard may have been
// removed, which is not corruption.
func (s *State) checkIndexRead(value []byte, found bool, err error) ([]byte, bool, error) {
	if s.lifetime.Err() != nil {
		return nil, false, disk.ErrClosed
	}
	//guard:reject I8 storage.TestStateThatDoesNotOpenCostsOnlyItself
	if !s.IsReadable() {
		return nil, false, s.GetDamage()
	}
	return value, found, s.recordReadError(err)
}

// Scan implements disk.State.
func (s *State) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	if mayHoldHashedKeys(lower, upper) {
		snapshot := s.NewSnapshot()
		return cmp.Or(snapshot.Scan(lower, upper, descending, visit), snapshot.Close())
	}
	if err := s.awaitCommit(); err != nil {
		return err
	}
	return s.scanDatabase(s.database, lower, upper, descending, visit)
}

func mayHoldHashedKeys(lower, upper []byte) bool {
	return bytes.Compare(lower, keyindex.EndKey) < 0 && (upper == nil || bytes.Compare(upper, keyindex.StartKey) > 0)
}

// getStored returns a copy of the part of a stored value that selectPart returns.
func (s *State) getStored(reader pebble.Reader, encodedKey []byte, selectPart func([]byte) []byte) ([]byte, bool, error) {
	if err := s.beginOperation(); err != nil {
		return nil, false, err
	}
	defer s.guard.leave()
	value, closer, err := reader.Get(encodedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, s.recordReadError(s.classifyReadError(err))
	}
	// If Pebble cannot read a value from its blob file, Get returns an empty one, and only Close returns the error.
	if len(value) > 0 {
		value = selectPart(value)
	}
	value = bytes.Clone(value)
	if err := closer.Close(); err != nil {
		return nil, false, s.recordReadError(s.classifyReadError(err))
	}
	return value, true, nil
}

// scanStored visits keys and pages as the database holds them.
func (s *State) scanStored(reader pebble.Reader, lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	encodedUpper := s.generation.encodeKey(upper)
	if upper == nil {
		encodedUpper = (s.generation + 1).encodeKey(nil)
	}
	return s.scanEncoded(reader, s.generation.encodeKey(lower), encodedUpper, descending, func(key, value []byte) bool {
		return visit(key[generationSize:], value)
	})
}

// scanEncoded is scanStored for keys that include their generation.
func (s *State) scanEncoded(reader pebble.Reader, lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.guard.leave()
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	start, advance := iterator.First, iterator.Next
	if descending {
		start, advance = iterator.Last, iterator.Prev
	}
	for isValid := start(); isValid; isValid = advance() {
		// The iterator keeps the error of ValueAndErr.
		if value, err := iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return s.recordReadError(s.classifyReadError(iterator.Close()))
}
