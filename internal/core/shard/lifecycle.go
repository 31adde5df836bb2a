package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

const (
	// maxFetches bounds the checkpoints that a node fetches at once.
	maxFetches = 8
	// rejoinDelay keeps a node from joining a shard again right after it has handed over the replica, while the
	// peers' statuses still name it as the voter.
	rejoinDelay = 2 * time.Second
	// Before a new replica replays the log, it waits for a possible signer of a checkpoint: for connectTimeout after
	// the node's start, and for reconnectTimeout if the connection ends during that wait.
	connectTimeout   = time.Second
	reconnectTimeout = 5 * time.Second
	// signerTimeout bounds that whole wait. It counts from the join or from the end of the node's downloads,
	// which delay the statuses on a slow link.
	signerTimeout = 5 * time.Second
	// refetchDelay keeps a replica on another fork, or without free space, from streaming the shard's state without pause.
	refetchDelay = time.Minute
	// fetchWarningInterval is the least time between two log lines about a shard's failed fetches.
	fetchWarningInterval = 10 * time.Second
	// handoverTimeout is how long a removed replica is kept for a successor that does not take over.
	handoverTimeout = time.Minute
)

// lifecycle is the state of a node's part in a shard, apart from the running replica.
type lifecycle struct {
	// isAssigned says that the node should hold a replica, and isStored that it has a disk for one.
	isAssigned, isStored bool
	fetcher              *checkpoint.Fetcher
	// extension compares the fetcher's checkpoint with the replica's state at extensionIndex. It is
	// nil if there is no replica.
	extension                                      *extensionCheck
	extensionIndex                                 uint64
	refetchAt, nextFetchWarning, awaitsLeaderUntil time.Duration
	// hasSpool says that a restart has interrupted a download. Its sources do not wait, so maxFetches does not delay it.
	hasSpool bool
	// checkpointSize is that of the latest download, or zero.
	checkpointSize uint64
	// joinedAt is the time at which join set isAssigned.
	joinedAt time.Duration
	// reconnectDeadlines holds the end of each operator's reconnectTimeout.
	reconnectDeadlines [cluster.OperatorCount]time.Duration
	// omitsLog says that the next fetch asks for the state alone. Heads cover neither terms nor Raft's own
	// entries, so a dishonest leader can make logs differ whose states are equal.
	omitsLog bool
	// hasCaughtUp says that a checkpoint has replaced a replica that had caught up since the node's start.
	hasCaughtUp bool
	// isBusy says that a background task is replacing or deleting the disk, and isRetiring that it is deleting it.
	isBusy, isRetiring bool
	// diskTask is that task while the background queue is full, or a task reads a snapshot.
	diskTask func()
	rejoinAt time.Duration
	err      error
	// stoppedCheckpoints holds the snapshots of a stopped replica, or is nil.
	stoppedCheckpoints *checkpoint.Source
	logUploads         [cluster.OperatorCount]logUpload
	renewal
	// isAbandoned says that a defect has stopped the replica.
	isAbandoned atomic.Bool
}

func (s *Shard) getCheckpointEnvironment() checkpoint.Environment {
	return checkpoint.Environment{
		GetCredentials: s.set.GetCredentials, ClusterID: s.set.clusterID, Shard: s.id, ChunkSize: s.set.config.Tuning.ChunkSize, History: s.set.config.Tuning.History,
		Network: s.set.network, Logger: s.set.config.Logger, Counters: &s.set.Checkpoints, StartTask: s.set.throttle.addTask, Post: s.post,
		Self: s.set.config.Self.Operator(), Certificates: s.set.config.Certificates, CertificateInterval: s.set.config.Tuning.CertificateInterval,
	}
}

// join makes the node obtain a replica, unless it has one.
func (s *Shard) join() {
	if now := s.set.config.Clock.GetMonotonicTime(); !s.isAssigned && !s.isBusy && now >= s.rejoinAt {
		s.isAssigned, s.joinedAt = true, now
	}
}

// handleLifecycleMessage reports whether the message was one for the lifecycle.
func (s *Shard) handleLifecycleMessage(now time.Duration, link peers.Link, message peerproto.Message) bool {
	switch message := message.(type) {
	case *peerproto.MoveRequest:
		if link.Peer.Operator() == s.set.config.Self.Operator() && !s.set.isDraining.Load() {
			s.join()
		}
	case *peerproto.CheckpointOffer:
		if s.fetcher != nil {
			s.fetcher.HandleOffer(now, link.Peer, message)
		}
	case *peerproto.CheckpointCertificate:
		if s.fetcher != nil {
			s.fetcher.HandleCertificate(link.Peer, message)
		}
	case *peerproto.LogReply:
		if s.rebuild != nil && s.rebuild.download != nil {
			s.rebuild.download.handleReply(link.Peer, message)
		}
	case *peerproto.ChunkRequest:
		if s.member != nil {
			return false
		}
		s.set.network.Send(link.Peer, s.id, &peerproto.Chunk{Index: message.Index, IsMissing: true})
	case *peerproto.Chunk:
		if s.fetcher != nil {
			s.fetcher.HandleChunk(now, link.Peer, message)
		}
	default:
		return false
	}
	return true
}

// newFetcher returns a fetcher of a checkpoint with an index above after. A new replica needs the signatures of
// three other operators, because a move discards its sibling's log. If only two others held those entries and
// lost their disks, the remaining two could obtain neither the entries nor a checkpoint. The sibling counts only if a
// replay has failed and no third is up. The replica then retains the checkpoint for the absent two.
func (s *Shard) newFetcher(now time.Duration, after uint64, choice [8]byte, installation disk.Installation) *checkpoint.Fetcher {
	reported, operator := s.set.Peers.GetView().GetShard(s.id), s.set.config.Self.Operator()
	fetcher := checkpoint.NewFetcher(now, s.getCheckpointEnvironment(), max(after, reported.Applied), binary.LittleEndian.Uint64(choice[:]), installation)
	isReplayImpossible := s.member != nil && s.member.status.NeedsRebuild && reported.CaughtUp.Without(operator).Len() < cluster.Threshold
	if (s.member == nil || s.member.status.LastIndex == 0) && !isReplayImpossible {
		// The sibling may have caused the previous failure too.
		fetcher.UncountedOperator, fetcher.UsesSibling = operator, reported.CaughtUp.Contains(operator) && !s.omitsLog
	}
	return fetcher
}

// advanceLifecycle opens, rebuilds or removes the node's replica.
func (s *Shard) advanceLifecycle(now time.Duration) (err error) {
	s.expireLogUploads(now)
	switch m := s.member; {
	case s.isAbandoned.Load():
		return s.stoppedCheckpoints.Tick(now)
	case s.diskTask != nil:
		s.startDiskTask()
	case s.err != nil || s.isBusy || !s.isAssigned:
	case s.isRenewing:
		s.advanceRenewal(now)
	case s.fetcher != nil && s.rebuild == nil:
		return s.advanceFetch(now)
	case s.needsRepair():
		return s.advanceRepair(now)
	case m == nil && (s.isStored || s.canReplay(now)):
		s.isStored = true
		err = s.openReplica(now)
	case m != nil && m.status.IsHalted: // The data is the evidence of a fork, and a recovery needs it.
	case m == nil || m.status.NeedsRebuild:
		return s.startFetch(now)
	case m.status.IsRemoved && m.checkpoints.ReleaseUnused(now) && m.isHandoverFinished():
		if err := m.ledger.Flush(); err != nil {
			return err
		}
		s.retireReplica()
	case m.checkpoints.IsRetainedObsolete():
		return s.startRenewal(now)
	}
	return cmp.Or(err, s.err)
}

// listOtherOperators leaves out a vacant slot.
func (s *Shard) listOtherOperators() cluster.OperatorSet {
	vacant := s.set.GetCredentials().Manifests.GetNewest().SelectSlots(cluster.SlotVacant)
	return (cluster.AllOperators &^ vacant).Without(s.set.config.Self.Operator())
}

// findLaggingIndex returns the lowest index that another operator has applied. It is zero unless each has a caught-up replica now.
func (s *Shard) findLaggingIndex() uint64 {
	reported, index := s.set.Peers.GetView().GetShard(s.id), uint64(math.MaxUint64)
	for operator := range s.listOtherOperators().All() {
		index = min(index, reported.GetAppliedIndex(operator))
	}
	return index
}

func (s *Shard) retireReplica() {
	s.isRetiring = true
	s.replaceDisk(func(done func(error)) {
		s.set.config.Storage.OpenRetainedSpool(s.id).Remove()
		if store := s.set.config.Certificates; store != nil {
			_ = store.Remove(s.id) // A file that stays only takes space.
		}
		s.set.config.Storage.RetireShard(s.id, done)
	}, func() {
		s.isRetiring, s.repairState = false, repairState{}
		s.isAssigned, s.isStored, s.rejoinAt = false, false, s.set.config.Clock.GetMonotonicTime()+rejoinDelay
		s.set.config.Logger.Info("handed over the replica", "shard", s.id)
	})
}

// isHandoverFinished reports whether a removed replica's successor has no more use for its heads, because
// it has taken over or has been lost.
func (m *member) isHandoverFinished() bool {
	m.handoverDeadline = cmp.Or(m.handoverDeadline, m.now+handoverTimeout)
	if !m.releaser.IsHandingOver() || m.now >= m.handoverDeadline {
		return true
	}
	self, view := m.set.config.Self, m.set.Peers.GetView()
	successor := view.GetPeer(view.GetShard(m.shard.id).Voters[self.Operator()-1])
	if successor == nil || successor.ID == self || !successor.IsResponsive {
		return false
	}
	reported := view.FindShardStatus(successor.ID, m.shard.id)
	return reported == nil || reported.IsCaughtUp
}

// getTrust returns what is known about the replica's disk. Once a replica has caught up, no rollback
// before the node's start matters to it or to the checkpoint that replaces it.
func (s *Shard) getTrust() disk.Trust {
	if s.hasCaughtUp {
		return disk.TrustProven
	}
	return s.set.config.Storage.Trust()
}

// canReplay reports whether a new replica should start from an empty log: because the shard's log is
// short, or because too few other operators hold the shard to sign a checkpoint.
func (s *Shard) canReplay(now time.Duration) bool {
	reported := s.set.Peers.GetView().GetShard(s.id)
	signers := (reported.CaughtUp | s.trackLateOperators(now)).Without(s.set.config.Self.Operator())
	return reported.HasVoters && (reported.Applied < s.set.config.Tuning.CheckpointThreshold || signers.Len() < cluster.Threshold)
}

// trackLateOperators returns the unresponsive operators whose status may only be late, as it is on a congested link.
func (s *Shard) trackLateOperators(now time.Duration) (late cluster.OperatorSet) {
	if now >= max(s.joinedAt, time.Duration(s.set.lastDownloadAt.Load()))+signerTimeout {
		return 0
	}
	view := s.set.Peers.GetView()
	for _, peer := range view.Peers {
		s.reconnectDeadlines[peer.ID.Operator()-1] = now + reconnectTimeout
	}
	for operator := range (cluster.AllOperators &^ view.GetResponsiveOperators()).All() {
		if now < max(s.reconnectDeadlines[operator-1], connectTimeout) {
			late = late.With(operator)
		}
	}
	return late
}

func (s *Shard) startFetch(now time.Duration) error {
	reported, m := s.set.Peers.GetView().GetShard(s.id), s.member
	// A restarted replica first replays its log, because the checkpoint must extend all that it had applied
	// before the restart.
	//guard:reject I8 sim.TestRestartedReplicaReplaysItsLogBeforeAFetch only=initialCommit
	if !reported.HasVoters || now < s.refetchAt || m != nil && m.status.Applied < m.initialCommit {
		return nil
	}
	if m == nil && reported.CaughtUp.Without(s.set.config.Self.Operator()).Len() < cluster.Threshold {
		return nil // A fetch would only postpone the replay if the late operators are down.
	}
	if s.set.fetchCount.Add(1) > maxFetches && !s.hasSpool {
		s.set.fetchCount.Add(-1)
		return nil
	}
	var choice [8]byte
	if _, err := io.ReadFull(s.set.config.Random, choice[:]); err != nil {
		return err
	}
	installation, err := s.set.config.Storage.InstallShard(s.id)
	if err != nil {
		return err
	}
	var after uint64
	if m != nil {
		if s.extension, err = m.newExtensionCheck(); err != nil {
			installation.Abort()
			return err
		}
		s.extensionIndex, installation = m.ledger.GetHead().Index, checkedInstallation{installation, s.extension}
		if after = m.status.LastIndex; m.status.LastTerm < m.status.Term {
			after = m.status.Commit // The later entries may have been replaced by fewer.
		}
	}
	s.fetcher = s.newFetcher(now, after, choice, installation)
	s.fetcher.OmitsLog, s.fetcher.RetainedAfter, s.hasSpool = s.omitsLog, after, false
	s.fetcher.Resume(now, s.set.config.Storage.OpenSpool(s.id), after)
	return nil
}

// isSupersededBy reports whether a verified checkpoint covers every entry of the log that can be committed. None of an earlier
// term can follow the checkpoint's.
func (m *member) isSupersededBy(fetcher *checkpoint.Fetcher) bool {
	return fetcher.GetIndex() > m.status.LastIndex || fetcher.GetIndex() > m.status.Commit && fetcher.GetTerm() > m.status.LastTerm
}

// leaderChangeTimeout is how long a verified checkpoint is kept after its replica last needed one.
const leaderChangeTimeout = 500 * time.Millisecond

func (s *Shard) advanceFetch(now time.Duration) error {
	fetcher, extension, m := s.fetcher, s.extension, s.member
	state, err := fetcher.Tick(now, s.set.Peers.GetView().ListReplicaNodes(s.id))
	if fetcher.HasStartedDownload() {
		s.set.lastDownloadAt.Store(int64(now))
	}
	// A change of leader clears NeedsRebuild until the new leader has shown where its log begins. Leaders that cannot commit without this
	// replica change several times a second, so every fetch could end in such a gap.
	if m != nil && m.status.NeedsRebuild {
		s.awaitsLeaderUntil = now + leaderChangeTimeout
	} else if state == checkpoint.Verified && m != nil && now < s.awaitsLeaderUntil && m.isSupersededBy(fetcher) {
		return err
	}
	if state == checkpoint.Verified && m != nil && m.status.NeedsRebuild && !extension.isComplete {
		s.advanceExtensionCheck(now)
		return err
	}
	if state == checkpoint.Fetching || state == checkpoint.Verified && m != nil && !m.checkpoints.ReleaseUnused(now) {
		return err
	}
	s.fetcher, s.extension, s.omitsLog = nil, nil, fetcher.ShouldRetryWithoutLog()
	s.set.fetchCount.Add(-1)
	if state == checkpoint.Failed && now >= s.nextFetchWarning {
		s.nextFetchWarning = now + fetchWarningInterval
		s.set.config.Logger.Warn("could not fetch a checkpoint", "shard", s.id, "reason", fetcher.GetFailure())
	}
	if errors.Is(fetcher.GetFailure(), disk.ErrNoSpace) {
		s.refetchAt = now + refetchDelay
	}
	// A replica never rewinds (I8), so one that has caught up by itself meanwhile keeps its disk.
	//guard:reject I1 sim.TestForgedCheckpointIsNotInstalled only=Failed
	//guard:reject I8 sim.TestReplicaThatOvertakesItsCheckpointDoesNotInstallIt only=NeedsRebuild group=overtake
	if state == checkpoint.Failed || m != nil &&
		(!m.status.NeedsRebuild || m.status.IsHalted || !m.isSupersededBy(fetcher)) {
		fetcher.Abort()
		return err
	}
	// One that has applied more entries must compare a checkpoint with those too, so it fetches again.
	//guard:reject I8 sim.TestReplicaThatAppliesEntriesDuringAFetchFetchesAgain
	//guard:reject I8 sim.TestReplicaThatOvertakesItsCheckpointDoesNotInstallIt group=overtake
	if m != nil && m.ledger.GetHead().Index != s.extensionIndex {
		fetcher.Abort()
		return err
	}
	if m != nil && extension.err != nil {
		fetcher.Abort()
		return extension.err
	}
	//guard:reject I8 sim.TestCheckpointOfAnotherForkIsNotInstalled
	if m != nil && !extension.IsExtension() {
		fetcher.Abort()
		s.refetchAt = now + refetchDelay
		s.set.Alarms.Raise(alarm.HeadConflict, s.id, fmt.Sprintf(
			"the checkpoint that three operators signed at index %d does not extend this replica's log at index %d; it was not installed",
			fetcher.GetIndex(), s.extensionIndex))
		return nil
	}
	return s.installCheckpoint(fetcher)
}

func (s *Shard) stopMember() {
	s.member.isStopped, s.member.status.IsCaughtUp = true, false
	s.member.stopCoordinator()
	s.member.collector.Stop()
	s.member.ledger.Close()
	s.preparer.Store(nil)
	s.member = nil
	s.history.Store(nil)
}

// abandonMember stops the replica until the node's next start. Stopping the node would stop every shard, at all operators.
func (s *Shard) abandonMember(defect error) {
	s.set.Alarms.Raise(alarm.ReplicaFailed, s.id, defect.Error())
	s.stoppedCheckpoints = s.member.checkpoints
	s.isAbandoned.Store(true)
	s.stopMember()
}

// replaceDisk stops the replica, starts change in the background, and calls finish on the event loop once that is done.
func (s *Shard) replaceDisk(change func(done func(error)), finish func()) {
	if s.isBusy, s.standby = true, nil; s.member != nil {
		s.stoppedCheckpoints = s.member.checkpoints
		s.stopMember()
	}
	s.diskTask = func() {
		change(func(err error) {
			s.post(func() {
				if s.isBusy, s.err = false, err; err == nil {
					finish()
				}
			})
		})
	}
	s.startDiskTask()
}

func (s *Shard) startDiskTask() {
	if (s.stoppedCheckpoints == nil || s.stoppedCheckpoints.WithdrawAll()) && s.set.background.Push(s.diskTask) {
		s.diskTask, s.stoppedCheckpoints = nil, nil
	}
}
