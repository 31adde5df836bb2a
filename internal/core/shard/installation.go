package shard

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// A checkpointInstallation replaces a stopped replica's disk with a verified checkpoint, in background tasks.
type checkpointInstallation struct {
	shard       *Shard
	fetcher     *checkpoint.Fetcher
	predecessor replica.Predecessor
	// needsQuarantine says that the old disk may hold something that exists nowhere else.
	needsQuarantine bool
	// isRetained says that another operator may need the checkpoint.
	isRetained bool
}

// installCheckpoint takes a checkpoint that extends the state of the replica, if there is one.
func (s *Shard) installCheckpoint(fetcher *checkpoint.Fetcher) error {
	m := s.member
	// A new replica that tried to replay an archived log has nothing to keep or to report.
	hasEntries := m != nil && m.status.LastIndex > 0
	i := &checkpointInstallation{shard: s, fetcher: fetcher, needsQuarantine: hasEntries, isRetained: s.findLaggingIndex() < fetcher.GetBaseIndex()}
	if m != nil {
		m.releaser.SaveCertificate()
		i.predecessor, s.hasCaughtUp = m.replica.ExportPredecessor(), s.hasCaughtUp || m.status.IsCaughtUp
	}
	if hasEntries {
		s.set.Alarms.Raise(alarm.ReplicaRebuilt, s.id, fmt.Sprintf(
			"the log ends at index %d, before the leader's begins; replaced by the checkpoint at index %d", m.status.LastIndex, fetcher.GetIndex()))
	}
	install := i.install
	if hasEntries && m.status.IsNewCopy && m.status.Applied == m.status.LastIndex {
		if err := m.ledger.Flush(); err != nil { // Only what the stored state has applied can be archived.
			fetcher.Abort()
			return err
		}
		install = i.archiveAndInstall
	}
	s.replaceDisk(install, func() {
		s.isStored = true
		s.set.config.Logger.Info("installed a checkpoint", "shard", s.id, "index", fetcher.GetIndex())
	})
	return nil
}

// archiveAndInstall keeps no copy of a replica whose entries are all applied and archived, because the checkpoint extends its state.
func (i *checkpointInstallation) archiveAndInstall(done func(error)) {
	s := i.shard
	s.set.config.Storage.ArchiveShard(s.id, func(err error) {
		if i.needsQuarantine = err != nil; i.needsQuarantine {
			s.set.config.Logger.Warn("could not archive the log that a checkpoint replaces", "shard", s.id, "error", err)
		}
		s.set.throttle.addTask(func() { i.install(done) })
	})
}

func (i *checkpointInstallation) install(done func(error)) {
	s := i.shard
	hasMore, err := i.fetcher.PrepareLog()
	if err == nil && hasMore {
		s.set.throttle.addTask(func() { i.install(done) })
		return
	}
	if err == nil && i.needsQuarantine {
		err = s.set.config.Storage.QuarantineShard(s.id)
	}
	if err == nil && i.isRetained {
		i.fetcher.RetainSpool()
	}
	if err == nil {
		err = i.fetcher.Install(i.predecessor)
	}
	done(err)
}
