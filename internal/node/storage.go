package node

import (
	"iter"
	"math"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// coreStorage is the store as the deterministic core sees it.
type coreStorage struct {
	*storage.Store
	retirements *retirements
}

func (s coreStorage) InstallShard(shard cluster.Shard) (disk.Installation, error) {
	return s.Store.InstallShard(shard)
}

// RetireShard has a goroutine of its own, because archive_dir may be slow or hang.
func (s coreStorage) RetireShard(shard cluster.Shard, done func(error)) {
	go func() { done(s.retirements.retireShard(shard)) }()
}

// ArchiveShard has a goroutine of its own for the same reason.
func (s coreStorage) ArchiveShard(shard cluster.Shard, done func(error)) {
	go func() {
		log, err := s.GetLog(shard)
		if err == nil {
			err = s.retirements.archiveWholeLog(shard, log, func() (uint64, error) { return s.MeasureArchive(log, math.MaxUint64) })
		}
		done(err)
	}()
}

// RepairShard has a goroutine of its own for the same reason. The replica's vote matters more than its archive,
// and the quarantine copy has the entries too, so a failed archive is not tried again.
func (s coreStorage) RepairShard(shard cluster.Shard, done func(error)) {
	go func() {
		if err := s.RebuildLogIndex(shard); err != nil {
			done(err)
			return
		}
		if err := s.retirements.archiveRanges(shard, s.ListDroppedRanges); err != nil {
			s.retirements.logger.Error("could not archive the intact entries of a damaged log", "shard", shard, "error", err)
		}
		done(s.Store.RepairShard(shard))
	}()
}

// ReadArchives has a goroutine of its own for the same reason.
func (s coreStorage) ReadArchives(shard cluster.Shard, firstIndex uint64, use func(iter.Seq2[disk.Entry, error])) {
	go func() { use(s.ReadArchivesFrom(shard, firstIndex)) }()
}

// ListArchiveDirectories returns the directories to which the node writes archives.
func ListArchiveDirectories(settings *config.Node) []string {
	if settings.ArchiveDir == "" {
		return []string{settings.GetLocalArchiveDir()}
	}
	return []string{settings.GetLocalArchiveDir(), settings.ArchiveDir}
}
