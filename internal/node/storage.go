package node

import (
	"errors"
	"log/slog"
	"math"
	"path/filepath"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// retirementStallTimeout is how long a leaving replica waits for one operation on archive_dir.
const retirementStallTimeout = 30 * time.Second

// coreStorage is the store as the deterministic core sees it.
type coreStorage struct {
	*storage.Store
	settings *config.Node
	logger   *slog.Logger
}

func (s coreStorage) InstallShard(shard cluster.Shard) (disk.Installation, error) {
	return s.Store.InstallShard(shard)
}

// RetireShard has a goroutine of its own, because archive_dir may be slow or hang.
func (s coreStorage) RetireShard(shard cluster.Shard, done func(error)) {
	go func() { done(retireShard(s.Store, shard, s.settings, s.logger)) }()
}

// archivingStore is the part of storage.Store that retireShard uses.
type archivingStore interface {
	ArchiveLog(shard cluster.Shard, throughIndex uint64, directory string, readAppliedIndex func(disk.Reader) (uint64, error)) (uint64, error)
	GetArchiveStall(directory string) time.Duration
	DeleteShard(cluster.Shard) error
}

// retireShard archives the log before it deletes it, because the replica's successor may have started from a
// checkpoint. Without a working archive_dir, the archive goes to data_dir.
func retireShard(store archivingStore, shard cluster.Shard, settings *config.Node, logger *slog.Logger) error {
	archiveLog := func(directory string) error {
		_, err := store.ArchiveLog(shard, math.MaxUint64, directory, ledger.ReadAppliedIndex)
		return err
	}
	localDirectory := filepath.Join(settings.DataDir, "archive")
	if directory := settings.ArchiveDir; directory != "" {
		getStall := func() time.Duration { return store.GetArchiveStall(directory) }
		err := awaitResult(startOperation(func() error { return archiveLog(directory) }), getStall, retirementStallTimeout)
		if err == nil {
			return store.DeleteShard(shard)
		}
		logger.Error("archive_dir failed, so a leaving replica archives its log in data_dir", "shard", shard, "directory", localDirectory, "error", err)
	}
	err := archiveLog(localDirectory)
	for errors.Is(err, disk.ErrOutOfRange) { // A stalled call has resumed, and has moved those entries.
		err = archiveLog(localDirectory)
	}
	if err != nil {
		return err
	}
	return store.DeleteShard(shard)
}
