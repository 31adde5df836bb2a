package statedb

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
)

// snapshot implements disk.Snapshot.
type snapshot struct {
	state    *State
	database *pebble.Snapshot
	index    *keyindex.View
	parts    *keyindex.PartReader
}

// NewSnapshot implements disk.State.
func (s *State) NewSnapshot() disk.Snapshot {
	// No commit may come between the two parts of the snapshot.
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := s.awaitCommit(); err != nil {
		return failedSnapshot{err}
	}
	if err := s.beginOperation(); err != nil {
		return failedSnapshot{err}
	}
	defer s.guard.leave()
	created := &snapshot{state: s}
	if err := s.failure.Run(func() error {
		created.database = s.database.NewSnapshot()
		return nil
	}); err != nil {
		return failedSnapshot{err}
	}
	created.index = s.index.AcquireView()
	created.parts = created.index.NewPartReader()
	s.snapshots.Store(created.database, nil)
	return created
}

func (s *snapshot) Get(key []byte) ([]byte, bool, error) {
	if disk.IsHashedKey(key) {
		return s.state.checkIndexRead(s.index.Get(key))
	}
	return s.state.getFromDatabase(s.database, key)
}

func (s *snapshot) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	if !mayHoldHashedKeys(lower, upper) {
		return s.state.scanDatabase(s.database, lower, upper, descending, visit)
	}
	shouldContinue := true
	visitPart := func(key, value []byte) bool {
		shouldContinue = visit(key, value)
		return shouldContinue
	}
	parts := []func() error{
		func() error { return s.state.scanDatabase(s.database, lower, keyindex.StartKey, descending, visitPart) },
		func() error {
			_, _, err := s.state.checkIndexRead(nil, false, s.index.Scan(lower, descending, limitToRange(lower, upper, visitPart)))
			return err
		},
		func() error { return s.state.scanDatabase(s.database, keyindex.EndKey, upper, descending, visitPart) },
	}
	if descending {
		slices.Reverse(parts)
	}
	for _, scanPart := range parts {
		if err := scanPart(); err != nil || !shouldContinue {
			return err
		}
	}
	return nil
}

func (s *snapshot) ReadIndexPart(lower, upper []byte, maxSize int) (part, next []byte, err error) {
	part, next, err = s.parts.ReadPart(lower, upper, maxSize)
	if _, _, err = s.state.checkIndexRead(nil, false, err); err != nil {
		return nil, nil, err
	}
	return part, next, nil
}

func (s *snapshot) Close() error {
	if s.index.Release(); !s.state.guard.enter() {
		return nil // State.Close closes the snapshot.
	}
	defer s.state.guard.leave()
	s.state.snapshots.Delete(s.database)
	return s.state.failure.Run(s.database.Close)
}

// failedSnapshot returns, from each read, the error that prevented its creation.
type failedSnapshot struct{ err error }

func (s failedSnapshot) Get([]byte) ([]byte, bool, error) { return nil, false, s.err }

func (s failedSnapshot) Scan(_, _ []byte, _ bool, _ func(_, _ []byte) bool) error { return s.err }

func (s failedSnapshot) ReadIndexPart(_, _ []byte, _ int) (_, _ []byte, _ error) {
	return nil, nil, s.err
}

func (failedSnapshot) Close() error { return nil }
