package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/node/storage/objectstore"
)

// archiveRunsPerRetention is the number of archive files that a busy shard adds in one log_retention.
const archiveRunsPerRetention = 8

// maxArchivePeriod bounds the log that a run on data_dir's file system archives at a time. A long backlog thus frees its segments as
// it proceeds, keeps its progress through a restart, and lets a damaged or leaving replica write its own archive in between.
const maxArchivePeriod = time.Hour

// The check of a bucket has the longer interval, because providers charge for each request.
const archiveCheckInterval, bucketCheckInterval = time.Second, time.Minute

func (n *Node) newArchiveCheckTask() *task {
	if objectstore.IsPath(n.settings.ArchiveDir) {
		return &task{name: "archive_dir", interval: archiveCheckInterval, run: n.checkArchiveDirectory}
	}
	n.retirements.isArchiveSeparate.Store(true)
	return &task{name: "archive_dir", interval: bucketCheckInterval, run: func(context.Context) error {
		location, err := n.store.OpenArchives(n.settings.ArchiveDir)
		if err == nil {
			_, err = location.ListFiles("none")
		}
		return err
	}}
}

// checkArchiveDirectory finds a failure of archive_dir long before the next archive run. It also reads the
// free space and the device, so that neither a scrape of the metrics nor a leaving replica waits for them.
func (n *Node) checkArchiveDirectory(context.Context) error {
	directory, space := n.settings.ArchiveDir, new(unix.Statfs_t)
	var archiveStat, dataStat unix.Stat_t
	if err := cmp.Or(n.store.CreateArchiveDirectory(directory), unix.Statfs(directory, space), unix.Access(directory, unix.W_OK),
		unix.Stat(directory, &archiveStat), unix.Stat(n.settings.DataDir, &dataStat)); err != nil {
		n.archiveSpace.Store(nil)
		return fmt.Errorf("archive_dir = %q: %w", directory, err)
	}
	n.archiveSpace.Store(space)
	n.retirements.isArchiveSeparate.Store(archiveStat.Dev != dataStat.Dev)
	return nil
}

// archiveOldEntries moves log entries to archive_dir once they are older than log_retention. The limit
// is an age and not a length, because shards share their segment files: a segment is freed only when
// every shard has archived its part of it, however few entries an idle shard has.
func (n *Node) archiveOldEntries(ctx context.Context) error {
	clusterTime, hasClockQuorum := n.set.Peers.GetClusterTime()
	if !hasClockQuorum {
		return nil
	}
	cutoff := clusterTime - n.settings.GetLogRetention().Milliseconds()
	var stat unix.Statfs_t
	if err := unix.Statfs(n.settings.DataDir, &stat); err != nil {
		return fmt.Errorf("read the free space of data_dir = %q: %w", n.settings.DataDir, err)
	}
	isDiskLow := 100*stat.Bavail <= uint64(n.settings.GetMinFreePercent())*stat.Blocks
	n.retirements.pacer.setRate(n.store.MeasureLogFiles(), n.settings.GetLogRetention(), isDiskLow)
	return (&archiveRun{
		retirements: n.retirements, baseIndexes: n.baseIndexes,
		getArchivableIndex: func(id cluster.Shard) (uint64, bool) {
			status := n.set.GetShards()[id].GetStatus()
			return min(status.Applied, n.set.GetArchivableIndex(id, isDiskLow)), status.IsTrusted()
		},
		releaseLog: func(id cluster.Shard, index uint64, done func(uint64)) { n.set.GetShards()[id].ReleaseLog(index, done) },
	}).archiveEntries(ctx, cutoff)
}

// An archiveRun is one run of the periodic archiving.
type archiveRun struct {
	retirements *retirements
	baseIndexes []atomic.Uint64
	// getArchivableIndex returns the highest index that a running replica may archive, and whether it is trusted.
	getArchivableIndex func(cluster.Shard) (uint64, bool)
	// releaseLog is shard.Shard.ReleaseLog.
	releaseLog func(id cluster.Shard, index uint64, done func(uint64))
	// includesLeaving says that the run holds retirements.backlogMutex, and so may archive the logs of leaving replicas.
	includesLeaving bool
	// The rest of the run skips failedShards, so that they stop no other shard. firstErr is the first of their errors.
	failedShards map[cluster.Shard]bool
	firstErr     error
}

func (r *archiveRun) isLeaving(log disk.Log) bool {
	_, isLeaving := r.retirements.leavingLogs.Load(log)
	return isLeaving && r.includesLeaving
}

// archiveEntries archives the entries that were timestamped before cutoff, in Unix milliseconds.
func (r *archiveRun) archiveEntries(ctx context.Context, cutoff int64) (err error) {
	r.failedShards, r.firstErr = map[cluster.Shard]bool{}, nil
	if r.retirements.isArchiveSeparate.Load() {
		r.archiveShards(ctx, cutoff)
		return r.firstErr
	}
	for start := int64(0); start < cutoff && err == nil && ctx.Err() == nil; {
		start, err = r.archivePeriod(ctx, start, cutoff)
	}
	return cmp.Or(r.firstErr, err)
}

func (r *archiveRun) archiveShards(ctx context.Context, cutoff int64) {
	r.visitOldEntries(ctx, cutoff, func(id cluster.Shard, log disk.Log, throughIndex uint64) error {
		return r.archiveShard(ctx, id, log, throughIndex)
	})
}

// archivePeriod archives up to maxArchivePeriod of log from start, or from the oldest entry if that is later, and returns its end.
func (r *archiveRun) archivePeriod(ctx context.Context, start, cutoff int64) (end int64, err error) {
	r.retirements.backlogMutex.Lock()
	defer r.retirements.backlogMutex.Unlock()
	r.includesLeaving = true
	oldestTimestamp := cutoff
	r.visitOldEntries(ctx, cutoff, func(_ cluster.Shard, log disk.Log, throughIndex uint64) error {
		timestamp, err := readFirstTimestamp(log, throughIndex)
		oldestTimestamp = min(oldestTimestamp, cmp.Or(timestamp, cutoff))
		return err
	})
	start = max(start, oldestTimestamp)
	end = min(cutoff, start+maxArchivePeriod.Milliseconds())
	return end, archiveInParts(start, end,
		func(cutoff int64) (bool, error) { return r.hasSpaceForArchives(ctx, cutoff) }, func(cutoff int64) { r.archiveShards(ctx, cutoff) })
}

// archiveInParts calls archive with rising times after start, and last with cutoff. Each earlier time satisfies hasSpace.
// A part covers the same period of all shards, because only that frees their shared segments for the next part.
func archiveInParts(start, cutoff int64, hasSpace func(cutoff int64) (bool, error), archive func(cutoff int64)) error {
	for period := cutoff - start; period > 0; {
		switch fits, err := hasSpace(start + period); {
		case err != nil:
			return err
		case !fits:
			period /= 2
		case start+period == cutoff:
			archive(cutoff)
			return nil
		default:
			start += period
			archive(start)
			period = min(2*period, cutoff-start)
		}
	}
	archive(cutoff)
	return nil
}

// hasSpaceForArchives reports whether the archives of all shards up to cutoff leave the reserve of data_dir free.
func (r *archiveRun) hasSpaceForArchives(ctx context.Context, cutoff int64) (bool, error) {
	if r.retirements.hasSpaceForWholeLog() {
		return true, nil
	}
	var totalSize uint64
	r.visitOldEntries(ctx, cutoff, func(_ cluster.Shard, log disk.Log, throughIndex uint64) error {
		size, err := r.retirements.store.MeasureArchive(log, throughIndex)
		totalSize += size
		return err
	})
	free, reserved, err := readFreeSpace(r.retirements.statfs, r.retirements.settings.DataDir)
	return totalSize+reserved <= free, err
}

// visitOldEntries calls visit with the log of each trusted or leaving replica, and its last archivable index before cutoff.
// It records an error in failedShards.
func (r *archiveRun) visitOldEntries(ctx context.Context, cutoff int64, visit func(cluster.Shard, disk.Log, uint64) error) {
	visitShard := func(id cluster.Shard) error {
		log, err := r.retirements.store.GetLog(id)
		if err != nil {
			return err
		}
		maxIndex, isTrusted := r.getArchivableIndex(id)
		if r.isLeaving(log) {
			maxIndex = math.MaxUint64
		} else if !isTrusted {
			return nil
		}
		throughIndex, err := findLastOldIndex(log, maxIndex, cutoff)
		if err != nil {
			return err
		}
		return visit(id, log, throughIndex)
	}
	for _, id := range r.retirements.store.ListShards() {
		if ctx.Err() != nil {
			break
		}
		if r.failedShards[id] {
			continue
		}
		// ErrClosed means that the replica has moved or been rebuilt meanwhile. The replica itself reports damage.
		if err := visitShard(id); err != nil && !errors.Is(err, disk.ErrClosed) && !errors.Is(err, disk.ErrCorrupt) {
			r.failedShards[id], r.firstErr = true, cmp.Or(r.firstErr, err)
		}
	}
}

func (r *archiveRun) archiveShard(ctx context.Context, id cluster.Shard, log disk.Log, throughIndex uint64) error {
	if !r.isLeaving(log) {
		released := make(chan uint64, 1)
		r.releaseLog(id, throughIndex, func(index uint64) { released <- index })
		select {
		case throughIndex = <-released:
		case <-ctx.Done():
			return nil
		}
	}
	var baseIndex uint64
	store := r.retirements.store
	if err := r.retirements.writeToArchiveDirectory(func(directory string) (err error) {
		baseIndex, err = store.ArchiveLog(log, throughIndex, directory, inspect.ReadAppliedIndex)
		return err
	}, func() (uint64, error) { return store.MeasureArchive(log, throughIndex) }); err != nil {
		return err
	}
	r.baseIndexes[id].Store(baseIndex)
	return nil
}

// findLastOldIndex returns the highest index up to maxIndex whose entry was timestamped before cutoff, in
// Unix milliseconds, or the log's base. An entry without a timestamp is as old as its predecessor. Timestamps
// that are out of order only shift the result by their difference.
func findLastOldIndex(log disk.Log, maxIndex uint64, cutoff int64) (uint64, error) {
	stored, err := log.Load()
	if err != nil {
		return 0, err
	}
	low, high := stored.BaseIndex, min(maxIndex, stored.LastIndex)
	for low < high {
		middle := low + (high-low+1)/2
		timestamp, err := readLatestTimestamp(log, low, middle)
		if err != nil {
			return 0, err
		}
		if timestamp < cutoff {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low, nil
}

// readLatestTimestamp returns the timestamp of the last entry in (afterIndex, lastIndex] that has one, or 0.
func readLatestTimestamp(log disk.Log, afterIndex, lastIndex uint64) (int64, error) {
	for index := lastIndex; index > afterIndex; index-- {
		entries, err := log.Entries(index, index+1, replica.MaxEntryBytes)
		if err != nil {
			return 0, err
		}
		if timestamp, hasTimestamp := logformat.ReadEntryTimestamp(replica.GetPayload(entries[0])); hasTimestamp {
			return timestamp, nil
		}
	}
	return 0, nil
}

// readFirstTimestamp returns the first timestamp other than 0 of the entries up to lastIndex, or 0.
func readFirstTimestamp(log disk.Log, lastIndex uint64) (timestamp int64, err error) {
	stored, err := log.Load()
	for index := stored.BaseIndex; index < lastIndex && timestamp == 0 && err == nil; index++ {
		timestamp, err = readLatestTimestamp(log, index, index+1)
	}
	return timestamp, err
}
