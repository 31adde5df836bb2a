package storage

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// An Installation builds a shard's state from a sorted stream, as table files that the database
// adopts without copying. Nothing is visible before Commit, and a crash leaves either the old shard
// or the complete new one. It is not safe for concurrent use.
type Installation struct {
	store      *Store
	shard      cluster.Shard
	generation generation

	index   indexBuilder
	spool   entrySpool
	paths   []string
	writer  *sstable.Writer
	key     []byte // the last key, with the generation; empty before the first one
	outcome error  // ErrClosed after Commit or Abort
}

// InstallShard starts an Installation. The caller must end it with Commit or Abort.
func (s *Store) InstallShard(shard cluster.Shard) (*Installation, error) {
	installation := &Installation{store: s, shard: shard}
	if err := s.runExclusive(func() error {
		installation.generation = s.allocateGeneration()
		installation.index.state = s.states.newShardState(installation.generation)
		return createDirectory(s.fileSystem, filepath.Join(s.directory, incomingDirectoryName))
	}); err != nil {
		return nil, err
	}
	return installation, nil
}

// Set adds a key, which must be greater than the previous one. It copies its arguments. After an
// error, Commit fails too.
func (i *Installation) Set(key, value []byte) error {
	if i.outcome == nil {
		i.outcome = i.addKey(key, value)
	}
	return i.outcome
}

func (i *Installation) addKey(key, value []byte) error {
	if len(i.key) == 0 {
		i.key = i.generation.encodeKey(nil)
	} else if previous := i.key[generationSize:]; bytes.Compare(key, previous) <= 0 {
		return fmt.Errorf("key %#.64x follows %#.64x, expected strictly ascending keys", key, previous)
	}
	i.key = append(i.key[:generationSize], key...)
	if disk.IsHashedKey(key) {
		return i.index.addKey(key, value)
	}
	if i.writer == nil {
		if err := i.startTable(); err != nil {
			return err
		}
	}
	if err := i.writer.Set(i.key, value); err != nil || i.writer.Raw().EstimatedSize() < i.store.sizes.memtable {
		return err
	}
	return i.finishTable()
}

func (i *Installation) startTable() error {
	s := i.store
	path := filepath.Join(s.directory, incomingDirectoryName, fmt.Sprintf("%d-%d.sst", i.generation, len(i.paths)))
	file, err := i.createFile(path)
	if err != nil {
		return err
	}
	i.paths = append(i.paths, path)
	i.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.states.tableOptions)
	return nil
}

// createFile returns a file that syncs in steps, which keeps a burst of dirty pages from delaying the log's syncs.
func (i *Installation) createFile(path string) (vfs.File, error) {
	file, err := i.store.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: i.store.states.options.BytesPerSync}), nil
}

func (i *Installation) finishTable() error {
	writer := i.writer
	if i.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}

// Commit durably makes the keys the shard's state, with a log that has the appended entries and takes
// HardState, Metadata, BaseIndex and BaseTerm from base. If the shard exists, its log and state are
// deleted and their handles return ErrClosed.
func (i *Installation) Commit(base disk.LogState) error {
	defer i.Abort()
	if err := errors.Join(i.outcome, i.finishTable()); err != nil {
		return err
	}
	for hasMore := true; hasMore; {
		var err error
		if hasMore, err = i.PrepareLog(base.BaseIndex, base.BaseTerm); err != nil {
			return err
		}
	}
	s := i.store
	return s.runExclusive(func() error {
		if err := i.index.commit(); err != nil {
			return err
		}
		if err := s.states.ingestTables(i.paths); err != nil {
			return err
		}
		if err := s.states.pinBaseIndex(i.generation, base.BaseIndex); err != nil {
			return err
		}
		return s.replaceGeneration(i.shard, record{
			kind: recordCreate, generation: i.generation, shard: i.shard, baseIndex: base.BaseIndex, baseTerm: base.BaseTerm,
			write: disk.LogWrite{HardState: base.HardState, Metadata: base.Metadata},
		}, i.index.state)
	})
}

// Abort discards the keys and entries. After Commit it does nothing.
func (i *Installation) Abort() {
	// The errors do not matter: the next Open removes whatever remains.
	_ = errors.Join(i.finishTable(), i.removeSpool())
	i.index.abort()
	for _, path := range i.paths {
		_ = i.store.fileSystem.Remove(path)
	}
	i.paths, i.outcome = nil, ErrClosed
}
