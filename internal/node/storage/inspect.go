package storage

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// Open checks the cluster ID and the origin before it changes any file.

// checkClusterID compares the cluster ID in the catalog, if that could be read and has one.
func (s *Store) checkClusterID() error {
	stored, expected := s.logs.Catalog, s.options.ClusterID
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
	return s.logs.Catalog.ClusterID == cluster.ID{} && s.options.ClusterID != cluster.ID{}
}

// checkOrigin returns ErrOtherCluster if a shard shows another cluster, and none shows this one. A restored backup whose
// origin cannot be checked has no business, so a node quarantines it. Only the commands that may need a shard's last copy accept it.
func (s *Store) checkOrigin(hasAnchor bool) (result error) {
	for generation, log := range s.logs.Catalog.Logs {
		var origin disk.Origin
		switch err := s.engine.Inspect(s.locateStoredState(log.Shard, generation), func(state disk.Reader) (err error) {
			origin, err = s.options.FindOrigin(log.Shard, s.logs.NewLog(generation), state)
			return err
		}); {
		case err != nil || origin == disk.OriginThisCluster:
			return err
		//guard:reject I8 TestDataOfAnotherClusterIsRefusedUnchanged
		case origin == disk.OriginOtherCluster:
			result = fmt.Errorf("%w: the signatures of shard %d are invalid for cluster ID %s", ErrOtherCluster, log.Shard, s.options.ClusterID)
		case result == nil && log.BaseIndex > 0 && !hasAnchor && s.options.Mode != OpenExisting && s.options.Mode != OpenAndRepair:
			cause := fmt.Sprintf("it has no anchor and no business, and the log of shard %d starts after index %d", log.Shard, log.BaseIndex)
			if result = fmt.Errorf("%w, or does not show its cluster: %s; empty the directory", ErrOtherCluster, cause); s.options.Mode == OpenOrReplace {
				result = storefs.NewCorruptionError("the data does not show its cluster: %s", cause)
			}
		}
	}
	return result
}

// checkLogContinuesState reports corruption if the log ends before the state, or has other entries than that has applied.
// Any log may then have lost records. Damage in the state is left to the shard's repair.
func (s *Store) checkLogContinuesState(opened *openedShard) error {
	if s.hasLostRecords {
		return nil
	}
	log := s.logs.Catalog.Logs[opened.log.Generation]
	appliedIndex, err := s.readAppliedIndex(opened.state)
	if appliedIndex > log.LastIndex {
		return storefs.NewCorruptionError("%w: state of shard %d covers index %d, but its log ends at %d", wal.ErrLostRecords, log.Shard, appliedIndex, log.LastIndex)
	}
	if err != nil || appliedIndex <= log.GetCommitIndex() {
		return err
	}
	return s.checkUncommittedEntries(log, opened)
}

// readAppliedIndex returns zero if that index is damaged, or Options.ReadAppliedIndex is not set.
func (s *Store) readAppliedIndex(state disk.Reader) (uint64, error) {
	if s.options.ReadAppliedIndex == nil {
		return 0, nil
	}
	index, err := s.options.ReadAppliedIndex(state)
	if errors.Is(err, disk.ErrCorrupt) {
		return 0, nil
	}
	return index, err
}

// checkUncommittedEntries detects a zeroed or missing end whose records replaced entries after the stored commit index.
// An anchor of this boot would have shown that. A start after a reboot is exempt too, because the comparison
// can fail for intact data, and would then quarantine that of all nodes at once.
func (s *Store) checkUncommittedEntries(log *wal.CatalogLog, opened *openedShard) error {
	mayLackRecords := s.options.Mode == OpenAndRepair && s.trust != disk.TrustProven || s.options.Mode == OpenOrReplace && s.trust == disk.TrustRestored
	if !mayLackRecords || s.options.IsStateOfLog == nil {
		return nil
	}
	switch isMatch, err := s.options.IsStateOfLog(opened.state, opened.log); {
	case errors.Is(err, disk.ErrCorrupt): // RepairLog discards a damaged applied entry with all earlier ones.
		return nil
	case err != nil:
		return err
	//guard:reject I8 TestZeroedEndRevivesNoReplacedEntry only=isMatch
	case !isMatch && !s.isStateOfReplay(log, opened):
		return storefs.NewCorruptionError("%w: state of shard %d does not match its log after commit index %d", wal.ErrLostRecords, log.Shard, log.GetCommitIndex())
	}
	return nil
}
