package storage

import (
	"cmp"
	"errors"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// The log positions of a copy mean nothing in this store unless isSuccessorOf holds. So OpenAndRepair repairs a clone of it, and
// imports the replicas that this store has not replaced.

const (
	// clonesDirectoryName is in the store's incoming directory, which each Open removes.
	clonesDirectoryName = "clones"
	importBatchSize     = 1 << 20
)

// createForImport starts an empty store for importQuarantinedReplicas, or returns ErrNoStore if no copy has a replica for it. The
// lost store may have continued those replicas, so this one has disk.TrustRestored.
func (s *Store) createForImport() error {
	copies, err := s.listQuarantinedCopies(storeCopyPrefix, shardCopyPrefix)
	isNeeded := func(copied quarantinedCopy) bool { return copied.hasAnyShard(s.mayNeedReplica) }
	if err != nil || !slices.ContainsFunc(copies, isNeeded) {
		return cmp.Or(err, ErrNoStore)
	}
	if err := s.create(); err != nil {
		return err
	}
	//guard:effect I8 TestRepairWithoutAStoreRestoresAQuarantinedReplica
	s.trust = disk.TrustRestored
	if err := s.markRebuilding(); err != nil {
		return err
	}
	return s.start()
}

// importQuarantinedReplicas follows start.
func (s *Store) importQuarantinedReplicas() error {
	copies, err := s.listQuarantinedCopies(storeCopyPrefix, shardCopyPrefix)
	if err != nil {
		return err
	}
	// A store precedes the copies that it can have replaced.
	for index := 0; index < len(copies); index++ {
		copied := copies[index]
		if !copied.hasAnyShard(s.mayImportReplica) && len(copied.catalog.Logs) > 0 || copied.isShard() && s.isSuccessorOf(copied) {
			continue
		}
		isUsable, err := s.importCopy(copied)
		if err != nil {
			return err
		}
		if isUsable || copied.isShard() {
			continue
		}
		s.unusableCopyNames = append(s.unusableCopyNames, filepath.Base(copied.directory))
		if copies, err = s.listQuarantinedCopies(storeCopyPrefix, shardCopyPrefix); err != nil {
			return err
		}
		index = slices.IndexFunc(copies, func(other quarantinedCopy) bool { return other.directory == copied.directory })
	}
	return nil
}

// importCopy imports the replicas that this store needs. isUsable is false if copied does not open, or one of those has no state.
func (s *Store) importCopy(copied quarantinedCopy) (isUsable bool, _ error) {
	source, err := s.openRepairedClone(copied)
	if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, ErrOtherCluster) || errors.Is(err, ErrNoStore) {
		s.options.Logger.Warn(unusableCopyMessage, "directory", copied.directory, "error", err)
		return false, nil
	} else if err != nil {
		return false, err
	}
	s.repairedClones, isUsable = append(s.repairedClones, source), true
	for _, shard := range source.ListShards() {
		if !s.mayImportReplica(copied, shard) {
			continue
		}
		if isUsable = isUsable && source.shards[shard].state.GetDamage() == nil; s.lacksEntriesOf(source, shard) {
			s.options.Logger.Warn(restoredCopyMessage, "shard", shard, "directory", copied.directory)
			if err := s.importReplica(source, shard); err != nil {
				return false, err
			}
		}
	}
	return isUsable, nil
}

// mayImportReplica adds to mayNeedReplica the counterpart of needsEarlierBase. Such a replica stays a voter without a state, so
// a finished rebuild does not show that its copy is replaced.
func (s *Store) mayImportReplica(copied quarantinedCopy, shard cluster.Shard) bool {
	own := s.logs.CloneCatalog().Logs
	for g, log := range copied.catalog.Logs {
		if log.Shard == shard && copied.isShard() && hasMovedBase(own[g], log) && s.lacksState(shard) {
			return true
		}
	}
	return s.mayNeedReplica(copied, shard)
}

// lacksState reports whether the store has a log of shard, and repairLogs has left it without a readable state.
func (s *Store) lacksState(shard cluster.Shard) bool {
	return s.shards[shard] != nil && !s.shards[shard].state.IsReadable()
}

func (s *Store) openRepairedClone(copied quarantinedCopy) (*Store, error) {
	options := s.options
	options.DataDir = filepath.Join(s.directory, incomingDirectoryName, clonesDirectoryName, filepath.Base(copied.directory))
	options.AnchorFile, options.OnFailure = options.DataDir+".anchor", nil
	if err := cloneStoredFiles(s.fileSystem, copied.directory, filepath.Join(options.DataDir, storeDirectoryName)); err != nil {
		return nil, err
	}
	return openStore(options, s.environment)
}

func (s *Store) closeRepairedClones() (err error) {
	for _, source := range s.repairedClones {
		err = errors.Join(err, source.Close(), s.fileSystem.RemoveAll(source.options.DataDir))
	}
	return err
}

// findCatalogLog returns nil if the shard is absent.
func (s *Store) findCatalogLog(shard cluster.Shard) *wal.CatalogLog {
	logs := slices.Collect(maps.Values(s.logs.CloneCatalog().Logs))
	if index := slices.IndexFunc(logs, func(log *wal.CatalogLog) bool { return log.Shard == shard }); index >= 0 {
		return logs[index]
	}
	return nil
}

// lacksEntriesOf reports whether source's replica of shard is intact enough to import, and ahead of this store's. A log
// without a readable state counts as absent.
func (s *Store) lacksEntriesOf(source *Store, shard cluster.Shard) bool {
	own := s.describeRepairedLog(shard)
	if s.lacksState(shard) {
		own = nil
	}
	return source.shards[shard].state.GetDamage() == nil && isLogBehind(own, source.describeRepairedLog(shard))
}

// describeRepairedLog is findCatalogLog after repairLogs, which leaves no damaged entry, and no LastTerm in a truncated log.
func (s *Store) describeRepairedLog(shard cluster.Shard) *wal.CatalogLog {
	log := s.findCatalogLog(shard)
	if log == nil {
		return nil
	}
	if log.DamagedIndex = 0; log.LastIndex == log.BaseIndex {
		return log
	}
	if entries, err := s.shards[shard].log.TryEntries(log.LastIndex, log.LastIndex+1, 0); err == nil {
		log.LastTerm = entries[0].Term
	}
	return log
}

// importReplica quarantines this store's replica of shard, and installs source's as an incomplete log.
func (s *Store) importReplica(source *Store, shard cluster.Shard) error {
	opened, stored := source.shards[shard], source.findCatalogLog(shard).LogState
	installation, err := s.InstallShard(shard)
	if err != nil {
		return err
	}
	defer installation.Abort()
	// Commit returns the error of a failed Set.
	err = opened.state.Scan(nil, nil, false, func(key, value []byte) bool { return installation.Set(key, value) == nil })
	for index := stored.BaseIndex + 1; index <= stored.LastIndex && err == nil; {
		var entries []disk.Entry
		entries, err = opened.log.Entries(index, stored.LastIndex+1, importBatchSize)
		for _, entry := range entries {
			err, index = cmp.Or(err, installation.AppendEntry(entry)), index+1
		}
	}
	if err := cmp.Or(err, installation.outcome); err != nil {
		return err
	}
	if err := s.QuarantineDamagedShard(shard); err != nil {
		return err
	}
	//guard:effect I8 TestRepairRestoresAReplicaThatWasQuarantinedBeforeAVouch
	stored.IsIncomplete = true // The shard may have replaced its replica.
	return installation.Commit(stored)
}

// findImportSource returns the clone whose log of shard ends where this store's incomplete one does, or nil.
func (s *Store) findImportSource(shard cluster.Shard) *Store {
	own := s.findCatalogLog(shard)
	for _, source := range s.repairedClones {
		if log := source.findCatalogLog(shard); log != nil && own.IsIncomplete && log.LastIndex == own.LastIndex && log.HardState == own.HardState {
			return source
		}
	}
	return nil
}
