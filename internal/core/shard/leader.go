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
	// requestCount is the coordinator's count at the last load measurement, and nextLoad the time of the next.
	requestCount uint64
	nextLoad     time.Duration
	// heardAt is coordinator.Config.HeardAt. A follower keeps it too, so that as a new leader it knows which voters have failed.
	heardAt [cluster.OperatorCount]time.Duration
	// nextCheckpoint is the earliest time to propose another checkpoint.
	nextCheckpoint time.Duration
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
		m.coordinatorTerm, m.requestCount, m.nextLoad = m.status.Term, 0, m.now+loadInterval
		m.status.Load = m.set.Peers.GetView().GetShard(m.shard.id).Load // until this term has measured its own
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
	isHaltedAlone := m.status.IsHalted && m.hasTrustedAlternative()
	if m.isUnfit() || isHaltedAlone {
		m.replica.MarkUnstable()
	}
	if m.status.Leader != m.set.config.Self || !isHaltedAlone {
		m.haltedLeaderDeadline = m.now + haltedLeaderTimeout
	} else if m.now >= m.haltedLeaderDeadline {
		m.replica.AbandonLeadership()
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
	if m.coordinator == nil {
		return
	}
	m.coordinator.Tick()
	if m.now >= m.nextLoad {
		count := m.coordinator.GetRequestCount()
		rate := (count - m.requestCount) * uint64(time.Second) / uint64(m.now-m.nextLoad+loadInterval)
		m.status.Load, m.requestCount, m.nextLoad = (3*m.status.Load+rate)/4, count, m.now+loadInterval
	}
}
