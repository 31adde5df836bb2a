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
	"github.com/cuvane/cuvane/internal/node/storage/wal"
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

func TestMeasureArchiveGivesTheFileSizeBeforeCompression(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := mustOpen(t, fileSystem, "boot")
	openReplica(t, store, 0).mustExtend(t, 1, 20)
	entries, entriesErr := store.shards[0].log.Entries(1, 16, 1<<20)
	plainSize := len(wal.AppendRecord(append([]byte("cuvane log archive 2\n"), make([]byte, 8)...), &wal.Record{Kind: wal.RecordAppend, Write: disk.LogWrite{Entries: entries}}, 0))
	size, measureErr := store.MeasureArchive(store.shards[0].log, 15)
	_, archiveErr := store.ArchiveLog(store.shards[0].log, 15, testArchiveDirectory, readAppliedIndex)
	data, readErr := storefs.ReadFile(fileSystem, listMatches(t, fileSystem, testArchiveDirectory, ".archive")[0])
	if mustSucceed(t, errors.Join(entriesErr, measureErr, archiveErr, readErr, store.Close())); size != uint64(plainSize) || len(data) >= plainSize {
		t.Errorf("size is %d and the file has %d bytes, expected %d and fewer", size, len(data), plainSize)
	}
}

// The log fills two files.
func TestPacedArchiveIsNoStall(t *testing.T) {
	store := mustOpen(t, vfs.NewMem(), "boot")
	openReplica(t, store, 0)
	log, write, synced := store.shards[0].log, disk.LogWrite{}, make(chan error, 1)
	stored, err := log.Load()
	for index := range uint64(34) {
		write.Entries = append(write.Entries, disk.Entry{Index: stored.LastIndex + 1 + index, Term: 1, Data: make([]byte, 1<<20)})
	}
	log.Append(write, func(err error) { synced <- err })
	mustSucceed(t, errors.Join(err, <-synced))
	var pacedSize uint64
	store.SetArchivePacer(func(byteCount int) {
		if pacedSize += uint64(byteCount); store.GetArchiveStall(testArchiveDirectory) != 0 {
			t.Errorf("the wait after %d bytes counts toward a stall", pacedSize)
		}
	})
	logSize := store.MeasureLogFiles()
	mustSucceed(t, store.ArchiveRanges(log, []wal.EntryRange{{FirstIndex: stored.LastIndex + 1, LastIndex: stored.LastIndex + 34}}, testArchiveDirectory))
	if mustSucceed(t, store.Close()); pacedSize != 34<<20 || logSize < pacedSize {
		t.Errorf("paced %d bytes of log files with %d, expected %d of at least as many", pacedSize, logSize, 34<<20)
	}
}
