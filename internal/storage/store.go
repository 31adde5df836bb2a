// Package storage keeps the logs and the states of all shards of one node, with one group commit
// for all logs and an anchor that detects a rolled-back disk.
package storage

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/disk"
)

// Generation 0 holds the store's own keys.
var (
	catalogKey  = generation(0).encodeKey([]byte("catalog"))
	sequenceKey = generation(0).encodeKey([]byte("sequence"))
)

type catalog struct {
	Version        int
	StoreID        storeID
	LastGeneration generation
	Shards         map[cluster.Shard]generation
}

// Store is a node's storage. It is safe for concurrent use.
type Store struct {
	environment
	options   Options
	directory string
	trust     disk.Trust
	failure   *failureLatch
	lock      io.Closer
	anchor    *anchorFile

	database, logDatabase *pebble.DB
	sequence              uint64
	requests              chan request
	stopped               chan struct{}

	mutex   sync.Mutex
	catalog catalog
	logs    map[cluster.Shard]*shardLog
	states  map[cluster.Shard]*shardState
}

func newStore(options Options, environment environment) *Store {
	s := &Store{
		environment: environment, options: options, directory: filepath.Join(options.DataDir, storeDirectoryName),
		requests: make(chan request, 1<<16), stopped: make(chan struct{}),
		logs: map[cluster.Shard]*shardLog{}, states: map[cluster.Shard]*shardState{},
	}
	s.failure = newFailureLatch(s.reportFailure)
	return s
}

func (s *Store) create() error {
	s.catalog = catalog{Version: 1, Shards: map[cluster.Shard]generation{}}
	_, _ = rand.Read(s.catalog.StoreID[:])
	if err := errors.Join(createDirectory(s.fileSystem, s.directory), s.openDatabases()); err != nil {
		return err
	}
	return s.saveCatalog()
}

func (s *Store) saveCatalog() error {
	encoded, _ := json.Marshal(s.catalog)
	return s.failure.run(func() error { return s.logDatabase.Set(catalogKey, encoded, pebble.Sync) })
}

func (s *Store) readKey(key []byte) ([]byte, error) {
	value, closer, err := s.logDatabase.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, classifyError(err)
	}
	defer closer.Close()
	return slices.Clone(value), nil
}

func (s *Store) loadFiles(checkAnchor func(storeID, uint64) error) error {
	if err := s.openDatabases(); err != nil {
		return err
	}
	encoded, err := s.readKey(catalogKey)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, &s.catalog); err != nil {
		return newCorruptionError("catalog: %w", err)
	}
	if encoded, err = s.readKey(sequenceKey); err != nil {
		return err
	}
	s.sequence, _ = binary.Uvarint(encoded)
	return checkAnchor(s.catalog.StoreID, s.sequence)
}

func (s *Store) start() error {
	if err := s.openAnchor(s.catalog.StoreID, s.sequence); err != nil {
		s.closeFiles()
		return err
	}
	go s.commitGroups()
	return nil
}

func (s *Store) closeFiles() {
	if s.logDatabase != nil && s.logDatabase != s.database {
		_ = s.failure.set(s.failure.run(s.logDatabase.Close))
	}
	if s.database != nil {
		_ = s.failure.set(s.failure.run(s.database.Close))
	}
}

// Trust returns what the anchor proved about the data when the store was opened.
func (s *Store) Trust() disk.Trust { return s.trust }

// ConfirmTrust records that every shard has caught up with a leader since Open. Until then, a store
// that opened with TrustUnproven opens with TrustUnproven again.
func (s *Store) ConfirmTrust() error { return s.anchor.setProvenBoot(s.hashBootID()) }

// ListShards returns the stored shards in ascending order.
func (s *Store) ListShards() []cluster.Shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.catalog.Shards))
}

// OpenShard returns the shard's log and state, and creates the shard if it is absent.
func (s *Store) OpenShard(shard cluster.Shard) (disk.Log, disk.State, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.catalog.Shards[shard] == 0 {
		s.catalog.LastGeneration++
		s.catalog.Shards[shard] = s.catalog.LastGeneration
		if err := s.saveCatalog(); err != nil {
			return nil, nil, fmt.Errorf("create shard %d: %w", shard, err)
		}
	}
	if s.logs[shard] == nil {
		log, err := s.loadLog(s.catalog.Shards[shard])
		if err != nil {
			return nil, nil, fmt.Errorf("load shard %d: %w", shard, err)
		}
		s.logs[shard] = log
		s.states[shard] = &shardState{database: s.database, failure: s.failure, generation: log.generation}
	}
	return s.logs[shard], s.states[shard], nil
}

// SetAsideShard makes the next OpenShard return an empty shard, and keeps the old data.
func (s *Store) SetAsideShard(shard cluster.Shard) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.detachShard(shard)
}

// DeleteShard deletes the shard's log and state.
func (s *Store) DeleteShard(shard cluster.Shard) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deleted := s.catalog.Shards[shard]
	if err := s.detachShard(shard); err != nil || deleted == 0 {
		return err
	}
	return s.failure.run(func() error {
		return errors.Join(s.database.DeleteRange(deleted.encodeKey(nil), (deleted+1).encodeKey(nil), pebble.NoSync),
			s.logDatabase.DeleteRange(encodeEntryKey(deleted, 0), encodeEntryKey(deleted+1, 0), pebble.NoSync))
	})
}

func (s *Store) detachShard(shard cluster.Shard) error {
	if state := s.states[shard]; state != nil {
		state.gate.close()
	}
	delete(s.catalog.Shards, shard)
	delete(s.logs, shard)
	delete(s.states, shard)
	return s.saveCatalog()
}

// Close completes the queued appends and releases the store.
func (s *Store) Close() error {
	for _, state := range s.states {
		state.gate.close()
	}
	close(s.requests)
	<-s.stopped
	_ = s.failure.run(s.database.Flush)
	s.closeFiles()
	return errors.Join(s.failure.get(), s.anchor.file.Close(), s.lock.Close())
}
