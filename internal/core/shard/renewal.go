package shard

import (
	"io"
	"time"

	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// renewal replaces a retained checkpoint whose signatures a key epoch has voided. It uses lifecycle.fetcher, and installs nothing.
type renewal struct {
	isRenewing bool
	// isRetaining says that a background task is moving the download to the retained spool.
	isRetaining bool
	renewAt     time.Duration
}

// discardedInstallation lets a fetcher verify a checkpoint that only its spool keeps.
type discardedInstallation struct{ disk.Installation }

func (discardedInstallation) Set(_, _ []byte) error        { return nil }
func (discardedInstallation) AppendEntry(disk.Entry) error { return nil }
func (discardedInstallation) AddIndexPart([]byte) error    { return nil }
func (discardedInstallation) Abort()                       {}

// canRenew reports whether the replica works in the newest key epoch.
func (s *Shard) canRenew() bool {
	m := s.member
	return m != nil && m.status.IsTrusted() && !m.status.NeedsRebuild && !s.needsRepair() &&
		m.status.KeyEpoch == s.set.GetCredentials().Manifests.GetNewest().Epoch
}

func (s *Shard) startRenewal(now time.Duration) error {
	signers := s.set.Peers.GetView().GetShard(s.id).CaughtUp.Without(s.set.config.Self.Operator())
	if now < s.renewAt || !s.canRenew() || signers.Len() < cluster.Threshold {
		return nil
	}
	var choice [8]byte
	if _, err := io.ReadFull(s.set.config.Random, choice[:]); err != nil {
		return err
	}
	if s.set.fetchCount.Add(1) > maxFetches {
		s.set.fetchCount.Add(-1)
		return nil
	}
	s.fetcher, s.isRenewing = s.newFetcher(now, 0, choice, discardedInstallation{}), true
	s.fetcher.OmitsLog = true
	s.fetcher.Resume(now, s.set.config.Storage.OpenSpool(s.id), s.member.status.BaseIndex)
	return nil
}

func (s *Shard) advanceRenewal(now time.Duration) {
	if s.isRetaining {
		return
	}
	fetcher, m := s.fetcher, s.member
	if !s.canRenew() {
		fetcher.Cancel()
	}
	// Only an installation returns an error.
	switch state, _ := fetcher.Tick(now, s.set.Peers.GetView().ListReplicaNodes(s.id)); {
	case state == checkpoint.Failed:
		s.set.config.Logger.Warn("could not renew the checkpoint for an absent operator", "shard", s.id, "reason", fetcher.GetFailure())
		fetcher.Abort()
		if s.finishRenewal(); fetcher.HasStartedDownload() {
			s.renewAt = now + refetchDelay
		} else {
			s.renewAt = now + fetchWarningInterval
		}
	case state == checkpoint.Verified && m.status.Applied >= fetcher.GetIndex():
		s.isRetaining = true
		retained := s.set.config.Storage.OpenRetainedSpool(s.id)
		s.set.throttle.addTask(func() {
			retained.Remove() // If the spool has lacked space, the obsolete checkpoint would cause another download.
			fetcher.RetainSpool()
			s.post(func() {
				if s.member == m {
					m.checkpoints.LoadRetained(retained, m.log)
				}
				s.finishRenewal()
			})
		})
	}
}

func (s *Shard) finishRenewal() {
	s.fetcher, s.renewal = nil, renewal{}
	s.set.fetchCount.Add(-1)
}
