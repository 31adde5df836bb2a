package storage

import (
	"fmt"
	"path/filepath"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// An Installation builds a shard's state and log from a sorted stream. Nothing is visible before Commit, and a
// crash leaves either the old shard or the complete new one. It is not safe for concurrent use.
type Installation struct {
	store      *Store
	shard      cluster.Shard
	generation wal.Generation

	spool *wal.Spool
	// state is nil before the first key.
	state   *stagedState
	outcome error // disk.ErrClosed after Commit or Abort
	// size counts the bytes of all records, and entrySize those of the entries. The free space suffices for checkedSize.
	size, entrySize, checkedSize uint64
}

// spaceCheckSize is the number of bytes that an Installation takes between two checks of the free space.
const spaceCheckSize = 256 << 10

// reserveSpace fails the installation with disk.ErrNoSpace before size more bytes fill the disk, which would stop all shards.
func (i *Installation) reserveSpace(size int) {
	if i.size += uint64(size); i.outcome == nil && i.size > i.checkedSize {
		added := i.size - i.checkedSize + spaceCheckSize
		i.checkedSize += added
		i.outcome = i.store.addStagedSize(added, i.entrySize) // PrepareLog writes the entries again.
	}
}

// InstallShard starts an Installation. The caller must end it with Commit or Abort.
func (s *Store) InstallShard(shard cluster.Shard) (*Installation, error) {
	installation, directory := &Installation{store: s, shard: shard}, filepath.Join(s.directory, incomingDirectoryName)
	if err := s.runExclusive(func() error {
		if installation.generation = s.allocateGeneration(); s.shards[shard] == nil {
			if err := s.markRebuilding(); err != nil {
				return err
			}
		}
		return storefs.CreateDirectory(s.fileSystem, directory)
	}); err != nil {
		return nil, err
	}
	installation.spool = s.logs.NewSpool(installation.generation, filepath.Join(directory, fmt.Sprintf("%d.entries", installation.generation)))
	return installation, nil
}

// Set adds a key, which must be greater than the previous one. It copies its arguments. After an
// error, Commit fails too.
func (i *Installation) Set(key, value []byte) error {
	i.reserveSpace(len(key) + len(value))
	if i.createState(); i.outcome == nil {
		i.outcome = i.state.loader.Set(key, value)
	}
	return i.outcome
}

// AddIndexPart implements disk.Installation. After an error, Commit fails too.
func (i *Installation) AddIndexPart(part []byte) error {
	i.reserveSpace(len(part))
	if i.createState(); i.outcome == nil {
		i.outcome = i.state.loader.AddIndexPart(part)
	}
	return i.outcome
}

func (i *Installation) createState() {
	if i.outcome != nil || i.state != nil {
		return
	}
	if i.state, i.outcome = i.store.stageGeneration(i.shard, i.generation); i.outcome != nil {
		i.state = nil
	}
}

// AppendEntry adds the next entry of the log. It copies entry.Data. After an error, Commit fails too.
func (i *Installation) AppendEntry(entry disk.Entry) error {
	i.entrySize += uint64(len(entry.Data))
	if i.reserveSpace(len(entry.Data)); i.outcome == nil {
		i.outcome = i.spool.AppendEntry(entry)
	}
	return i.outcome
}

// PrepareLog copies a bounded part of the entries to a log that stays invisible until Commit.
func (i *Installation) PrepareLog(baseIndex, baseTerm uint64) (hasMore bool, err error) {
	return i.spool.PrepareLog(i.shard, baseIndex, baseTerm)
}

// Commit durably makes the keys the shard's state, with a log that has the appended entries and takes
// all fields but LastIndex from base. If the shard exists, its log and state are
// deleted and their handles return disk.ErrClosed.
func (i *Installation) Commit(base disk.LogState) error {
	defer i.Abort()
	i.createState()
	err := i.outcome
	if err == nil {
		err = i.state.loader.Finish()
	}
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = i.PrepareLog(base.BaseIndex, base.BaseTerm)
	}
	if err == nil && base.IsIncomplete {
		err = i.spool.MarkIncomplete(i.shard, base.BaseIndex, base.BaseTerm)
	}
	if err == nil {
		err = i.state.complete(base.BaseIndex)
	}
	if err != nil {
		return err
	}
	return i.store.runExclusive(func() error {
		state, err := i.state.publish(base.BaseIndex)
		if err != nil {
			return err
		}
		return i.store.replaceGeneration(i.shard, wal.Record{
			Kind: wal.RecordCreate, Generation: i.generation, Shard: i.shard, BaseIndex: base.BaseIndex, BaseTerm: base.BaseTerm,
			Write: disk.LogWrite{HardState: base.HardState, Metadata: base.Metadata, Votes: base.Votes},
		}, state)
	})
}

// Abort discards the keys and entries. After Commit it does nothing.
func (i *Installation) Abort() {
	_ = i.spool.Remove() // The next Open removes whatever remains.
	if i.state != nil {
		i.state.Abort()
	}
	i.store.stagedSize.Add(-i.checkedSize)
	i.state, i.outcome, i.checkedSize = nil, disk.ErrClosed, 0
}
