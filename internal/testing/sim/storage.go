package sim

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/shard"
)

var errDiskFull = errors.New("simulated disk is full")

// diskImage holds each shard's disk, or nil.
type diskImage []*memorydisk.Disk

func (image diskImage) clone() diskImage {
	cloned := make(diskImage, len(image))
	for id, original := range image {
		if original != nil {
			cloned[id] = original.Clone()
		}
	}
	return cloned
}

// storage is a node's disk and anchor. It implements shard.Storage.
type storage struct {
	// tryEntriesErr, if set, is the result of each Log.TryEntries.
	tryEntriesErr error
	// archiveErr, if set, is the result of each ArchiveShard and ReadArchives.
	archiveErr error
	// lacksSpaceForCopies makes new installations return disk.ErrNoSpace.
	lacksSpaceForCopies bool

	node     *node
	disks    diskImage
	spools   []memorydisk.Spool
	segments segmentStore
	// certificateFiles is nil until openCertificates.
	certificateFiles vfs.FS
	// trust is what the anchor would prove at a start now.
	trust, trustAtStart disk.Trust
	// syncDelay is added to each sync.
	syncDelay               time.Duration
	stalledUntil            time.Duration
	isSyncScheduled, isFull bool
	// repairCount counts the calls of RepairShard, each of which cancels an archive in progress.
	repairCount int
}

func newStorage(n *node) *storage {
	return &storage{node: n, disks: make(diskImage, n.world.shardCount), spools: make([]memorydisk.Spool, n.world.shardCount), segments: segmentStore{node: n}, trust: disk.TrustNone}
}

func (s *storage) bootstrap() {
	for id := range s.disks {
		s.disks[id] = memorydisk.New()
		s.disks[id].Log().Append(shard.Bootstrap(s.node.id.Operator()), mustSucceed)
		s.disks[id].Sync()
	}
	s.trust = disk.TrustProven
}

func (s *storage) forEachDisk(visit func(*memorydisk.Disk)) {
	for _, stored := range s.disks {
		if stored != nil {
			visit(stored)
		}
	}
}

func (s *storage) crash() {
	s.forEachDisk(func(stored *memorydisk.Disk) { stored.Crash(s.node.world.random) })
	s.isSyncScheduled, s.isFull, s.stalledUntil = false, false, 0
}

// wipe also stands for a rollback that the anchor detects, because the store quarantines such data.
func (s *storage) wipe() {
	clear(s.disks)
	clear(s.spools)
	s.certificateFiles = nil
	s.segments.DeleteAll()
	s.trust = disk.TrustNone
}

// restore rolls back the whole machine, the anchor included.
func (s *storage) restore(backup diskImage) {
	s.disks, s.trust = backup.clone(), disk.TrustUnproven
	s.node.world.monitor.noteRollback(s.node.id.Operator())
}

// scheduleSync starts a group commit of all shards.
func (s *storage) scheduleSync() {
	if s.isSyncScheduled {
		return
	}
	w := s.node.world
	s.isSyncScheduled = true
	s.node.process.schedule(max(0, s.stalledUntil-w.now)+s.syncDelay+w.drawDuration(w.syncLatency), func() {
		s.isSyncScheduled = false
		s.forEachDisk((*memorydisk.Disk).Sync)
		w.monitor.noteSync(s.node)
	})
}

type syncingLog struct {
	disk.Log
	storage *storage
	shard   cluster.Shard
}

func (l syncingLog) TryEntries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	if l.storage.tryEntriesErr != nil {
		return nil, l.storage.tryEntriesErr
	}
	return l.Log.TryEntries(low, high, maxBytes)
}

func (l syncingLog) Append(write disk.LogWrite, done func(error)) {
	l.storage.node.world.monitor.noteAppend(l.storage.node, l.shard, write.Entries)
	l.Log.Append(write, done)
	l.storage.scheduleSync()
}

func (s *storage) Trust() disk.Trust { return s.trustAtStart }

func (s *storage) OpenShard(id cluster.Shard) (disk.Log, disk.State, error) {
	if s.disks[id] == nil {
		s.disks[id] = memorydisk.New()
	}
	return syncingLog{s.disks[id].DamageableLog(), s, id}, s.disks[id].State(), nil
}

func (s *storage) ListShards() (ids []cluster.Shard) {
	for id, stored := range s.disks {
		if stored != nil {
			ids = append(ids, cluster.Shard(id))
		}
	}
	return ids
}

func (s *storage) OpenSpool(id cluster.Shard) disk.Spool { return s.spools[id].Reopen() }

func (s *storage) OpenRetainedSpool(id cluster.Shard) disk.RetainedSpool {
	return s.spools[id].OpenRetained()
}

func (s *storage) ListSpools() (ids []cluster.Shard) {
	for id, spool := range s.spools {
		if len(spool.Records) > 0 {
			ids = append(ids, cluster.Shard(id))
		}
	}
	return ids
}

type oversizedInstallation struct{ disk.Installation }

func (oversizedInstallation) Set(_, _ []byte) error { return disk.ErrNoSpace }

func (s *storage) InstallShard(id cluster.Shard) (disk.Installation, error) {
	s.node.world.coverage["checkpoint fetch"]++
	if s.lacksSpaceForCopies {
		return oversizedInstallation{memorydisk.NewInstallation(nil)}, nil
	}
	return memorydisk.NewInstallation(func(installed *memorydisk.Disk) {
		s.node.world.coverage["checkpoint installed"]++
		syncedVotes := s.node.world.monitor.syncedVotes
		s.disks[id], syncedVotes[installed] = installed, syncedVotes[s.disks[id]]
	}), nil
}

func (s *storage) QuarantineShard(id cluster.Shard) error {
	s.node.world.coverage["replica quarantined"]++
	s.disks[id] = nil
	return nil
}

func (s *storage) ArchiveShard(id cluster.Shard, done func(error)) {
	if s.archiveErr == nil {
		appliedIndex, _ := inspect.ReadAppliedIndex(s.disks[id].State()) // zero if it is damaged
		s.disks[id].ArchiveLog(appliedIndex)
	}
	done(s.archiveErr)
}

func (s *storage) RetireShard(id cluster.Shard, done func(error)) {
	s.node.world.coverage["replica moved"]++
	s.disks[id] = nil
	done(nil)
}

func (s *storage) RepairShard(id cluster.Shard, done func(error)) { done(s.repairLog(id)) }

func (s *storage) repairLog(id cluster.Shard) error {
	stored := s.disks[id]
	s.repairCount++
	if stored.Sync(); s.isFull {
		return errDiskFull
	}
	if appliedIndex, _ := inspect.ReadAppliedIndex(stored.State()); !stored.RepairLog(appliedIndex) {
		return s.QuarantineShard(id)
	}
	return nil
}

func (s *storage) StageState(id cluster.Shard) (disk.StagedState, error) {
	s.node.world.coverage["state staged"]++
	return s.disks[id].StageState(), nil
}

func (s *storage) ReadArchives(id cluster.Shard, firstIndex uint64, use func(iter.Seq2[disk.Entry, error])) {
	use(func(yield func(disk.Entry, error) bool) {
		if s.archiveErr != nil || s.disks[id] == nil {
			yield(disk.Entry{}, cmp.Or(s.archiveErr, disk.ErrClosed))
			return
		}
		slices.Values(s.disks[id].ListArchivedEntries())(func(entry disk.Entry) bool { return entry.Index < firstIndex || yield(entry, nil) })
	})
}
