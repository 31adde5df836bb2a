// Package storage keeps the logs and the states of all shards of one node.
//
// Package wal holds the logs, package statedb each shard's state, and package archive the entries that have left a log.
//
// Damage fails only the reads that meet it, and marks the shard's log or state for a repair. After any other disk error
// the store fails: every later write returns that error, and the process must exit. Nothing that was acknowledged is
// lost, and the next Open finds the data sound.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/latency"
	"github.com/cuvane/cuvane/internal/node/storage/statedb"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// Store is a node's storage. It is safe for concurrent use. Its methods may wait for the group
// commit, so the done function of an append must not call them.
type Store struct {
	environment
	options   Options
	directory string
	trust     disk.Trust
	failure   *storefs.FailureLatch
	locks     []io.Closer
	// hasLostRecords says that OpenAndRepair could not replay all synced records.
	hasLostRecords bool

	logs   *wal.Store
	engine *statedb.Engine

	// archiveWriters maps each directory of ArchiveLog to its *archiveWriter.
	archiveWriters sync.Map
	// paceArchive is the argument of SetArchivePacer, or nil.
	paceArchive func(byteCount int)
	// stagedSize is the sum of stagedState.size and Installation.checkedSize.
	stagedSize atomic.Uint64

	// mutex guards the fields below and is held while the set of shards changes.
	mutex          sync.Mutex
	shards         map[cluster.Shard]*openedShard
	lastGeneration wal.Generation
	isClosed       bool
}

// An openedShard is never modified, so a handle of an earlier one can be told from a current one.
type openedShard struct {
	log   *wal.Log
	state *statedb.State
}

// Trust returns what the anchor proved about the data when the store was opened.
func (s *Store) Trust() disk.Trust { return s.trust }

// IsRestored reports whether the store has opened with TrustRestored, and ConfirmTrust has not followed.
func (s *Store) IsRestored() bool { return s.logs.IsAnchorWithheld() }

// ConfirmTrust records that every shard has caught up with a leader since Open, or that the operator
// vouches for the data. It holds until the next reboot. Without it, a store that opened with
// TrustUnproven or TrustRestored opens with the same value again.
func (s *Store) ConfirmTrust() error {
	return s.runExclusive(func() error {
		// The data may be an earlier version that has diverged since. Its positions do not compare with those of the other version.
		//guard:effect I8 TestAnchorRejectsTheOriginalOfARestoredStore
		if s.trust == disk.TrustUnproven || s.trust == disk.TrustRestored {
			if err := s.logs.RenewStoreID(); err != nil {
				return err
			}
		}
		return s.logs.SetProvenBoot(s.hashBootID())
	})
}

// DeferSyncs makes all later appends wait for StartSync, so that a burst of them takes one sync.
// Otherwise the first append starts a sync and the others wait for a second one. The other methods of
// Store never wait for StartSync.
func (s *Store) DeferSyncs() { s.logs.DeferSyncs() }

// StartSync commits the appends that are queued now, without waiting for the disk.
func (s *Store) StartSync() { s.logs.StartSync() }

// GetSyncLatency returns how long the group commits have taken.
func (s *Store) GetSyncLatency() latency.Snapshot { return s.logs.GetSyncLatency() }

// GetStateMetrics describes the databases and the request indexes.
func (s *Store) GetStateMetrics() statedb.Metrics { return s.engine.GetMetrics() }

// runExclusive calls operation with the mutex held, unless the store is closed.
func (s *Store) runExclusive(operation func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return disk.ErrClosed
	}
	return operation()
}

// ListShards returns the stored shards in ascending order.
func (s *Store) ListShards() []cluster.Shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.shards))
}

// OpenShard returns the shard's log and state, and creates the shard if it is absent.
func (s *Store) OpenShard(shard cluster.Shard) (log disk.Log, state disk.State, err error) {
	err = s.runExclusive(func() error {
		if s.shards[shard] == nil {
			if err := s.markRebuilding(); err != nil {
				return err
			}
			if err := s.createShards(shard); err != nil {
				return fmt.Errorf("create shard %d: %w", shard, err)
			}
		}
		log, state = s.shards[shard].log, s.shards[shard].state
		return nil
	})
	return log, state, err
}

// GetState returns the shard's state, or disk.ErrClosed if the shard is absent.
func (s *Store) GetState(shard cluster.Shard) (disk.State, error) {
	opened, err := s.getShard(shard)
	if err != nil {
		return nil, err
	}
	return opened.state, nil
}

// GetLog returns the shard's log, or disk.ErrClosed if the shard is absent.
func (s *Store) GetLog(shard cluster.Shard) (disk.Log, error) {
	opened, err := s.getShard(shard)
	if err != nil {
		return nil, err
	}
	return opened.log, nil
}

func (s *Store) getShard(shard cluster.Shard) (*openedShard, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if opened := s.shards[shard]; opened != nil {
		return opened, nil
	}
	return nil, fmt.Errorf("shard %d: %w", shard, disk.ErrClosed)
}

// findCatalogLog returns nil if the shard is absent.
func (s *Store) findCatalogLog(shard cluster.Shard) *wal.CatalogLog {
	for _, log := range s.logs.CloneCatalog().Logs {
		if log.Shard == shard {
			return log
		}
	}
	return nil
}

// findLogOwner returns the shard that has log, or disk.ErrClosed if log has been deleted or replaced.
func (s *Store) findLogOwner(log disk.Log) (cluster.Shard, *openedShard, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shard, opened := range s.shards {
		if opened.log == log {
			return shard, opened, nil
		}
	}
	return 0, nil, disk.ErrClosed
}

// DeleteShard deletes the shard's log and state, if it exists. Their handles return disk.ErrClosed, and
// the next OpenShard returns an empty shard.
func (s *Store) DeleteShard(shard cluster.Shard) error {
	return s.runExclusive(func() error { return s.deleteShard(shard) })
}

func (s *Store) deleteShard(shard cluster.Shard) error {
	if s.shards[shard] == nil {
		return nil
	}
	return s.replaceGeneration(shard, wal.Record{Kind: wal.RecordDelete, Generation: s.shards[shard].log.Generation}, nil)
}

// CreateShards creates the absent ones of the first shardCount shards. It is far faster than one OpenShard for each.
func (s *Store) CreateShards(shardCount int) error {
	return s.runExclusive(func() error {
		var absent []cluster.Shard
		for shard := range cluster.Shard(shardCount) {
			if s.shards[shard] == nil {
				absent = append(absent, shard)
			}
		}
		return s.createShards(absent...)
	})
}

// createShards saves the catalog once, because each save takes time for every log.
func (s *Store) createShards(shards ...cluster.Shard) error {
	records, states := make([]wal.Record, len(shards)), make([]*statedb.State, len(shards))
	var creations errgroup.Group
	creations.SetLimit(maxConcurrentStates)
	for i, shard := range shards {
		records[i] = wal.Record{Kind: wal.RecordCreate, Generation: s.allocateGeneration(), Shard: shard}
		creations.Go(func() (err error) {
			states[i], err = s.engine.Create(locateState(s.directory, shard, records[i].Generation))
			return err
		})
	}
	err := creations.Wait()
	if err == nil {
		err = s.commitGenerations(records...)
	}
	for i, state := range states {
		if err == nil {
			s.registerShard(shards[i], records[i].Generation, state)
		} else if state != nil {
			_ = state.Close() // The next Open removes it.
		}
	}
	return err
}

// commitGenerations commits records that create or delete shards.
func (s *Store) commitGenerations(changes ...wal.Record) error {
	err := s.logs.Commit(changes...)
	// Until the catalog is saved, only that record names the generation's shard, so its damage would lose the shard.
	//guard:effect I8 TestShardSurvivesDamageInTheRecordOfItsCreation
	err = cmp.Or(err, s.logs.SaveCatalog())
	return err
}

func (s *Store) allocateGeneration() wal.Generation {
	s.lastGeneration++
	return s.lastGeneration
}

// locateState returns where the store in directory keeps the state of a generation.
func locateState(directory string, shard cluster.Shard, g wal.Generation) statedb.Location {
	return statedb.Location{Directory: filepath.Join(directory, statesDirectoryName, fmt.Sprintf("shard-%05d-%d", shard, g)), Generation: uint32(g)}
}

// replaceGeneration commits change, which creates or deletes the shard, and then deletes the data of
// the shard's previous generation. If a crash prevents that, the next Open does it. state is that of the
// new generation, or nil for a deletion.
func (s *Store) replaceGeneration(shard cluster.Shard, change wal.Record, state *statedb.State) error {
	if err := s.commitGenerations(change); err != nil {
		return err
	}
	previous := s.shards[shard]
	delete(s.shards, shard)
	if state != nil {
		s.registerShard(shard, change.Generation, state)
	}
	if previous == nil {
		return nil
	}
	if err := previous.state.Close(); err != nil {
		return err
	}
	return s.fileSystem.RemoveAll(locateState(s.directory, shard, previous.log.Generation).Directory)
}

func (s *Store) registerShard(shard cluster.Shard, g wal.Generation, state *statedb.State) {
	s.shards[shard] = &openedShard{s.logs.NewLog(g), state}
	if s.options.ReadAppliedIndex != nil {
		s.logs.TrackState(g, func() uint64 {
			index, _ := s.options.ReadAppliedIndex(state.NewDurableReader()) // A state that cannot be read may need every entry.
			return index
		})
	}
}

// Close completes the queued appends, makes the states durable and releases the store. If the store has failed,
// Close returns that error, and the data directory stays locked until the process exits, because Pebble cannot be
// stopped after a fatal error.
func (s *Store) Close() error {
	return s.runExclusive(func() error {
		s.isClosed = true
		// With a complete catalog, damage in the newest segment affects only the logs of the damaged records.
		err := errors.Join(s.logs.Close(), s.closeStates(), s.logs.SaveCatalog(), s.releaseResources())
		return cmp.Or(s.failure.Get(), err)
	})
}

func (s *Store) closeStates() error {
	var closings errgroup.Group
	closings.SetLimit(maxConcurrentStates)
	for _, opened := range s.shards {
		closings.Go(opened.state.Close)
	}
	return closings.Wait()
}

func (s *Store) releaseResources() (err error) {
	if err := s.failure.Get(); err != nil {
		return err
	}
	s.engine.Close()
	for _, lock := range s.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}
