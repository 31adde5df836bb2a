package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

// recordingStore lists the operations that have succeeded. accessArchive gives the result of those in /archive.
type recordingStore struct {
	archivingStore
	accessArchive func() error
	startedAt     time.Time
	operations    []string
	// measureErr is the result of the next MeasureArchive.
	measureErr error
}

func (*recordingStore) ListShards() []cluster.Shard { return []cluster.Shard{0} }

func (*recordingStore) GetLog(cluster.Shard) (disk.Log, error) { return memorydisk.New().Log(), nil }

func (s *recordingStore) ArchiveLog(_ disk.Log, _ uint64, directory string, _ func(disk.Reader) (uint64, error)) (uint64, error) {
	if directory == "/archive" {
		if err := s.accessArchive(); err != nil {
			return 0, err
		}
	}
	s.operations = append(s.operations, directory)
	return 1, nil
}

func (s *recordingStore) GetArchiveStall(string) time.Duration { return time.Since(s.startedAt) }

func (s *recordingStore) MeasureArchive(disk.Log, uint64) (uint64, error) {
	err := s.measureErr
	s.measureErr = nil
	return 100, err
}

const recordedLogSize = 900

func (*recordingStore) MeasureLogFiles() uint64 { return recordedLogSize }

func (s *recordingStore) DeleteShard(cluster.Shard) error {
	s.operations = append(s.operations, "delete")
	return nil
}

// newTestRetirements has a data_dir on a file system of 1,000 bytes.
func newTestRetirements(store archivingStore, archiveDirectory string, getFreeBytes func() uint64) *retirements {
	return &retirements{
		store: store, settings: &config.Node{DataDir: "/data", ArchiveDir: archiveDirectory}, logger: slog.New(slog.DiscardHandler),
		statfs: func(_ string, space *unix.Statfs_t) error {
			*space = unix.Statfs_t{Bsize: 1, Blocks: 1000, Bavail: getFreeBytes()}
			return nil
		},
	}
}

func TestLeavingReplicaWaitsForSpaceInTheDataDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &recordingStore{startedAt: time.Now()}
		r := newTestRetirements(store, "", func() uint64 { return uint64(time.Since(store.startedAt).Seconds()) })
		result := startOperation(func() error { return r.retireShard(0) })
		if time.Sleep(149 * time.Second); len(result) > 0 || r.getFailure(t.Context()) == nil {
			t.Error("without room for the archive and the reserve, the shard was retired or no failure is reported")
		}
		if err, expected := <-result, []string{"/data/archive", "delete"}; err != nil || r.getFailure(t.Context()) != nil || !slices.Equal(store.operations, expected) {
			t.Errorf("operations = %v, error = %v, failure = %v, expected %v", store.operations, err, r.getFailure(t.Context()), expected)
		}
	})
}

func TestLeavingReplicaKeepsItsLogWhateverTheArchiveDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			accessArchive     func() error
			expectedDirectory string
		}{
			"working": {func() error { return nil }, "/archive"},
			"failing": {func() error { return syscall.EIO }, "/data/archive"},
			"hung":    {func() error { <-t.Context().Done(); return syscall.EIO }, "/data/archive"},
		} {
			store := &recordingStore{accessArchive: c.accessArchive, startedAt: time.Now()}
			err := newTestRetirements(store, "/archive", func() uint64 { return 500 }).retireShard(0)
			if expected := []string{c.expectedDirectory, "delete"}; err != nil || !slices.Equal(store.operations, expected) {
				t.Errorf("%s archive_dir: operations = %v, error = %v, expected %v", name, store.operations, err, expected)
			}
		}
	})
}

func TestArchiveDirectoryOnTheSameFileSystemKeepsTheReserve(t *testing.T) {
	for _, c := range []struct {
		isSeparate    bool
		freeBytes     uint64
		expectedCount int
	}{{false, 149, 0}, {false, 150, 1}, {true, 149, 1}} {
		store := &recordingStore{accessArchive: func() error { return nil }, startedAt: time.Now()}
		r := newTestRetirements(store, "/archive", func() uint64 { return c.freeBytes })
		r.isArchiveSeparate.Store(c.isSeparate)
		err := r.writeToArchiveDirectory(func(directory string) error {
			_, err := store.ArchiveLog(nil, 1, directory, nil)
			return err
		}, func() (uint64, error) { return 100, nil })
		if len(store.operations) != c.expectedCount || (err != nil) != (c.expectedCount == 0) {
			t.Errorf("%+v: operations = %v, error = %v", c, store.operations, err)
		}
	}
}

// A periodic archive that moves the log's base makes a concurrent MeasureArchive fail.
func TestLeavingReplicaRetriesAFailedMeasurement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &recordingStore{startedAt: time.Now(), measureErr: disk.ErrOutOfRange}
		err := newTestRetirements(store, "", func() uint64 {
			if time.Since(store.startedAt) > retirementRetryInterval {
				t.Fatal("the first retry failed")
			}
			return 500
		}).retireShard(0)
		if expected := []string{"/data/archive", "delete"}; err != nil || !slices.Equal(store.operations, expected) {
			t.Errorf("operations = %v, error = %v, expected %v", store.operations, err, expected)
		}
	})
}

func TestLeavingReplicaWithADamagedStateArchivesItsLog(t *testing.T) {
	const entryCount = 3
	mustSucceed, archiveDirectory := storagetest.MustSucceed, t.TempDir()
	options := storage.Options{DataDir: t.TempDir(), AnchorFile: filepath.Join(t.TempDir(), "anchor"), ArchiveDirectories: []string{archiveDirectory}}
	store, err := storage.Open(options)
	mustSucceed(t, err)
	log, _, err := store.OpenShard(0)
	mustSucceed(t, err)
	write, results := disk.LogWrite{HardState: disk.HardState{Term: 1, Commit: entryCount}}, make(chan error, 1)
	for index := range uint64(entryCount + 1) {
		write.Entries = append(write.Entries, disk.Entry{Index: index + 1, Term: 1})
	}
	log.Append(write, func(err error) { results <- err })
	mustSucceed(t, <-results)
	mustSucceed(t, store.Close())
	mustSucceed(t, os.RemoveAll(filepath.Join(options.DataDir, "store", "states")))

	store, err = storage.Open(options)
	mustSucceed(t, err)
	mustSucceed(t, newTestRetirements(store, archiveDirectory, func() uint64 { return 900 }).retireShard(0))
	archivedCount := 0
	for _, err := range store.ReadArchives(0) {
		mustSucceed(t, err)
		archivedCount++
	}
	if mustSucceed(t, store.Close()); archivedCount != entryCount {
		t.Errorf("the archives hold %d entries, expected the %d committed ones", archivedCount, entryCount)
	}
}
