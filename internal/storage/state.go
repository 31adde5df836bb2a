package storage

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/disk"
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
	database   *pebble.DB
	failure    *failureLatch
	generation generation
	gate       gate
}

func (s *shardState) Get(key []byte) ([]byte, bool, error) { return s.get(s.database, key) }

func (s *shardState) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	return s.scan(s.database, lower, upper, descending, visit)
}

func (s *shardState) get(reader pebble.Reader, key []byte) ([]byte, bool, error) {
	if !s.gate.enter() {
		return nil, false, ErrClosed
	}
	defer s.gate.leave()
	value, closer, err := reader.Get(s.generation.encodeKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, s.failure.set(classifyError(err))
	}
	defer closer.Close()
	return bytes.Clone(value), true, nil
}

func (s *shardState) newIterator(reader pebble.Reader, lower, upper []byte) (*pebble.Iterator, error) {
	bounds := pebble.IterOptions{LowerBound: s.generation.encodeKey(lower), UpperBound: s.generation.encodeKey(upper)}
	if upper == nil {
		bounds.UpperBound = (s.generation + 1).encodeKey(nil)
	}
	return reader.NewIter(&bounds)
}

func (s *shardState) scan(reader pebble.Reader, lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	if !s.gate.enter() {
		return ErrClosed
	}
	defer s.gate.leave()
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := s.newIterator(reader, lower, upper)
	if err != nil {
		return err
	}
	start, advance := iterator.First, iterator.Next
	if descending {
		start, advance = iterator.Last, iterator.Prev
	}
	for isValid := start(); isValid; isValid = advance() {
		// Close returns the error of ValueAndErr.
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key()[generationSize:], value) {
			break
		}
	}
	return s.failure.set(classifyError(iterator.Close()))
}

func (s *shardState) NewSnapshot() disk.Snapshot {
	if !s.gate.enter() {
		return failedSnapshot{ErrClosed}
	}
	defer s.gate.leave()
	created := &snapshot{state: s}
	if err := s.failure.run(func() error {
		created.view = s.database.NewSnapshot()
		return nil
	}); err != nil {
		return failedSnapshot{err}
	}
	return created
}

type snapshot struct {
	state *shardState
	view  *pebble.Snapshot
}

func (s *snapshot) Get(key []byte) ([]byte, bool, error) { return s.state.get(s.view, key) }

func (s *snapshot) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	return s.state.scan(s.view, lower, upper, descending, visit)
}

func (s *snapshot) Close() error { return s.state.failure.run(s.view.Close) }

// failedSnapshot returns, from each read, the error that prevented its creation.
type failedSnapshot struct{ err error }

func (s failedSnapshot) Get([]byte) ([]byte, bool, error) { return nil, false, s.err }

func (s failedSnapshot) Scan(_, _ []byte, _ bool, _ func(_, _ []byte) bool) error { return s.err }

func (failedSnapshot) Close() error { return nil }

func (s *shardState) NewBatch() disk.Batch { return &batch{state: s, writes: s.database.NewBatch()} }

// batch encodes keys directly into Pebble's buffer. Finish fails only for an indexed batch.
type batch struct {
	state  *shardState
	writes *pebble.Batch
}

func (b *batch) Set(key, value []byte) {
	operation := b.writes.SetDeferred(generationSize+len(key), len(value))
	b.state.generation.putKey(operation.Key, key)
	copy(operation.Value, value)
	_ = operation.Finish()
}

func (b *batch) Delete(key []byte) {
	operation := b.writes.DeleteDeferred(generationSize + len(key))
	b.state.generation.putKey(operation.Key, key)
	_ = operation.Finish()
}

func (b *batch) Commit() error {
	if !b.state.gate.enter() {
		return ErrClosed
	}
	defer b.state.gate.leave()
	return b.state.failure.run(func() error {
		defer b.writes.Close()
		return b.writes.Commit(pebble.NoSync)
	})
}
