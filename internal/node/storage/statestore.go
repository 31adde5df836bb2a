package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/semaphore"
)

// These bound how much of its log a replica applies again after a crash. Under heavy load the memtable
// size bounds it.
const (
	// flushInterval is the longest time between two flushes.
	flushInterval = 30 * time.Second
	// A burst of at least minBurstSize bytes, such as the creation of many wallets, is flushed after
	// the first flushCheckInterval that adds less than 1% to it.
	minBurstSize       = 4 << 20
	flushCheckInterval = time.Second
)

// A stateStore holds the states of all shards in one Pebble database. Every call that takes the
// database's mutex goes through failure.run.
type stateStore struct {
	database     *pebble.DB
	options      *pebble.Options
	tableOptions sstable.WriterOptions
	failure      *failureLatch
	runs         runDirectory
	// bufferCapacity is the number of records in a keyBuffer.
	bufferCapacity int
	batchPool      batchPool
	// mergeFiles bounds the files that the merges of all shards have open to maxMergeFiles.
	mergeFiles    *semaphore.Weighted
	maxMergeFiles int64

	// committedSize counts the bytes of the batches since the flusher last read it.
	committedSize atomic.Int64
	stopFlushing  chan struct{}
	flusher       sync.WaitGroup
}

// openStateStore opens the database and the runs in the given store directory.
func openStateStore(directory string, options *pebble.Options, failure *failureLatch, environment environment) (*stateStore, error) {
	s := &stateStore{options: options, failure: failure, bufferCapacity: environment.sizes.keyBuffer / hashedRecordSize, stopFlushing: make(chan struct{})}
	s.runs.fileSystem, s.runs.path = environment.fileSystem, filepath.Join(directory, runDirectoryName)
	s.maxMergeFiles = int64(options.MaxOpenFiles / 2)
	s.mergeFiles = semaphore.NewWeighted(s.maxMergeFiles)
	s.runs.freeFilterSize.Store(environment.sizes.filters)
	if err := createDirectory(environment.fileSystem, s.runs.path); err != nil {
		return nil, err
	}
	if err := s.openDatabase(directory, options); err != nil {
		return nil, err
	}
	s.tableOptions = options.MakeWriterOptions(len(options.Levels)-1, s.database.TableFormat())
	s.flusher.Go(s.runFlusher)
	return s, nil
}

func (s *stateStore) openDatabase(directory string, options *pebble.Options) error {
	if err := s.failure.run(func() (err error) {
		s.database, err = pebble.Open(filepath.Join(directory, stateDirectoryName), options)
		return err
	}); err != nil {
		return classifyOpenError(err)
	}
	return nil
}

func (s *stateStore) runFlusher() {
	var unflushedSize int64
	for ticks, lastFlush := time.Tick(flushCheckInterval), time.Now(); ; {
		select {
		case <-ticks:
		case <-s.stopFlushing:
			return
		}
		addedSize := s.committedSize.Swap(0)
		unflushedSize += addedSize
		if time.Since(lastFlush) >= flushInterval || unflushedSize >= minBurstSize && addedSize < unflushedSize/100 {
			unflushedSize, lastFlush = 0, time.Now()
			_ = s.flush() // an error fails the store
		}
	}
}

// classifyOpenError adds ErrCorrupt to the kinds of damage that pebble.Open does not mark as such.
// ErrDBNotPristine reports a missing format marker. A table of the wrong size has no error value to compare with.
func classifyOpenError(err error) error {
	if errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine) || errors.Is(err, fs.ErrNotExist) ||
		strings.Contains(err.Error(), "object size mismatch") {
		return newCorruptionError("%w", err)
	}
	return err
}

// write runs an operation after whose failure the database's contents are unknown.
func (s *stateStore) write(operation func() error) error {
	return s.failure.set(s.failure.run(operation))
}

// writeBatch atomically commits what fill adds to a batch.
func (s *stateStore) writeBatch(fill func(*pebble.Batch) error) error {
	return s.write(func() error {
		batch := s.database.NewBatch()
		if err := fill(batch); err != nil {
			return err
		}
		return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	})
}

// flush makes every committed batch durable.
func (s *stateStore) flush() error {
	return s.failure.set(s.runs.removeObsoleteAfter(func() error { return s.write(s.database.Flush) }))
}

func (s *stateStore) close() error {
	close(s.stopFlushing)
	s.flusher.Wait()
	if err := s.flush(); err != nil {
		return err
	}
	return s.failure.run(s.database.Close)
}

// encodePinKey returns the key of a generation's pinned base index, which is also the prefix of the keys
// of its keyIndex. They all belong to generation 0, which no shard has.
func encodePinKey(g generation) []byte { return generation(0).encodeKey(g.encodeKey(nil)) }

// pinBaseIndex makes the state durable, along with the fact that it needs no entry up to baseIndex.
func (s *stateStore) pinBaseIndex(g generation, baseIndex uint64) error {
	if err := s.write(func() error {
		return s.database.Set(encodePinKey(g), binary.AppendUvarint(nil, baseIndex), pebble.NoSync)
	}); err != nil {
		return err
	}
	return s.flush()
}

func (s *stateStore) deleteGeneration(g generation) error {
	return s.writeBatch(func(batch *pebble.Batch) error {
		return errors.Join(
			batch.DeleteRange(g.encodeKey(nil), (g+1).encodeKey(nil), nil),
			batch.DeleteRange(encodePinKey(g), encodePinKey(g+1), nil))
	})
}

// listOrphans returns the stored generations that logs lacks.
func (s *stateStore) listOrphans(logs map[generation]*catalogLog) ([]generation, error) {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	var orphans []generation
	// A generation has keys under its own prefix, and under that of generation 0.
	for _, prefix := range [][]byte{nil, generation(0).encodeKey(nil)} {
		for g := generation(1); iterator.SeekGE(slices.Concat(prefix, g.encodeKey(nil))) && bytes.HasPrefix(iterator.Key(), prefix); g++ {
			if g = generation(binary.BigEndian.Uint32(iterator.Key()[len(prefix):])); logs[g] == nil && !slices.Contains(orphans, g) {
				orphans = append(orphans, g)
			}
		}
	}
	return orphans, classifyError(iterator.Close())
}

// deleteOrphans deletes the generations that an interrupted installation or deletion left behind.
// It flushes, because the number of an unfinished installation is used again.
func (s *stateStore) deleteOrphans(logs map[generation]*catalogLog) error {
	orphans, err := s.listOrphans(logs)
	if err != nil || len(orphans) == 0 {
		return err
	}
	for _, orphan := range orphans {
		if err := s.deleteGeneration(orphan); err != nil {
			return err
		}
	}
	return s.flush()
}

func (s *stateStore) ingestTables(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	return s.write(func() error { return s.database.Ingest(context.Background(), paths) })
}

// linkFiles makes directory a copy of the database and the runs out of hard links.
func (s *stateStore) linkFiles(directory string) error {
	if err := s.flush(); err != nil {
		return err
	}
	return s.runs.linkFilesAfter(func() error {
		return s.failure.run(func() error { return s.database.Checkpoint(filepath.Join(directory, stateDirectoryName)) })
	}, filepath.Join(directory, runDirectoryName))
}
