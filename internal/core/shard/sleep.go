package shard

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// An idle shard sleeps: it gets only one tick in sleepTicks, so its heartbeats and all timeouts that count ticks slow down as
// in a paused process, which every protocol tolerates. It still runs at once on any input, and that wakes it.
//
// A replica sleeps only while its leader's status says that the shard is idle, and the nodes' heartbeats arrive. That status
// precedes the leader's silence on the same connection. Followers count their election timeout from the latest heartbeat of the
// leader's node, so a failover takes as long as in an active shard. journal/idle-shards.md has the design.
const (
	// idleTicks outlasts the timeouts that a request can start, such as the lifetime of a mask share that waits for heads.
	idleTicks  = 150
	sleepTicks = 25
	// maxSilentTicks allows a heartbeat to be one tick late.
	maxSilentTicks = replica.HeartbeatTicks + 1
	statusTicks    = uint64(peers.StatusInterval / TickInterval)
)

// sleepState is guarded by Shard.mutex.
type sleepState struct {
	// quietTicks counts the node's ticks since the replica last had work.
	quietTicks int
	// hasSkippedTick is set from a skipped tick until the next that is delivered.
	hasSkippedTick bool
}

// isPeriodic reports whether replicas send message even while they have no work.
func isPeriodic(message peerproto.Message) bool {
	switch message := message.(type) {
	case *peerproto.ReplicaMessage:
		return replica.IsHeartbeat(message.Data)
	case *peerproto.Heads:
		return message.Query == 0 && !message.NeedsHeads && !message.IsBlocked && len(message.Votes) == 0
	}
	return false
}

// hasWork reports whether the replica needs every tick, even without input.
func (m *member) hasWork() bool {
	status := &m.status
	return !status.IsTrusted() || status.Leader == 0 || status.IsPromoting || status.Applied != status.LastIndex || len(m.writeTimes) > 0 ||
		status.IsLoadingShares || status.IsAwaitingHashes || !status.History.IsComplete() || m.ledger.CountSigningPayments() > 0 ||
		!m.watchdog.IsIdle() || status.IsLeader && !m.set.hasCorrectClock()
}

// isIdle returns peerproto.ShardStatus.IsIdle.
func (s *Shard) isIdle(view *peers.View) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	//guard:require I7 sim.TestFollowerWithWorkKeepsItsShardAwake only=HasWork
	return s.quietTicks >= idleTicks && (s.status.Leader != s.set.config.Self || !view.GetShard(s.id).HasWork)
}

// findIdleLeader returns the node of status's leader if that says that the shard is idle, or else nil.
func (s *Shard) findIdleLeader(view *peers.View, status *Status) *peers.Peer {
	//guard:require I7 sim.TestWokenLeaderNeedsItsOwnHeartbeats only=IsIdle
	if reported := view.FindShardStatus(status.Leader, s.id); reported != nil && reported.IsIdle && reported.Leader == status.Leader && reported.Term == status.Term {
		return view.GetPeer(status.Leader)
	}
	return nil
}

// canSleep needs s.mutex. A leader that hears no quorum needs its ticks to step down.
func (s *Shard) canSleep(view *peers.View) bool {
	if s.quietTicks < idleTicks || s.offeredCall.Load() != nil {
		return false
	}
	leader := s.findIdleLeader(view, &s.status)
	if leader == nil || leader.ID != s.set.config.Self {
		//guard:require I7 sim.TestSleepingShardFailsOverAsFastAsAnActiveOne only=SilentTicks
		return leader != nil && leader.SilentTicks <= maxSilentTicks
	}
	heardCount := 1
	for _, voter := range s.status.Voters {
		if peer := view.GetPeer(voter); voter != leader.ID && peer != nil && peer.SilentTicks <= maxSilentTicks {
			heardCount++
		}
	}
	//guard:require I7 sim.TestIsolatedSleepingLeaderStepsDown
	return heardCount >= cluster.Threshold
}

// tick delivers the node's tick unless the shard sleeps. Sleeping shards take turns, so each status has samples of the input delay.
func (s *Shard) tick(view *peers.View, tickCount uint64) (isSkipped bool) {
	s.mutex.Lock()
	s.quietTicks++
	if s.canSleep(view) && (tickCount+statusTicks*uint64(s.id))%sleepTicks != 0 {
		s.hasSkippedTick = true
		s.mutex.Unlock()
		return true
	}
	s.inbox.hasTick, s.inbox.followsSleep, s.hasSkippedTick = true, s.inbox.followsSleep || s.hasSkippedTick, false
	s.unlockAndScheduleQuietly()
	return false
}

// countNodeHeartbeats lets the nodes' heartbeats count as the replicas' own while the leader says that the shard is idle.
func (m *member) countNodeHeartbeats(input *inbox) {
	view := m.set.Peers.GetView()
	leader := m.shard.findIdleLeader(view, &m.status)
	if leader == nil {
		return
	}
	if input.hasTick && (input.followsSleep || leader.SilentTicks <= maxSilentTicks) {
		//guard:effect I7 sim.TestSleepingShardFailsOverAsFastAsAnActiveOne
		m.replica.HandleNodeHeartbeat(min(max(leader.SilentTicks-1, 0), maxSilentTicks))
	}
	for slot, voter := range m.status.Voters {
		if peer := view.GetPeer(voter); peer != nil {
			//guard:effect I7 sim.TestIdleShardSleepsAndWakes
			m.heardAt[slot] = max(m.heardAt[slot], m.now-time.Duration(peer.SilentTicks)*TickInterval)
		}
	}
}

// sendNodeHeartbeats sends none unless this node has reported an idle replica.
func (s *Set) sendNodeHeartbeats(view *peers.View) {
	own := view.GetPeer(s.config.Self)
	if s.tickCount%replica.HeartbeatTicks != 0 || own == nil || !slices.ContainsFunc(own.Status.Shards, func(status peerproto.ShardStatus) bool { return status.IsIdle }) {
		return
	}
	for i := range view.Peers {
		s.network.Send(view.Peers[i].ID, 0, &peerproto.NodeHeartbeat{})
	}
}
