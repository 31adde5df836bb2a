package node

import (
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/config"
)

// recordingStore lists the operations that have succeeded. accessArchive gives the result of those in /archive.
type recordingStore struct {
	accessArchive func() error
	startedAt     time.Time
	operations    []string
}

func (s *recordingStore) ArchiveLog(_ cluster.Shard, _ uint64, directory string, _ func(disk.Reader) (uint64, error)) (uint64, error) {
	if directory == "/archive" {
		if err := s.accessArchive(); err != nil {
			return 0, err
		}
	}
	s.operations = append(s.operations, directory)
	return 1, nil
}

func (s *recordingStore) GetArchiveStall(string) time.Duration { return time.Since(s.startedAt) }

func (s *recordingStore) DeleteShard(cluster.Shard) error {
	s.operations = append(s.operations, "delete")
	return nil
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
			err := retireShard(store, 0, &config.Node{DataDir: "/data", ArchiveDir: "/archive"}, slog.New(slog.DiscardHandler))
			if expected := []string{c.expectedDirectory, "delete"}; err != nil || !slices.Equal(store.operations, expected) {
				t.Errorf("%s archive_dir: operations = %v, error = %v, expected %v", name, store.operations, err, expected)
			}
		}
	})
}
