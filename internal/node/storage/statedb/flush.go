package statedb

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// These bound how much of its log a replica applies again after a crash. Under heavy load the memtable
// size bounds it.
const (
	// flushInterval is the longest time between two flushes.
	flushInterval = 30 * time.Second
	// A node's burst of at least a table's size divided by minBurstDivisor, such as the creation of many wallets, is
	// flushed after the first flushCheckInterval that adds less than 1% to it.
	minBurstDivisor    = 4
	flushCheckInterval = time.Second
)

// drawFlushDelay is random, so that the shards which one burst made flush together do not stay in phase.
func drawFlushDelay() time.Duration { return flushInterval/2 + rand.N(flushInterval/2) }

func (s *State) startFlusher() {
	checkedSize := s.engine.committedSize.Load()
	go func() {
		var unflushedSize uint64
		periodicFlushes := time.NewTimer(drawFlushDelay())
		for {
			select {
			case <-s.lifetime.Done():
				return
			case <-periodicFlushes.C:
			case <-time.After(time.Until(time.Now().Truncate(flushCheckInterval).Add(flushCheckInterval))): // All shards share one wake-up.
				addedSize := s.engine.committedSize.Load() - checkedSize
				checkedSize += addedSize
				if unflushedSize += addedSize; unflushedSize < s.engine.config.Sizes.Table/minBurstDivisor || addedSize >= unflushedSize/100 {
					continue
				}
			}
			unflushedSize = 0
			periodicFlushes.Reset(drawFlushDelay())
			s.startMerger() // The growth of other shards lowers an idle one's part of the filters' memory.
			s.engine.backgroundFlushMutex.Lock()
			_ = s.Flush() // an error fails the store
			s.engine.backgroundFlushMutex.Unlock()
			s.reclaimSpace()
		}
	}()
}

// write runs an operation after whose failure the database's contents are unknown.
func (s *State) write(operation func() error) error {
	defer s.isDirty.Store(true)
	return s.failure.Set(s.failure.Run(operation))
}

// writeBatch atomically commits what fill adds to a batch.
func (s *State) writeBatch(fill func(*pebble.Batch) error) error {
	return s.write(func() error {
		batch := s.database.NewBatch()
		if err := fill(batch); err != nil {
			return err
		}
		return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	})
}

// Flush makes every committed batch durable.
func (s *State) Flush() error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.guard.leave()
	return cmp.Or(s.awaitCommit(), s.flush())
}

func (s *State) flush() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	return s.failure.Set(s.index.RemoveObsoleteAfter(func() error {
		if !s.isDirty.Swap(false) {
			return s.failure.Get()
		}
		return s.failure.Run(s.database.Flush)
	}))
}

// encodePinKey returns the key of a generation's pinned base index, which is also the prefix of the keys
// of its keyindex.Index. They all belong to generation 0, which no shard has.
func encodePinKey(g generation) []byte { return generation(0).encodeKey(g.encodeKey(nil)) }

// PinBaseIndex makes the state durable, along with the fact that it needs no entry up to baseIndex.
func (s *State) PinBaseIndex(baseIndex uint64) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.guard.leave()
	return cmp.Or(s.awaitCommit(), s.writeBatch(func(batch *pebble.Batch) error {
		return batch.Set(encodePinKey(s.generation), binary.AppendUvarint(nil, baseIndex), nil)
	}), s.flush())
}

func (s *State) checkBaseIndex(baseIndex uint64) error {
	pin, _, err := s.getStored(s.database, encodePinKey(s.generation), func(value []byte) []byte { return value })
	//guard:reject I8 storage.TestStateThatDoesNotOpenCostsOnlyItself only=pinnedIndex
	if pinnedIndex, _ := binary.Uvarint(pin); err == nil && pinnedIndex < baseIndex {
		return storefs.NewCorruptionError("the state in %s covers index %d, but its log starts after %d", s.directory, pinnedIndex, baseIndex)
	}
	return err
}
