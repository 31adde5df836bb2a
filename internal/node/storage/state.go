package storage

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
)

// A generation identifies one copy of one shard in a store, and prefixes its state keys. A shard
// that is replaced gets a new generation, which makes the replacement one atomic log record.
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

// shardState implements disk.State.
type shardState struct {
	store      *stateStore
	generation generation
	guard      closeGuard

	// isClosing is set before guard is closed, and stops a running merge.
	isClosing atomic.Bool
	// lifetime ends at the same time, and stops a merge that waits for descriptors.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// commitMutex admits one Commit at a time to pending.
	commitMutex sync.Mutex
	pending     atomic.Pointer[pendingCommit]
	index       keyIndex
}

func (s *stateStore) newShardState(g generation) *shardState {
	state := &shardState{store: s, generation: g}
	state.lifetime, state.endLifetime = context.WithCancel(context.Background())
	state.index.view.Store(new(indexView))
	return state
}

// close waits for the running operations and makes later ones return ErrClosed.
func (s *shardState) close() {
	s.isClosing.Store(true)
	s.endLifetime()
	s.guard.close()
}

func (s *shardState) Prefetch(key []byte) {
	if disk.IsHashedKey(key) {
		s.index.prefetchKey(key)
	}
}

func (s *shardState) MayContain(key []byte) bool {
	if pending := s.pending.Load(); pending != nil && pending.keys.mayContain(hashKey(key)) {
		return true
	}
	return len(key) == disk.HashedKeySize && s.index.view.Load().mayContain(decodeHashedKey(key))
}

func (s *shardState) Get(key []byte) ([]byte, bool, error) {
	if pending := s.pending.Load(); pending != nil && pending.keys.mayContain(hashKey(key)) {
		if err := s.awaitCommit(); err != nil {
			return nil, false, err
		}
	}
	if disk.IsHashedKey(key) {
		return s.checkIndexRead(s.index.getValue(key))
	}
	return s.getFromDatabase(s.store.database, key)
}

// checkIndexRead passes on the result of a read of the index. The files of a closed shard may have been
// removed, which is not corruption.
func (s *shardState) checkIndexRead(value []byte, found bool, err error) ([]byte, bool, error) {
	if s.isClosing.Load() {
		return nil, false, ErrClosed
	}
	return value, found, s.store.failure.setReadError(err)
}

func (s *shardState) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	if mayHoldHashedKeys(lower, upper) {
		snapshot := s.NewSnapshot()
		return cmp.Or(snapshot.Scan(lower, upper, descending, visit), snapshot.Close())
	}
	if err := s.awaitCommit(); err != nil {
		return err
	}
	return s.scanDatabase(s.store.database, lower, upper, descending, visit)
}

func mayHoldHashedKeys(lower, upper []byte) bool {
	return bytes.Compare(lower, hashedEnd) < 0 && (upper == nil || bytes.Compare(upper, hashedStart) > 0)
}

// recoverBlobPanic, when deferred, turns the panic with which Pebble v2.1.7 reports a blob file that
// was missing when it opened into corruption. Otherwise every restart would panic again.
func (s *shardState) recoverBlobPanic(err *error) {
	switch cause := recover(); cause {
	case nil:
	case "unknown metadata type: <nil>":
		*err = s.store.failure.set(newCorruptionError("a blob file in the %s directory is missing or damaged", stateDirectoryName))
	default:
		panic(cause)
	}
}

// getStored returns a copy of the part of a stored value that selectPart returns.
func (s *shardState) getStored(reader pebble.Reader, key []byte, selectPart func([]byte) []byte) (_ []byte, _ bool, err error) {
	if !s.guard.enter() {
		return nil, false, ErrClosed
	}
	defer s.guard.leave()
	defer s.recoverBlobPanic(&err)
	value, closer, err := reader.Get(s.generation.encodeKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, s.store.failure.setReadError(classifyError(err))
	}
	// If Pebble cannot read a value from its blob file, Get returns an empty one, and only Close returns the error.
	if len(value) > 0 {
		value = selectPart(value)
	}
	value = bytes.Clone(value)
	if err := closer.Close(); err != nil {
		return nil, false, s.store.failure.setReadError(classifyError(err))
	}
	return value, true, nil
}

// iterate calls use with an iterator over [lower, upper), and returns the iterator's error.
func (s *shardState) iterate(reader pebble.Reader, lower, upper []byte, use func(*pebble.Iterator)) (err error) {
	if !s.guard.enter() {
		return ErrClosed
	}
	defer s.guard.leave()
	defer s.recoverBlobPanic(&err)
	bounds := pebble.IterOptions{LowerBound: s.generation.encodeKey(lower), UpperBound: s.generation.encodeKey(upper)}
	if upper == nil {
		bounds.UpperBound = (s.generation + 1).encodeKey(nil)
	} else if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := reader.NewIter(&bounds)
	if err != nil {
		return err
	}
	use(iterator)
	return s.store.failure.setReadError(classifyError(iterator.Close()))
}

// scanStored visits keys and pages as the database holds them.
func (s *shardState) scanStored(reader pebble.Reader, lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	return s.iterate(reader, lower, upper, func(iterator *pebble.Iterator) {
		start, advance := iterator.First, iterator.Next
		if descending {
			start, advance = iterator.Last, iterator.Prev
		}
		for isValid := start(); isValid; isValid = advance() {
			// The iterator keeps the error of ValueAndErr.
			value, err := iterator.ValueAndErr()
			if err != nil || !visit(iterator.Key()[generationSize:], value) {
				return
			}
		}
	})
}
