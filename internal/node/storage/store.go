// Package storage keeps the logs and the states of all shards of one node.
//
// The logs share append-only segment files and one group commit. After each sync, the end of the
// log is mirrored in an anchor file outside the data directory, which reveals a rolled-back disk.
// The states share one Pebble database. It has no write-ahead log, since a replica applies its log
// again after a crash. Hashed keys, which find a payment by its request ID, are in sorted files beside it.
//
// After a disk error the store fails: every later write returns that error, and the process must
// exit. Nothing that was acknowledged is lost, and the next Open finds the data sound.
package storage

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// Store is a node's storage. It is safe for concurrent use. Its methods may wait for the group
// commit, so the done function of an append must not call them.
type Store struct {
	environment
	options   Options
	directory string
	trust     disk.Trust
	failure   *failureLatch
	locks     []io.Closer
	// hasLostRecords says that OpenAndRepair could not replay all synced records.
	hasLostRecords bool

	logs      *logStore
	committer *committer
	states    *stateStore

	// archiveWriters maps each directory of ArchiveLog to its *archiveWriter.
	archiveWriters sync.Map

	// mutex guards the fields below and is held while the set of shards changes.
	mutex          sync.Mutex
	shards         map[cluster.Shard]*openedShard
	lastGeneration generation
	isClosed       atomic.Bool // compactions read it without the mutex
}

type openedShard struct {
	log   *shardLog
	state *shardState
}

// Trust returns what the anchor proved about the data when the store was opened.
func (s *Store) Trust() disk.Trust { return s.trust }

// ConfirmTrust records that every shard has caught up with a leader since Open, or that the operator
// vouches for the data. It holds until the next reboot. Without it, a store that opened with
// TrustUnproven or TrustRestored opens with the same value again.
func (s *Store) ConfirmTrust() error {
	return s.runExclusive(func() error { return s.committer.anchor.setProvenBoot(s.hashBootID()) })
}

// DeferSyncs makes all later appends wait for StartSync, so that a burst of them takes one sync.
// Otherwise the first append starts a sync and the others wait for a second one. The other methods of
// Store never wait for StartSync.
func (s *Store) DeferSyncs() { s.committer.deferSyncs() }

// StartSync commits the appends that are queued now, without waiting for the disk.
func (s *Store) StartSync() { s.committer.startSync() }

// runExclusive calls operation with the mutex held, unless the store is closed.
func (s *Store) runExclusive(operation func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		return ErrClosed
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
			g := s.allocateGeneration()
			if err := s.replaceGeneration(shard, record{kind: recordCreate, generation: g, shard: shard}, s.states.newShardState(g)); err != nil {
				return fmt.Errorf("create shard %d: %w", shard, err)
			}
		}
		log, state = s.shards[shard].log, s.shards[shard].state
		return nil
	})
	return log, state, err
}

// GetLog returns the shard's log, or ErrClosed if the shard is absent.
func (s *Store) GetLog(shard cluster.Shard) (disk.Log, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if opened := s.shards[shard]; opened != nil {
		return opened.log, nil
	}
	return nil, fmt.Errorf("shard %d: %w", shard, ErrClosed)
}

// findLogOwner returns the shard that has log, or ErrClosed if log has been deleted or replaced.
func (s *Store) findLogOwner(log disk.Log) (cluster.Shard, *openedShard, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shard, opened := range s.shards {
		if opened.log == log {
			return shard, opened, nil
		}
	}
	return 0, nil, ErrClosed
}

// SetAsideShard is DeleteShard, except that it first keeps a copy of the store in a "set-aside"
// directory in DataDir. The copy consists of hard links, so it takes space only as the store changes,
// and it must be copied elsewhere before it is opened.
func (s *Store) SetAsideShard(shard cluster.Shard) error {
	return s.runExclusive(func() error {
		if s.shards[shard] == nil {
			return nil
		}
		directory := s.formatSetAsidePath(fmt.Sprintf("shard-%d", shard))
		if err := s.linkFiles(directory); err != nil {
			return fmt.Errorf("set shard %d aside in %s: %w", shard, directory, err)
		}
		s.options.Logger.Warn("set a shard aside", "shard", shard, "directory", directory)
		return s.deleteShard(shard)
	})
}

func (s *Store) linkFiles(directory string) error {
	if err := createDirectory(s.fileSystem, directory); err != nil {
		return err
	}
	if err := s.states.linkFiles(directory); err != nil {
		return err
	}
	return s.logs.linkFiles(filepath.Join(directory, logDirectoryName))
}

// DeleteShard deletes the shard's log and state, if it exists. Their handles return ErrClosed, and
// the next OpenShard returns an empty shard.
func (s *Store) DeleteShard(shard cluster.Shard) error {
	return s.runExclusive(func() error { return s.deleteShard(shard) })
}

func (s *Store) deleteShard(shard cluster.Shard) error {
	if s.shards[shard] == nil {
		return nil
	}
	return s.replaceGeneration(shard, record{kind: recordDelete, generation: s.shards[shard].log.generation}, nil)
}

func (s *Store) allocateGeneration() generation {
	s.lastGeneration++
	return s.lastGeneration
}

// replaceGeneration commits change, which creates or deletes the shard, and then deletes the data of
// the shard's previous generation. If a crash prevents that, the next Open does it. state is that of the
// new generation, or nil for a deletion.
func (s *Store) replaceGeneration(shard cluster.Shard, change record, state *shardState) error {
	if err := s.committer.commit(change); err != nil {
		return err
	}
	previous := s.shards[shard]
	delete(s.shards, shard)
	if state != nil {
		s.registerShard(shard, state)
	}
	if previous == nil {
		return nil
	}
	previous.state.close()
	s.states.runs.retireRuns(previous.state.index.view.Load().runs)
	return errors.Join(s.states.deleteGeneration(previous.log.generation), s.logs.saveCatalog())
}

func (s *Store) registerShard(shard cluster.Shard, state *shardState) {
	s.shards[shard] = &openedShard{&shardLog{s.logs, s.committer, state.generation}, state}
	state.startMerger()
}

// Close completes the queued appends, makes the states durable and releases the store. All snapshots
// must be closed. If the store has failed, Close returns that error, and the data directory stays
// locked until the process exits, because Pebble cannot be stopped after a fatal error.
func (s *Store) Close() error {
	return s.runExclusive(func() error {
		s.isClosed.Store(true)
		for _, opened := range s.shards {
			opened.state.close()
		}
		// With a complete catalog, damage in the newest segment affects only the logs of the damaged records.
		err := errors.Join(s.committer.close(), s.states.close(), s.logs.saveCatalog())
		if failure := s.failure.get(); failure != nil {
			return failure
		}
		for _, lock := range s.locks {
			err = errors.Join(err, lock.Close())
		}
		return err
	})
}
