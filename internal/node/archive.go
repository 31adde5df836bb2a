package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/wire"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// archiveRunsPerRetention is the number of archive files that a busy shard adds in one log_retention.
const archiveRunsPerRetention = 8

const archiveCheckInterval = time.Second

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
	for _, id := range n.store.ListShards() {
		if status := n.set.GetShards()[id].GetStatus(); ctx.Err() != nil || !status.IsTrusted() {
			continue
		}
		// ErrClosed means that the replica has moved or been rebuilt meanwhile.
		if err := n.archiveShard(ctx, id, cutoff, isDiskLow); err != nil && !errors.Is(err, storage.ErrClosed) {
			return err
		}
	}
	return nil
}

func (n *Node) archiveShard(ctx context.Context, id cluster.Shard, cutoff int64, isDiskLow bool) error {
	log, err := n.store.GetLog(id)
	if err != nil {
		return err
	}
	loop := n.set.GetShards()[id]
	throughIndex, err := findLastOldIndex(log, min(loop.GetStatus().Applied, n.set.GetArchivableIndex(id, isDiskLow)), cutoff)
	if err != nil {
		return err
	}
	released := make(chan uint64, 1)
	loop.ReleaseLog(throughIndex, func(index uint64) { released <- index })
	select {
	case throughIndex = <-released:
	case <-ctx.Done():
		return nil
	}
	baseIndex, err := n.retirements.writeToArchiveDirectory(log, throughIndex, func() (uint64, error) { return n.store.MeasureArchive(log, throughIndex) })
	if err != nil {
		return err
	}
	n.baseIndexes[id].Store(baseIndex)
	return nil
}

// findLastOldIndex returns the highest index up to maxIndex whose entry was stamped before cutoff, in
// Unix milliseconds, or the log's base. An entry without a stamp is as old as its predecessor. Stamps
// that are out of order only shift the result by their difference.
func findLastOldIndex(log disk.Log, maxIndex uint64, cutoff int64) (uint64, error) {
	stored, err := log.Load()
	if err != nil {
		return 0, err
	}
	low, high := stored.BaseIndex, min(maxIndex, stored.LastIndex)
	for low < high {
		middle := low + (high-low+1)/2
		stamp, err := readLatestStamp(log, low, middle)
		if err != nil {
			return 0, err
		}
		if stamp < cutoff {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low, nil
}

// readLatestStamp returns the stamp of the last entry in (afterIndex, lastIndex] that has one, or 0.
func readLatestStamp(log disk.Log, afterIndex, lastIndex uint64) (int64, error) {
	for index := lastIndex; index > afterIndex; index-- {
		entries, err := log.Entries(index, index+1, replica.MaxEntryBytes)
		if err != nil {
			return 0, err
		}
		if stamp, hasStamp := wire.ReadStamp(replica.GetPayload(entries[0])); hasStamp {
			return stamp, nil
		}
	}
	return 0, nil
}
