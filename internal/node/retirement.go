package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

const (
	// retirementStallTimeout is how long a leaving replica waits for one operation on archive_dir.
	retirementStallTimeout  = 30 * time.Second
	retirementRetryInterval = 10 * time.Second
	// reservedPercent is the part of data_dir's file system that archives leave free for the running replicas.
	reservedPercent = 5
)

// archivingStore is the part of storage.Store that retirements uses.
type archivingStore interface {
	ArchiveLog(shard cluster.Shard, throughIndex uint64, directory string, readAppliedIndex func(disk.Reader) (uint64, error)) (uint64, error)
	GetArchiveStall(directory string) time.Duration
	MeasureArchive(cluster.Shard) (uint64, error)
	DeleteShard(cluster.Shard) error
}

// retirements removes the replicas that have moved to another node. It is safe for concurrent use.
type retirements struct {
	store    archivingStore
	settings *config.Node
	logger   *slog.Logger
	statfs   func(path string, space *unix.Statfs_t) error

	// localMutex is held from a check of data_dir's free space to the end of that archive.
	localMutex sync.Mutex
	// failures maps each shard that waits for a retry to its error.
	failures sync.Map
}

// retireShard archives the log before it deletes it, because the replica's successor may have started from a
// checkpoint. It retries until one directory has taken the archive, so an error is one of the store.
func (r *retirements) retireShard(shard cluster.Shard) error {
	defer r.failures.Delete(shard)
	for measureArchive := sync.OnceValues(func() (uint64, error) { return r.store.MeasureArchive(shard) }); ; time.Sleep(retirementRetryInterval) {
		switch err := r.archiveLog(shard, measureArchive); {
		case err == nil:
			return r.store.DeleteShard(shard)
		case errors.Is(err, storage.ErrClosed):
			return err
		default:
			r.failures.Store(shard, fmt.Errorf("archive the log of shard %d, which has left this node: %w", shard, err))
		}
	}
}

// getFailure returns the error of one shard that waits for a retry, or nil.
func (r *retirements) getFailure(context.Context) error {
	for _, err := range r.failures.Range {
		return err.(error)
	}
	return nil
}

// archiveLog writes to archive_dir or, if that is not set or does not work, to data_dir.
func (r *retirements) archiveLog(shard cluster.Shard, measureArchive func() (uint64, error)) error {
	writeArchive := func(directory string) error {
		_, err := r.store.ArchiveLog(shard, math.MaxUint64, directory, ledger.ReadAppliedIndex)
		return err
	}
	var archiveErr error
	if directory := r.settings.ArchiveDir; directory != "" {
		getStall := func() time.Duration { return r.store.GetArchiveStall(directory) }
		if archiveErr = errStalled; getStall() < retirementStallTimeout {
			archiveErr = awaitResult(startOperation(func() error { return writeArchive(directory) }), getStall, retirementStallTimeout)
		}
		if archiveErr == nil {
			return nil
		}
		archiveErr = fmt.Errorf("archive_dir = %q: %w", directory, archiveErr)
	}

	r.localMutex.Lock()
	defer r.localMutex.Unlock()
	localDirectory := filepath.Join(r.settings.DataDir, "archive")
	err := r.checkLocalSpace(measureArchive)
	if err == nil {
		err = writeArchive(localDirectory)
	}
	if err != nil {
		return errors.Join(archiveErr, err)
	}
	if archiveErr != nil {
		r.logger.Warn("a leaving replica archived its log in data_dir", "shard", shard, "directory", localDirectory, "error", archiveErr)
	}
	return nil
}

func (r *retirements) checkLocalSpace(measureArchive func() (uint64, error)) error {
	var space unix.Statfs_t
	size, err := measureArchive()
	if err := errors.Join(err, r.statfs(r.settings.DataDir, &space)); err != nil {
		return err
	}
	// An archive that takes under 1% of the free space does not matter, however full the file system is.
	free, reserved := space.Bavail*uint64(space.Bsize), space.Blocks*uint64(space.Bsize)/100*reservedPercent
	if size+reserved > free && size > free/100 {
		return fmt.Errorf("data_dir = %q has %d bytes free, expected %d and %d%% of its file system: free space, or set a working archive_dir",
			r.settings.DataDir, free, size, reservedPercent)
	}
	return nil
}
