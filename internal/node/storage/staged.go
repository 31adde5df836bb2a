package storage

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/statedb"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// maxUnflushedSize bounds the committed bytes that staged states hold in memory and have yet to write.
const maxUnflushedSize = 256 << 20

// A stagedState is a state in the incoming directory, which the next Open removes. It implements disk.StagedState.
type stagedState struct {
	*statedb.State
	store      *Store
	shard      cluster.Shard
	generation wal.Generation
	directory  string
	// loader receives the keys that come in no batch.
	loader *statedb.Loader
	// size counts the bytes of the batches until Abort.
	size atomic.Uint64
}

// A stagedBatch commits only while the disk has space, because a full disk would stop all shards. It also waits for
// the merges of the index, because a checkpoint or a replay has more keys than fit in memory.
type stagedBatch struct {
	disk.Batch
	state *stagedState
	size  uint64
}

func (t *stagedState) NewBatch() disk.Batch { return &stagedBatch{Batch: t.State.NewBatch(), state: t} }

func (b *stagedBatch) Set(key, value []byte) {
	b.size += uint64(len(key) + len(value))
	b.Batch.Set(key, value)
}

func (b *stagedBatch) SetShared(key, value []byte) {
	b.size += uint64(len(key) + len(value))
	b.Batch.SetShared(key, value)
}

func (b *stagedBatch) Commit() error {
	t := b.state
	t.size.Add(b.size)
	if err := cmp.Or(t.store.addStagedSize(b.size, 0), t.WaitForMerges()); err != nil {
		return err
	}
	return b.Batch.Commit()
}

// StageState returns an empty state that can replace the shard's. It and that state's batches return disk.ErrNoSpace
// before the disk is full.
func (s *Store) StageState(shard cluster.Shard) (disk.StagedState, error) {
	opened, err := s.getShard(shard)
	if err != nil {
		return nil, err
	}
	size := s.measureFiles(locateState(s.directory, shard, opened.log.Generation).Directory)
	if err := s.checkFreeSpace(size, size); err != nil {
		return nil, err
	}
	return s.stageGeneration(shard, opened.log.Generation)
}

func (s *Store) stageGeneration(shard cluster.Shard, g wal.Generation) (*stagedState, error) {
	staged := &stagedState{store: s, shard: shard, generation: g}
	return staged, s.runExclusive(func() (err error) {
		staged.directory = filepath.Join(s.directory, incomingDirectoryName, fmt.Sprint(s.allocateGeneration()))
		staged.State, err = s.engine.Create(statedb.Location{Directory: staged.directory, Generation: uint32(g)})
		if err == nil {
			staged.loader = staged.NewLoader()
		}
		return err
	})
}

func (t *stagedState) AddIndexPart(part []byte) error {
	t.size.Add(uint64(len(part)))
	if err := t.store.addStagedSize(uint64(len(part)), 0); err != nil {
		return err
	}
	return t.loader.AddIndexPart(part)
}

func (t *stagedState) FinishIndex() error { return t.loader.Finish() }

// Commit leaves the shard without a state if a crash interrupts it. That is damage, and is repaired again.
func (t *stagedState) Commit(appliedIndex uint64) error {
	defer t.Abort()
	if err := t.complete(appliedIndex); err != nil {
		return err
	}
	s := t.store
	return s.runExclusive(func() error {
		stored, err := s.logs.NewLog(t.generation).Load()
		//guard:reject I8 TestStagedStateMustContinueWithTheLog only=BaseIndex
		if err != nil || appliedIndex < stored.BaseIndex || appliedIndex > stored.LastIndex {
			return fmt.Errorf("%w: the log of shard %d does not continue after index %d", disk.ErrOutOfRange, t.shard, appliedIndex)
		}
		if err := s.shards[t.shard].state.Close(); err != nil {
			return err
		}
		if err := s.quarantineState(t.shard, locateState(s.directory, t.shard, t.generation).Directory); err != nil {
			return err
		}
		state, err := t.publish(stored.BaseIndex)
		if err == nil {
			s.registerShard(t.shard, t.generation, state)
		}
		return err
	})
}

// complete closes the state, which needs no entry up to baseIndex.
func (t *stagedState) complete(baseIndex uint64) error {
	return errors.Join(t.PinBaseIndex(baseIndex), t.Close())
}

// publish moves the completed state to the directory of its generation, and opens it there.
func (t *stagedState) publish(baseIndex uint64) (*statedb.State, error) {
	s, location := t.store, locateState(t.store.directory, t.shard, t.generation)
	if err := cmp.Or(storefs.CreateDirectory(s.fileSystem, filepath.Dir(location.Directory)), s.moveDirectory(t.directory, location.Directory)); err != nil {
		return nil, err
	}
	return s.engine.Open(location, baseIndex)
}

func (t *stagedState) Abort() {
	t.loader.Abort()
	t.store.stagedSize.Add(-t.size.Swap(0))
	if t.Close() == nil {
		_ = t.store.fileSystem.RemoveAll(t.directory)
	}
}
