package shard

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/keygen"
)

const (
	// loadInterval is the period at which a leader updates the moving average of its request rate.
	loadInterval = 250 * time.Millisecond
	// maxInheritedLoad bounds a load that the previous leader may have falsified.
	maxInheritedLoad = 1 << 20
	// clockTimeout is how long a leader stays one while its clock is not known to be correct.
	clockTimeout = 200 * time.Millisecond
	// haltedLeaderTimeout is how long a halted leader tries a transfer, which needs a follower on its own log.
	haltedLeaderTimeout = 400 * time.Millisecond
	// checkpointInterval is the least time between two checkpoints that a leader proposes.
	checkpointInterval = 500 * time.Millisecond
)

// leaderState is a member's state for leading its shard, and for giving that up.
type leaderState struct {
	// coordinator and planner are set while the replica leads in coordinatorTerm.
	coordinator     *coordinator.Coordinator
	planner         *keygen.Planner
	coordinatorTerm uint64
	// nextLoad is the time of the next load measurement.
	nextLoad time.Duration
	// heardAt is coordinator.Config.HeardAt. A follower keeps it too, so that as a new leader it knows which voters have failed.
	heardAt [cluster.OperatorCount]time.Duration
	// awakeAt is the end of wakingDuration.
	awakeAt time.Duration
	// nextCheckpoint is the earliest time to propose another checkpoint.
	nextCheckpoint time.Duration
	// confirmedTerm is the latest term in which the leader's own status has said that it leads.
	confirmedTerm uint64
	// These are the ends of clockTimeout and haltedLeaderTimeout.
	clockDeadline, haltedLeaderDeadline time.Duration
}

// updateCoordinator runs a coordinator while the replica is a trusted leader, and a new one in each term.
func (m *member) updateCoordinator() {
	shouldLead := m.status.IsLeader && m.status.IsTrusted()
	if !shouldLead || m.status.Term != m.coordinatorTerm {
		m.stopCoordinator()
	}
	if m.coordinator == nil && shouldLead {
		m.coordinator = m.set.Coordinators.Start(m.now, coordinator.Config{
			Shard: m.shard.id, Replica: m.replica, Ledger: m.ledger, Random: m.random, Post: m.shard.post, HeardAt: &m.heardAt,
			FindObjection: m.shardSigner.FindObjection, MakeObjection: m.shardSigner.MakeObjection, FindVote: host{m}.FindVote,
		})
		m.planner = keygen.NewPlanner(keygen.PlannerConfig{
			Ledger: m.ledger, Pacer: &m.set.resharingPacer, ProposeCommands: m.coordinator.ProposeCommands,
			GetResponsiveOperators: func() cluster.OperatorSet { return m.getResponsiveHolders().With(m.set.config.Self.Operator()) },
		})
		m.deliverUnclaimedShares()
		m.coordinatorTerm, m.nextLoad = m.status.Term, m.now+loadInterval
		m.shard.offeredLoad.Store(0)
		m.logger.Debug("leading", "term", m.status.Term)
	}
}

func (m *member) stopCoordinator() {
	if m.coordinator != nil {
		m.coordinator.Stop()
		m.coordinator, m.planner = nil, nil
		m.shard.watchers.wakeAll()
	}
}

// checkFitness keeps an unfit or halted replica from leading.
func (m *member) checkFitness() {
	// While a cluster starts, no replica is caught up, and the turns spread the leaders.
	if reported := m.set.Peers.GetView().GetShard(m.shard.id); reported.CaughtUp.Len() >= cluster.Threshold {
		m.replica.SetAbsent(cluster.AllOperators&^reported.CaughtUp | reported.BehindSlowLinks)
	}
	m.checkResignation()
	isHaltedAlone := m.status.IsHalted && m.hasTrustedAlternative()
	if m.isUnfit() || isHaltedAlone || m.set.isDelayed.Load() {
		m.replica.MarkUnstable()
	}
	if m.status.Leader != m.set.config.Self || !isHaltedAlone {
		m.haltedLeaderDeadline = m.now + haltedLeaderTimeout
	} else if m.now >= m.haltedLeaderDeadline {
		m.replica.AbandonLeadership()
	}
}

// checkResignation starts an election once the leader reports that it has stepped down, instead of after the timeout.
func (m *member) checkResignation() {
	leader := m.status.Leader
	switch reported := m.set.Peers.GetView().FindShardStatus(leader, m.shard.id); {
	case reported == nil || reported.Term != m.status.Term:
	case reported.Leader == leader:
		m.confirmedTerm = reported.Term
	case reported.Term == m.confirmedTerm:
		m.replica.CampaignIfLeader(leader)
	}
}

// hasTrustedAlternative reports whether this replica cannot coordinate and another can. After a fork none
// may be able to, and they would pass the leadership around without end.
func (m *member) hasTrustedAlternative() bool {
	return !m.status.IsTrusted() && m.set.Peers.GetView().GetShard(m.shard.id).CaughtUp != 0
}

// tickLeader transfers a leadership that cannot sign, and measures the load.
func (m *member) tickLeader() {
	// Without a quorum of clocks the leader cannot propose, and with a wrong clock it cannot sign (I9).
	if !m.status.IsLeader || m.set.hasCorrectClock() {
		m.clockDeadline = m.now + clockTimeout
	}
	//guard:reject I9 sim.TestLeaderWithAWrongClockResigns only=clockDeadline
	if m.status.IsLeader && (m.hasTrustedAlternative() || m.now >= m.clockDeadline) {
		m.replica.TransferLeadership(cluster.Operator(1 + m.random.IntN(cluster.OperatorCount)))
	}
	if m.coordinator != nil {
		m.coordinator.Tick()
	}
	m.updateLoad()
}

// updateLoad measures the load at the leader. A follower copies it, and starts from it if the leader fails.
func (m *member) updateLoad() {
	if reported := m.set.Peers.GetView().GetShard(m.shard.id); m.coordinator == nil && reported.HasVoters {
		m.status.Load = min(reported.Load, maxInheritedLoad)
	} else if m.coordinator != nil && m.now >= m.nextLoad {
		rate := m.shard.offeredLoad.Swap(0) * uint64(time.Second) / uint64(m.now-m.nextLoad+loadInterval)
		m.status.Load, m.nextLoad = (3*m.status.Load+rate)/4, m.now+loadInterval
	}
}
