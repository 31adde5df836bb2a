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
	// wakingDuration is the time after a sleep in which the voters may not have answered a heartbeat yet. Without their nodes'
	// heartbeats, the coordinator would take a slow link for a failure, and close its rounds.
	wakingDuration = 300 * time.Millisecond
	statusTicks    = uint64(peers.StatusInterval / TickInterval)
)

// sleepState is guarded by Shard.mutex.
type sleepState struct {
	// quietTicks counts the node's ticks since the replica last had work.
	quietTicks int
	// skippedTicks counts from the latest tick that was delivered.
	skippedTicks int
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
		status.IsLoadingShares || status.IsAwaitingHashes || !status.History.IsComplete() || status.History.UnindexedCount > 0 ||
		m.ledger.CountSigningPayments() > 0 || !m.watchdog.IsIdle() || status.IsLeader && !m.set.hasCorrectClock()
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

// canSleep needs s.mutex. A voter that has just turned silent keeps the shard awake, so that all timeouts notice its failure as
// early as in an active shard. So does the lack of a quorum, for which a leader steps down.
func (s *Shard) canSleep(view *peers.View) bool {
	if s.quietTicks < idleTicks || s.offeredCall.Load() != nil || s.findIdleLeader(view, &s.status) == nil {
		return false
	}
	heardCount := 0
	for _, voter := range s.status.Voters {
		switch peer := view.GetPeer(voter); {
		case peer == nil || peer.SilentTicks > idleTicks:
		//guard:reject I7 sim.TestSleepingShardFailsOverAsFastAsAnActiveOne
		case peer.SilentTicks > maxSilentTicks:
			return false
		default:
			heardCount++
		}
	}
	return heardCount >= cluster.Threshold
}

// tick delivers the node's tick unless the shard sleeps. Sleeping shards take turns, so each status has samples of the input delay.
func (s *Shard) tick(view *peers.View, tickCount uint64) (isSkipped bool) {
	s.mutex.Lock()
	s.quietTicks++
	if s.canSleep(view) && (tickCount+statusTicks*uint64(s.id))%sleepTicks != 0 {
		s.skippedTicks++
		s.mutex.Unlock()
		return true
	}
	s.inbox.hasTick, s.inbox.skippedTicks, s.skippedTicks = true, s.inbox.skippedTicks+s.skippedTicks, 0
	s.unlockAndScheduleQuietly()
	return false
}

// countNodeHeartbeats lets the nodes' heartbeats count as the replicas' own while the leader says that the shard is idle.
func (m *member) countNodeHeartbeats(input *inbox) {
	view := m.set.Peers.GetView()
	if leader := m.shard.findIdleLeader(view, &m.status); leader != nil {
		m.awakeAt = m.now + wakingDuration
		if input.hasTick && (input.skippedTicks > 0 || leader.SilentTicks <= maxSilentTicks) {
			//guard:effect I7 sim.TestSleepingShardFailsOverAsFastAsAnActiveOne
			m.replica.HandleNodeHeartbeat(min(max(leader.SilentTicks-1, 0), maxSilentTicks))
		}
	}
	for slot := 0; slot < len(m.heardAt) && m.now < m.awakeAt; slot++ {
		if peer := view.GetPeer(m.status.Voters[slot]); peer != nil {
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
