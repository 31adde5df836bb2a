package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/ledger"
	"github.com/cuvane/cuvane/internal/storage"
)

// archiveRunsPerRetention is the number of archive files that a busy shard adds in one log_retention.
const archiveRunsPerRetention = 8

// archiver moves log entries to archive_dir once they are older than log_retention. The limit is an
// age and not a length, because shards share their segment files: a segment is freed only when every
// shard has archived its part of it, however few entries an idle shard has.
type archiver struct {
	node *Node
	// samples holds each shard's applied index at the latest runs, oldest first.
	samples [][]uint64
}

func (a *archiver) archiveOldEntries(ctx context.Context) error {
	shards := a.node.set.GetShards()
	applied := make([]uint64, len(shards))
	for id, loop := range shards {
		applied[id] = loop.GetStatus().Applied
	}
	if a.samples = append(a.samples, applied); len(a.samples) <= archiveRunsPerRetention {
		return nil
	}
	oldIndexes := a.samples[0]
	a.samples = a.samples[1:]
	for _, id := range a.node.store.ListShards() {
		if status := shards[id].GetStatus(); ctx.Err() == nil && status.IsTrusted() {
			if err := a.archiveShard(ctx, id, min(oldIndexes[id], a.node.set.GetArchivableIndex(id))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *archiver) archiveShard(ctx context.Context, id cluster.Shard, throughIndex uint64) error {
	released := make(chan uint64, 1)
	a.node.set.GetShards()[id].ReleaseLog(throughIndex, func(index uint64) { released <- index })
	select {
	case throughIndex = <-released:
	case <-ctx.Done():
		return nil
	}
	directory := a.node.settings.ArchiveDir
	baseIndex, err := a.node.store.ArchiveLog(id, throughIndex, directory, ledger.ReadAppliedIndex)
	if errors.Is(err, storage.ErrClosed) { // The replica has moved or been rebuilt meanwhile.
		return nil
	} else if err != nil {
		return fmt.Errorf("archive_dir = %q: %w", directory, err)
	}
	a.node.baseIndexes[id].Store(baseIndex)
	return nil
}
