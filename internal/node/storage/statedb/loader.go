package statedb

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// A Loader fills an empty state from a sorted stream, as table files that the database adopts without
// copying. The caller must end it with Finish or Abort. It is not safe for concurrent use.
type Loader struct {
	state  *State
	index  *keyindex.Builder
	paths  []string
	writer *sstable.Writer
	key    []byte // the last key of Set, with the generation; empty before the first one
}

// NewLoader requires a state that Engine.Create has returned, and that has none of the classes of keys that the loader gets.
func (s *State) NewLoader() *Loader { return &Loader{state: s, index: s.index.NewBuilder()} }

// Set adds a key, which must be greater than the previous one. It copies its arguments.
func (l *Loader) Set(key, value []byte) error {
	if len(l.key) == 0 {
		l.key = l.state.generation.encodeKey(nil)
	} else if previous := l.key[generationSize:]; bytes.Compare(key, previous) <= 0 {
		return fmt.Errorf("key %#.64x follows %#.64x, expected strictly ascending keys", key, previous)
	}
	l.key = append(l.key[:generationSize], key...)
	if disk.IsHashedKey(key) {
		return l.index.AddKey(key, value)
	}
	return l.addEncoded(l.key, value)
}

// AddIndexPart is disk.Installation.AddIndexPart.
func (l *Loader) AddIndexPart(part []byte) error { return l.index.AddPart(part) }

func (l *Loader) addEncoded(key, value []byte) error {
	const lastLevelSizeFactor = 4
	if l.writer == nil {
		if err := l.startTable(); err != nil {
			return err
		}
	}
	if err := l.writer.Set(key, value); err != nil || l.writer.Raw().EstimatedSize() < lastLevelSizeFactor*l.state.engine.config.Sizes.Table {
		return err
	}
	return l.finishTable()
}

func (l *Loader) startTable() error {
	s := l.state
	path, options := filepath.Join(s.directory, fmt.Sprintf("incoming-%d", len(l.paths))), s.newPebbleOptions()
	file, err := storefs.CreateLargeFile(s.engine.config.FileSystem, path)
	if err != nil {
		return err
	}
	l.paths = append(l.paths, path)
	l.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(len(options.Levels)-1, s.database.TableFormat()))
	return nil
}

func (l *Loader) finishTable() error {
	writer := l.writer
	if l.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}

// Finish adds the keys to the state.
func (l *Loader) Finish() error {
	if err := errors.Join(l.finishTable(), l.state.commitIndex(l.index)); err != nil || len(l.paths) == 0 {
		return err
	}
	paths := l.paths
	return l.state.write(func() error { return l.state.database.Ingest(context.Background(), paths) })
}

// Abort closes the unfinished files. The caller removes the state's directory.
func (l *Loader) Abort() {
	_ = l.finishTable()
	l.index.Abort()
}
