package shard

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// maxStaleness is how long a replica counts as ready after it was last known to be current. It
// outlasts an election at a 70 ms round trip.
const maxStaleness = time.Second

// reportTimeout is the time after a start within which the voters that respond have reported their logs.
const reportTimeout = 10 * time.Second

// freshness tracks when a replica last held all that its leader had applied. Only Set.Tick updates it.
type freshness struct {
	// target is the index that the replica had to apply at targetAt to be current.
	target   uint64
	targetAt time.Duration
	// allowance is added to maxStaleness.
	allowance time.Duration
	// expiresAt is the monotonic time from which the replica counts as stale.
	expiresAt atomic.Int64
}

// update takes the replica's applied index, and the index that it needs to be current now. Under load, applied
// may always trail required. So update remembers one required index as target: once applied reaches it, the
// replica holds all that was required at targetAt.
func (f *freshness) update(now time.Duration, applied, required uint64) {
	if applied >= required {
		f.targetAt = now
	} else if applied < f.target {
		return
	}
	if f.targetAt != 0 {
		f.expiresAt.Store(int64(f.targetAt + maxStaleness + f.allowance))
	}
	f.target, f.targetAt = required, now
}

func (f *freshness) isStale(now time.Duration) bool { return now >= time.Duration(f.expiresAt.Load()) }

// tickShards also updates what the peers' statuses say about each shard. It reports whether it has updated any.
func (s *Set) tickShards(now time.Duration) (hasUpdated bool) {
	view := s.Peers.GetView()
	// A replica is known to be current once in two commits, and a commit can take three times the mean latency.
	allowance := max(0, 6*view.ComputeQuorumLatency()-maxStaleness)
	for _, shard := range s.shards {
		if isSleeping := shard.tick(view, s.tickCount); isSleeping && s.tickCount%statusTicks != 0 {
			continue
		}
		status := shard.GetStatus()
		shard.freshness.allowance, hasUpdated = allowance, true
		shard.service.update(now, view, s.config.Self, shard.id, &status)
		// Only the replica's own leader is believed, or else any peer could make all nodes unready.
		if reported := view.FindShardStatus(status.Leader, shard.id); reported != nil {
			// The replica's own entries count too, so that a shard that cannot commit turns stale.
			shard.freshness.update(now, status.Applied, max(reported.Applied, status.LastIndex))
		}
	}
	return hasUpdated
}

func (s *Set) hasCorrectClock() bool {
	clusterTime, hasClockQuorum := s.Peers.GetClusterTime()
	return hasClockQuorum && peers.IsClockNear(clusterTime, s.config.Clock.GetWallTime())
}

// IsReady reports whether the node can sign in every shard for which its operator relies on it. It stays
// true through an election. A replica that the node is still receiving from a sibling does not count.
func (s *Set) IsReady() bool { return s.CheckReady() == nil }

// CheckReady is nil if IsReady is true. Otherwise it gives the first reason why not.
func (s *Set) CheckReady() error {
	if s.GetHealth() == peerproto.HealthStarved {
		return errors.New("the node gets too little CPU, and is far slower than the other operators")
	}
	if err := s.checkShards(s.CheckShardReady); err != nil {
		return err
	}
	s.hasBeenReady.Store(true)
	return nil
}

// CheckShardReady is like CheckReady for one shard.
func (s *Set) CheckShardReady(id cluster.Shard) error {
	return cmp.Or(s.checkVoterCount(id), s.checkReplica(id, conditionArriving), s.shards[id].service.getSignerError(), s.checkShares(id), s.checkHashes(id),
		s.checkPreload(id))
}

// checkPreload accepts a replica that arrives after the node was ready, because the node can sign without its preload.
func (s *Set) checkPreload(id cluster.Shard) error {
	switch status := s.shards[id].GetStatus(); {
	case s.hasBeenReady.Load():
	case status.IsLoadingShares:
		return fmt.Errorf("the node has just started, and is verifying its key shares of shard %d", id)
	case status.IsLoadingWallets:
		return fmt.Errorf("the node has just started, and is loading the wallets of shard %d", id)
	}
	return nil
}

func (s *Set) checkHashes(id cluster.Shard) error {
	if !s.shards[id].GetStatus().IsAwaitingHashes {
		return nil
	}
	return fmt.Errorf("the replica of shard %d cannot read the history segment with which it must compare a lagging operator's log: "+
		"repair history_url at any operator", id)
}

func (s *Set) checkShares(id cluster.Shard) error {
	status, credentials := s.shards[id].GetStatus(), s.GetCredentials()
	if !status.IsTrusted() || !status.IsAwaitingShares {
		return nil
	}
	if first := credentials.FindFirstKeyEpoch(); first > max(credentials.GetJoiningEpoch(), status.Progress.OldestEpoch) {
		return fmt.Errorf("this node lacks the key file of epoch %d, and cannot sign until the resharing has reached all wallets of shard %d: "+
			"put that file beside key_file, with a final number", first-1, id)
	}
	return fmt.Errorf("this operator is new, and cannot sign until the resharing has reached all wallets of shard %d: see `cuvane status`", id)
}

// CheckCaughtUp is nil if the node hears a quorum, has a correct clock, and all its replicas, without exception,
// have caught up. Otherwise it gives the first reason why not.
func (s *Set) CheckCaughtUp() error {
	return s.checkShards(func(id cluster.Shard) error { return s.checkReplica(id, conditionCaughtUp) })
}

// CheckRecovered is nil once no rollback before the node's start can affect a replica. It is CheckCaughtUp, but accepts a replica
// that is arriving from a sibling, unless that has an ID from before the start and has not caught up: it may have been a voter.
func (s *Set) CheckRecovered() error {
	return s.checkShards(func(id cluster.Shard) error {
		if shard := s.shards[id]; shard.wasStoredAtStart && !shard.GetStatus().IsRecoveredLearner {
			return s.checkReplica(id, conditionCaughtUp)
		}
		return s.checkReplica(id, conditionArriving)
	})
}

// replicaHealth is this node's part in one shard.
type replicaHealth struct {
	Status
	isStale bool
	// isOnSibling says that the operator's voter is on another node.
	isOnSibling bool
}

// replicaCondition summarizes a replicaHealth. A lower value is better.
type replicaCondition uint8

const (
	conditionCaughtUp replicaCondition = iota
	// conditionArriving is that of a replica whose operator's voter is still on a sibling.
	conditionArriving
	conditionStale
	conditionUnusable
)

func (h *replicaHealth) getCondition() replicaCondition {
	switch isHeld := h.IsHosted && !h.IsRemoved; {
	case isHeld && h.IsTrusted() && !h.isStale, !isHeld && h.isOnSibling:
		return conditionCaughtUp
	case h.IsHalted:
	case h.isOnSibling:
		return conditionArriving
	case h.isStale:
		return conditionStale
	}
	return conditionUnusable
}

func (s *Set) assessReplica(shard *Shard, now time.Duration) *replicaHealth {
	voter := s.Peers.GetView().GetShard(shard.id).Voters[s.config.Self.Operator()-1]
	return &replicaHealth{
		Status: shard.GetStatus(), isStale: shard.freshness.isStale(now),
		isOnSibling: voter != s.config.Self && (voter != 0 || now < time.Duration(shard.service.siblingExpiresAt.Load())),
	}
}

func (s *Set) checkShards(check func(cluster.Shard) error) error {
	for _, shard := range s.shards {
		if err := check(shard.id); err != nil && !s.isLost(shard.id) {
			return err
		}
	}
	return nil
}

func (s *Set) checkReplica(id cluster.Shard, worstAcceptable replicaCondition) error {
	view, self, now := s.Peers.GetView(), s.config.Self, s.config.Clock.GetMonotonicTime()
	operatorCount := view.GetResponsiveOperators().With(self.Operator()).Len()
	shard := s.shards[id]
	health := s.assessReplica(shard, now)
	clusterTime, _ := s.Peers.GetClusterTime()
	switch {
	case s.isStopping.Load():
		return errors.New("the node is stopping")
	case shard.isAbandoned.Load():
		return fmt.Errorf("the replica of shard %d has stopped after a runtime error: see the alarm %s", id, alarm.ReplicaFailed)
	case operatorCount < cluster.Threshold:
		return errors.New("fewer than two other operators respond")
	case !s.hasCorrectClock():
		return cmp.Or(view.CheckClockStep(), errors.New("fewer than three operators have reported clocks that agree with this node's"))
	case peers.IsFarAhead(health.LogTime, clusterTime):
		return errors.New(peers.DescribeLogTimeAhead(id, health.LogTime, clusterTime))
	case health.getCondition() <= worstAcceptable:
		return nil
	case health.IsHosted && !health.IsRemoved && !health.IsHalted && health.RecoveryTime < s.config.AppliedRecoveryTimes[id]:
		return fmt.Errorf("the replica of shard %d lacks the recovery in this node's applied approval, so it votes only after it has caught up "+
			"with the recovered log. If too few operators have that log, all operators run `cuvane operator recover`", id)
	default:
		return describeUnreadyReplica(id, &health.Status, operatorCount > cluster.Threshold && now < reportTimeout)
	}
}

// describeUnreadyReplica returns the reason why a replica is not ready. While areReportsExpected it does not
// suggest `operator vouch`, because vouching for a restored disk can lose committed entries.
func describeUnreadyReplica(id cluster.Shard, status *Status, areReportsExpected bool) error {
	switch {
	case !status.IsHosted || status.IsRemoved:
		return fmt.Errorf("no node of this operator holds shard %d", id)
	case status.IsHalted:
		return fmt.Errorf("the replica of shard %d differs from three operators and has halted: see the alarm %s", id, alarm.ReplicaHalted)
	case status.IsDamaged && !status.IsCaughtUp && !status.IsAwaitingReports:
		return fmt.Errorf("the replica of shard %d has damaged data and awaits its repair: see the log", id)
	case status.Leader == 0 && status.IsAwaitingReports && status.IsRestored && !areReportsExpected:
		return fmt.Errorf("data_dir has no anchor_file, so it counts as a restored backup, and the replica of shard %d needs three other "+
			"operators' voters that were not restored. If fewer exist, all operators run `cuvane operator recover`. "+
			"If only anchor_file was lost, stop this node, run `cuvane operator vouch --config FILE` and start it again", id)
	case status.Leader == 0 && status.IsAwaitingReports && status.IsSuperseded:
		return fmt.Errorf("another disk, such as an image of this machine, has run as the replica of shard %d, so that replica needs three other "+
			"operators' voters that were not restored, and fewer respond. Start another operator", id)
	case status.Leader == 0 && status.IsAwaitingReports && !areReportsExpected:
		return fmt.Errorf("after a reboot, the replica of shard %d needs three other operators' voters that were not restored, and fewer respond. "+
			"Start another operator or, if data_dir was not restored from a backup or an image, "+
			"stop this node, run `cuvane operator vouch --config FILE` and start it again", id)
	case status.Leader == 0:
		return fmt.Errorf("the replica of shard %d knows no leader", id)
	case !status.IsCaughtUp:
		return fmt.Errorf("the replica of shard %d is catching up with node %s", id, status.Leader)
	}
	return fmt.Errorf("shard %d cannot commit, or its replica is more than %v behind node %s", id, maxStaleness, status.Leader)
}
