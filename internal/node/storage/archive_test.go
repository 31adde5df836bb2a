package storage

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

func TestHungArchiveBlocksNoOtherDirectory(t *testing.T) {
	fileSystem, hanging, resumed, result := vfs.NewMem(), make(chan struct{}), make(chan struct{}), make(chan error)
	hang := sync.OnceFunc(func() {
		close(hanging)
		<-resumed
	})
	store := mustOpen(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.HasPrefix(operation.Path, "/hung") {
			hang()
		}
		return nil
	})), "boot")
	openReplica(t, store, 0).mustExtend(t, 1, 20)
	archiveLog := func(throughIndex uint64, directory string) error {
		_, err := store.ArchiveLog(store.shards[0].log, throughIndex, directory, readAppliedIndex)
		return err
	}
	go func() { result <- archiveLog(5, "/hung") }()
	<-hanging
	mustSucceed(t, archiveLog(15, testArchiveDirectory))
	if store.GetArchiveStall("/hung") == 0 || store.GetArchiveStall(testArchiveDirectory) != 0 {
		t.Error("GetArchiveStall must be zero except for the hung directory")
	}
	close(resumed)
	mustSucceed(t, errors.Join(<-result, store.Close()))

	store = mustOpen(t, fileSystem, "boot")
	if state := openReplica(t, store, 0).checkConsistent(t); state.BaseIndex != 15 {
		t.Errorf("BaseIndex is %d, expected 15", state.BaseIndex)
	}
	mustSucceed(t, store.Close())
}

func TestDelayedArchiveLeavesTheNextReplicaUnchanged(t *testing.T) {
	store := mustOpen(t, vfs.NewMem(), "boot")
	removed := openReplica(t, store, 0)
	mustSucceed(t, store.DeleteShard(0))
	next := openReplica(t, store, 0)
	next.mustExtend(t, 1, 20)
	_, err := store.ArchiveLog(removed.log, 20, testArchiveDirectory, readAppliedIndex)
	if state := next.checkConsistent(t); !errors.Is(err, disk.ErrClosed) || state.BaseIndex != 0 {
		t.Errorf("error = %v, BaseIndex = %d, expected disk.ErrClosed and 0", err, state.BaseIndex)
	}
	mustSucceed(t, store.Close())
}

func TestMeasureArchiveGivesTheFileSize(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := mustOpen(t, fileSystem, "boot")
	openReplica(t, store, 0).mustExtend(t, 1, 20)
	size, measureErr := store.MeasureArchive(store.shards[0].log, 15)
	_, archiveErr := store.ArchiveLog(store.shards[0].log, 15, testArchiveDirectory, readAppliedIndex)
	data, readErr := storefs.ReadFile(fileSystem, listMatches(t, fileSystem, testArchiveDirectory, ".archive")[0])
	if mustSucceed(t, errors.Join(measureErr, archiveErr, readErr, store.Close())); size != uint64(len(data)) {
		t.Errorf("size is %d, expected %d", size, len(data))
	}
}
