package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

const (
	// retirementStallTimeout is how long an archive waits for one operation on archive_dir.
	retirementStallTimeout  = 30 * time.Second
	retirementRetryInterval = 10 * time.Second
	// reservedPercent is the part of data_dir's file system that archives and repairs leave free for the running replicas.
	reservedPercent = 5
)

// archivingStore is the part of storage.Store that retirements and archiveRun use.
type archivingStore interface {
	ListShards() []cluster.Shard
	GetLog(cluster.Shard) (disk.Log, error)
	ArchiveLog(log disk.Log, throughIndex uint64, directory string, readAppliedIndex func(disk.Reader) (uint64, error)) (uint64, error)
	ListCommittedRanges(cluster.Shard) ([]wal.EntryRange, error)
	ArchiveRanges(log disk.Log, ranges []wal.EntryRange, directory string) error
	GetArchiveStall(directory string) time.Duration
	MeasureArchive(log disk.Log, throughIndex uint64) (uint64, error)
	MeasureLogFiles() uint64
	DeleteShard(cluster.Shard) error
	QuarantineShard(cluster.Shard) error
}

// retirements removes the replicas that have moved to another node. It is safe for concurrent use.
type retirements struct {
	store    archivingStore
	settings *config.Node
	logger   *slog.Logger
	statfs   func(path string, space *unix.Statfs_t) error

	pacer archivePacer
	// isArchiveSeparate says that archive_dir is known to be on another file system than data_dir.
	isArchiveSeparate atomic.Bool
	// localMutex is held from a check of data_dir's free space to the end of that archive.
	localMutex sync.Mutex
	// backlogMutex is held by an archiveRun on data_dir's file system, and shared by the attempts of leaving
	// replicas, which would otherwise take the space that the run has measured for its next part.
	backlogMutex sync.RWMutex
	// leavingLogs has the disk.Log of each retireShard as a key. Those replicas have stopped, and read no entries.
	leavingLogs sync.Map
	// failures maps each shard that waits for a retry to its error.
	failures sync.Map
}

// retireShard archives the log before it deletes it, because the replica's successor may have started from a
// checkpoint. It retries until one directory has taken the archive, so an error is one of the store.
func (r *retirements) retireShard(shard cluster.Shard) error {
	defer r.failures.Delete(shard)
	log, err := r.store.GetLog(shard)
	if err != nil {
		return err
	}
	r.leavingLogs.Store(log, nil)
	defer r.leavingLogs.Delete(log)
	size, measuredBaseIndex, isMeasured := uint64(0), uint64(0), false
	measureArchive := func() (uint64, error) {
		stored, err := log.Load()
		if err == nil && (!isMeasured || stored.BaseIndex != measuredBaseIndex) {
			size, err = r.store.MeasureArchive(log, math.MaxUint64)
			measuredBaseIndex, isMeasured = stored.BaseIndex, err == nil
		}
		return size, err
	}
	for ; ; time.Sleep(retirementRetryInterval) {
		removeShard, err := r.store.DeleteShard, r.archiveWholeLog(shard, log, measureArchive)
		if errors.Is(err, disk.ErrCorrupt) {
			removeShard, err = r.store.QuarantineShard, r.archiveRanges(shard, r.store.ListCommittedRanges)
		}
		switch {
		case err == nil:
			return removeShard(shard)
		case errors.Is(err, disk.ErrClosed):
			return err
		default:
			r.failures.Store(shard, fmt.Errorf("archive the log of shard %d, which has left this node: %w", shard, err))
		}
	}
}

// archiveWholeLog makes one attempt to archive the applied entries of a stopped replica.
func (r *retirements) archiveWholeLog(shard cluster.Shard, log disk.Log, measureArchive func() (uint64, error)) error {
	return r.writeToAnyDirectory(shard, func(directory string) error {
		_, err := r.store.ArchiveLog(log, math.MaxUint64, directory, inspect.ReadAppliedIndex)
		return err
	}, measureArchive)
}

// archiveRanges archives the entries that listRanges selects from a damaged replica's log.
func (r *retirements) archiveRanges(shard cluster.Shard, listRanges func(cluster.Shard) ([]wal.EntryRange, error)) error {
	log, logErr := r.store.GetLog(shard)
	ranges, err := listRanges(shard)
	if err := cmp.Or(logErr, err); err != nil || len(ranges) == 0 {
		return err
	}
	var size uint64
	for _, selected := range ranges {
		size += selected.Size
	}
	return r.writeToAnyDirectory(shard,
		func(directory string) error { return r.store.ArchiveRanges(log, ranges, directory) }, func() (uint64, error) { return size, nil })
}

// getFailure returns the error of one shard that waits for a retry, or nil.
func (r *retirements) getFailure(context.Context) error {
	for _, err := range r.failures.Range {
		return err.(error)
	}
	return nil
}

// writeToArchiveDirectory calls write with archive_dir. It abandons a call that hangs.
func (r *retirements) writeToArchiveDirectory(write func(directory string) error, measureArchive func() (uint64, error)) error {
	if !r.isArchiveSeparate.Load() {
		r.localMutex.Lock()
		defer r.localMutex.Unlock()
		if err := r.checkLocalSpace(measureArchive); err != nil {
			return err
		}
	}
	directory, err := r.settings.GetArchiveDir(), errStalled
	if getStall := func() time.Duration { return r.store.GetArchiveStall(directory) }; getStall() < retirementStallTimeout {
		err = awaitResult(startOperation(func() error { return write(directory) }), getStall, retirementStallTimeout)
	}
	if err != nil {
		return fmt.Errorf("archive_dir = %q: %w", directory, err)
	}
	return nil
}

// writeToAnyDirectory writes to archive_dir or, if that is not set or does not work, to data_dir.
func (r *retirements) writeToAnyDirectory(shard cluster.Shard, write func(directory string) error, measureArchive func() (uint64, error)) error {
	r.pacer.urgentCount.Add(1)
	defer r.pacer.urgentCount.Add(-1)
	r.backlogMutex.RLock()
	defer r.backlogMutex.RUnlock()
	var archiveErr error
	if r.settings.ArchiveDir != "" {
		if archiveErr = r.writeToArchiveDirectory(write, measureArchive); archiveErr == nil {
			return nil
		}
	}

	r.localMutex.Lock()
	defer r.localMutex.Unlock()
	localDirectory := r.settings.GetLocalArchiveDir()
	err := r.checkLocalSpace(measureArchive)
	if err == nil {
		err = write(localDirectory)
	}
	if err != nil {
		return errors.Join(archiveErr, err)
	}
	if archiveErr != nil {
		r.logger.Warn("a replica archived its log in data_dir", "shard", shard, "directory", localDirectory, "error", archiveErr)
	}
	return nil
}

// hasSpaceForWholeLog saves the measurement of an archive, which reads all its entries.
func (r *retirements) hasSpaceForWholeLog() bool {
	free, reserved, err := readFreeSpace(r.statfs, r.settings.DataDir)
	return err == nil && r.store.MeasureLogFiles()+reserved <= free
}

func (r *retirements) checkLocalSpace(measureArchive func() (uint64, error)) error {
	if r.hasSpaceForWholeLog() {
		return nil
	}
	size, measureErr := measureArchive()
	free, reserved, err := readFreeSpace(r.statfs, r.settings.DataDir)
	if err := errors.Join(measureErr, err); err != nil {
		return err
	}
	// An archive that takes under 1% of the free space does not matter, however full the file system is.
	if size+reserved > free && size > free/100 {
		return fmt.Errorf("data_dir = %q has %d bytes free, expected %d and %d%% of its file system: free space, or set a working archive_dir on another file system",
			r.settings.DataDir, free, size, reservedPercent)
	}
	return nil
}

// readFreeSpace returns the free bytes of directory's file system, and how many of them archives and repairs leave free.
func readFreeSpace(statfs func(string, *unix.Statfs_t) error, directory string) (free, reserved uint64, err error) {
	var space unix.Statfs_t
	err = statfs(directory, &space)
	return space.Bavail * uint64(space.Bsize), space.Blocks * uint64(space.Bsize) / 100 * reservedPercent, err
}
