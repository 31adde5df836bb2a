package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// The checks in this file run before Open changes any file.

// checkClusterID compares the cluster ID in the catalog, if that could be read and has one.
func (s *Store) checkClusterID() error {
	stored, expected := s.logs.catalog, s.options.ClusterID
	if stored == nil || expected == (cluster.ID{}) || s.lacksClusterID() {
		return nil
	}
	//guard:reject I8 TestDataOfAnotherClusterIsRefusedUnchanged
	if stored.ClusterID != expected {
		return fmt.Errorf("%w: its cluster ID is %s, expected %s", ErrOtherCluster, stored.ClusterID, expected)
	}
	return nil
}

// lacksClusterID reports whether Open has a cluster ID to record in the catalog.
func (s *Store) lacksClusterID() bool {
	return s.logs.catalog.ClusterID == cluster.ID{} && s.options.ClusterID != cluster.ID{}
}

// inspectStates calls inspect with a read-only database, which starts no compaction and has no hashed keys.
// An error of that database does not fail the store, so that Open can still set the data aside.
func (s *Store) inspectStates(inspect func(*stateStore) error) error {
	// In this mode Pebble has no error value for a missing directory.
	path := filepath.Join(s.directory, stateDirectoryName)
	if _, err := s.fileSystem.Stat(path); err != nil {
		return classifyReadError(path, err)
	}
	states := &stateStore{failure: newFailureLatch(func(error) {})}
	options := s.newPebbleOptions(states.failure)
	options.ReadOnly = true
	if err := states.openDatabase(s.directory, options); err != nil {
		return err
	}
	// pebble.Open checks only its tables, and a read or a compaction would panic at a missing blob file.
	for file := range states.database.DebugCurrentVersion().BlobFiles.All() {
		path := filepath.Join(s.directory, stateDirectoryName, file.Physical.FileNum.String()+blobSuffix)
		if _, err := s.fileSystem.Stat(path); err != nil {
			return errors.Join(classifyReadError(path, err), states.database.Close())
		}
	}
	return errors.Join(inspect(states), states.database.Close())
}

// checkOrigin returns ErrOtherCluster if a shard shows another cluster, and none shows this one. It also refuses a
// restored backup whose origin cannot be checked, except to the commands that may need it as a shard's last copy.
func (s *Store) checkOrigin(states *stateStore, hasAnchor bool) (result error) {
	for generation, log := range s.logs.catalog.Logs {
		switch origin, err := s.options.FindOrigin(log.Shard, &shardLog{logs: s.logs, generation: generation}, states.newShardState(generation)); {
		case err != nil || origin == disk.OriginThisCluster:
			return err
		//guard:reject I8 TestDataOfAnotherClusterIsRefusedUnchanged
		case origin == disk.OriginOtherCluster:
			result = fmt.Errorf("%w: the signatures or hashes of shard %d are invalid for cluster ID %s", ErrOtherCluster, log.Shard, s.options.ClusterID)
		case result == nil && log.BaseIndex > 0 && !hasAnchor && s.options.Mode != OpenExisting && s.options.Mode != OpenAndRepair:
			result = fmt.Errorf("%w, or does not show its cluster: it has no anchor and no business, and the log of shard %d starts after index %d; empty the directory",
				ErrOtherCluster, log.Shard, log.BaseIndex)
		}
	}
	return result
}

func (s *Store) checkStates(states *stateStore) error {
	for generation, log := range s.logs.catalog.Logs {
		if err := s.checkLogContinuesState(log, states.newShardState(generation)); err != nil {
			return err
		}
	}
	return nil
}

// checkLogContinuesState reports corruption if the log starts after the state, ends before it, or has other entries than it has applied.
func (s *Store) checkLogContinuesState(log *catalogLog, state *shardState) error {
	pin, _, err := state.store.newShardState(0).Get(state.generation.encodeKey(nil))
	if err != nil {
		return err
	}
	if pinnedIndex, _ := binary.Uvarint(pin); pinnedIndex < log.BaseIndex {
		return newCorruptionError("state of shard %d covers index %d, but its log starts after %d", log.Shard, pinnedIndex, log.BaseIndex)
	}
	if s.options.ReadAppliedIndex == nil || s.hasLostRecords {
		return nil
	}
	appliedIndex, err := s.options.ReadAppliedIndex(state)
	if err == nil && appliedIndex > log.LastIndex {
		return newCorruptionError("%w: state of shard %d covers index %d, but its log ends at %d", errLostRecords, log.Shard, appliedIndex, log.LastIndex)
	}
	if err != nil || appliedIndex <= log.getCommitIndex() {
		return err
	}
	return s.checkUncommittedEntries(log, state)
}

// checkUncommittedEntries detects a zeroed or missing end whose records replaced entries after the stored commit index.
// An anchor of this boot would have shown that. A start after a reboot is exempt too, because the comparison
// can fail for intact data, and would then set aside that of all nodes at once.
func (s *Store) checkUncommittedEntries(log *catalogLog, state *shardState) error {
	mayLackRecords := s.options.Mode == OpenAndRepair && s.trust != disk.TrustProven || s.options.Mode == OpenOrReplace && s.trust == disk.TrustRestored
	if !mayLackRecords || s.options.IsStateOfLog == nil {
		return nil
	}
	switch isMatch, err := s.options.IsStateOfLog(state, inspectedLog{&shardLog{logs: s.logs, generation: state.generation}}); {
	case errors.Is(err, ErrCorrupt): // repairLog discards a damaged applied entry with all earlier ones.
		return nil
	case err != nil:
		return err
	//guard:reject I8 TestZeroedEndRevivesNoReplacedEntry
	case !isMatch:
		return newCorruptionError("%w: state of shard %d does not match its log after commit index %d", errLostRecords, log.Shard, log.getCommitIndex())
	}
	return nil
}

// An inspectedLog is a log whose read errors do not fail the store.
type inspectedLog struct{ *shardLog }

func (l inspectedLog) Entries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	return l.TryEntries(low, high, maxBytes)
}
