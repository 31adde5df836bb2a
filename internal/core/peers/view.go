package peers

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// View is an immutable summary of the peers at one time.
type View struct {
	// Peers is ordered by ID.
	Peers []Peer
	// IsIsolated says that this node is connected to no node that hears a quorum, itself included. It can
	// then neither lead nor forward a call.
	IsIsolated bool
	// ExpectedSilence is how long a working peer may be silent, because most nodes or links are overloaded.
	ExpectedSilence time.Duration
	// ExpectedStall is how long congestion control may interrupt a working link to the nearest quorum.
	ExpectedStall time.Duration
	// PeakRoundTrip is how long the nearest quorum may take to answer, with queueing. It is zero without a quorum.
	PeakRoundTrip time.Duration
	// QuorumDistance is the round trip to the nearest quorum, without the queueing that the load explains.
	QuorumDistance time.Duration
	// IsCorrelationPoolExhausted says that a shard in which this node votes has no three signers with pooled correlations.
	IsCorrelationPoolExhausted bool

	clock       clusterClock
	shards      []ShardView
	slowLinks   []cluster.NodeID
	silentTicks [cluster.OperatorCount]uint64
}

// GetPeer returns a connected peer, or nil.
func (v *View) GetPeer(id cluster.NodeID) *Peer {
	if index, found := findPeer(v.Peers, id); found {
		return &v.Peers[index]
	}
	return nil
}

// AreConnected reports whether all of nodes are responsive, and each says that it hears the others.
func (v *View) AreConnected(nodes []cluster.NodeID) bool {
	for _, node := range nodes {
		peer := v.GetPeer(node)
		if peer == nil || !peer.IsResponsive {
			return false
		}
		for _, other := range nodes {
			if !slices.Contains(peer.Status.Responsive, other) {
				return false
			}
		}
	}
	return true
}

// isIsolated computes IsIsolated. Two operators that hear self are a quorum with it.
func (v *View) isIsolated(self cluster.NodeID) bool {
	connected := cluster.NewOperatorSet(self.Operator())
	for _, peer := range v.Peers {
		if peer.ID == self || !peer.IsConnectedTo(self) {
			continue
		}
		connected = connected.With(peer.ID.Operator())
		for _, node := range peer.Status.Responsive {
			if node.IsValid() {
				connected = connected.With(node.Operator())
			}
		}
	}
	return connected.Len() < cluster.Threshold
}

// ShardView is what the responsive peers report about one shard. It is only a hint.
type ShardView struct {
	// Leader is the one reported for the highest term, or zero.
	Leader cluster.NodeID
	// CaughtUp holds the operators that report a caught-up replica. MinApplied is the lowest applied
	// index of any reported replica.
	CaughtUp   cluster.OperatorSet
	MinApplied uint64
	// Signers holds the operators with a caught-up replica and a correct clock, and the bans of all holders.
	Signers SignerSet
	// byHealth holds the operators of Signers.Available that have each peerproto.Health.
	byHealth [peerproto.HealthCount]cluster.OperatorSet
	// Deposed holds the operators that three others accuse, unless that leaves none to lead.
	Deposed cluster.OperatorSet
	// BehindSlowLinks holds the operators whose voters three others name in peerproto.NodeStatus.SlowLinks.
	BehindSlowLinks cluster.OperatorSet
	// HasWork says that a follower is not idle, or that the replicas differ in their terms, leaders or applied indexes.
	HasWork bool
	// HasVoters says that the leader has reported the remaining fields itself.
	HasVoters                  bool
	Voters                     [cluster.OperatorCount]cluster.NodeID
	Applied, Load, WalletCount uint64

	term, leaderTerm uint64
	// caughtUpApplied holds the highest applied index of each operator's caught-up replicas.
	caughtUpApplied [cluster.OperatorCount]uint64
	caughtUpBase    [cluster.OperatorCount]uint64
	depleted        cluster.OperatorSet
	// accusers holds the operators that accuse operator i at index i-1.
	accusers [cluster.OperatorCount]cluster.OperatorSet
}

// SelectHealthier returns the operators that can sign, and whose health is better than health.
func (s *ShardView) SelectHealthier(health peerproto.Health) (operators cluster.OperatorSet) {
	for _, healthier := range s.byHealth[:health] {
		operators |= healthier
	}
	return operators
}

// ExcludesLeader reports whether operator is deposed or behind slow links, or bans would keep it from signing as the leader.
func (s *ShardView) ExcludesLeader(operator cluster.Operator) bool {
	return (s.Deposed | s.BehindSlowLinks).Contains(operator) || s.Signers.ExcludesLeader(operator)
}

// GetMaxBaseIndex returns the index after which every caught-up replica of operators has the log.
func (s *ShardView) GetMaxBaseIndex(operators cluster.OperatorSet) (index uint64) {
	for operator := range operators.All() {
		index = max(index, s.caughtUpBase[operator-1])
	}
	return index
}

// GetAppliedIndex returns the highest index that a caught-up replica of operator has applied, or zero.
func (s *ShardView) GetAppliedIndex(operator cluster.Operator) uint64 {
	return s.caughtUpApplied[operator-1]
}

// GetIndexAppliedBy returns the highest index that caught-up replicas of operatorCount operators have applied.
func (s *ShardView) GetIndexAppliedBy(operatorCount int) uint64 {
	indexes := s.caughtUpApplied
	slices.Sort(indexes[:])
	return indexes[cluster.OperatorCount-operatorCount]
}

// GetShardCount returns the number of shards in the cluster.
func (v *View) GetShardCount() int { return len(v.shards) }

// GetShard returns the reports about shard.
func (v *View) GetShard(shard cluster.Shard) *ShardView { return &v.shards[shard] }

// ListReplicaNodes returns the responsive peers that say that they hold a replica of shard.
func (v *View) ListReplicaNodes(shard cluster.Shard) []cluster.NodeID {
	var nodes []cluster.NodeID
	for _, peer := range v.Peers {
		if v.FindShardStatus(peer.ID, shard) != nil {
			nodes = append(nodes, peer.ID)
		}
	}
	return nodes
}

// FindShardStatus returns what node reports about its replica of shard. It returns nil if node has no
// such replica or is not responsive.
func (v *View) FindShardStatus(node cluster.NodeID, shard cluster.Shard) *peerproto.ShardStatus {
	if peer := v.GetPeer(node); peer != nil && peer.IsResponsive {
		if statuses := peer.Status.Shards; int(shard) < len(statuses) && statuses[shard].Shard == shard { // The node holds all shards.
			return &statuses[shard]
		}
		compare := func(status peerproto.ShardStatus, shard cluster.Shard) int { return cmp.Compare(status.Shard, shard) }
		if i, found := slices.BinarySearchFunc(peer.Status.Shards, shard, compare); found {
			return &peer.Status.Shards[i]
		}
	}
	return nil
}

// GetResponsiveOperators returns the operators that have a responsive node.
func (v *View) GetResponsiveOperators() (operators cluster.OperatorSet) {
	for _, peer := range v.Peers {
		if peer.IsResponsive {
			operators = operators.With(peer.ID.Operator())
		}
	}
	return operators
}

// GetSilentOperators returns the operators of which no node has sent a status for more than tickCount
// ticks. A closed connection does not shorten that time, and a pause of this process does not count.
func (v *View) GetSilentOperators(tickCount uint64) (operators cluster.OperatorSet) {
	for operator := range cluster.AllOperators.All() {
		if v.silentTicks[operator-1] > tickCount {
			operators = operators.With(operator)
		}
	}
	return operators
}

// getQuorumRoundTrip returns the time in which self can hear from two other operators.
func (v *View) getQuorumRoundTrip(self cluster.Operator) time.Duration {
	nearest := newRoundTrips()
	for _, peer := range v.Peers {
		if peer.IsResponsive {
			nearest.add(peer.ID.Operator(), peer.RoundTrip)
		}
	}
	return nearest.getQuorum(self)
}

func summarizeShards(peers []Peer, shardCount int) []ShardView {
	shards := make([]ShardView, shardCount)
	for i := range shards {
		shards[i].MinApplied = math.MaxUint64
	}
	for _, peer := range peers {
		for i := range peer.Status.Shards {
			if status := &peer.Status.Shards[i]; peer.IsResponsive && int(status.Shard) < shardCount {
				shards[status.Shard].add(peer.ID, status)
			}
		}
	}
	for i := range shards {
		if shard := &shards[i]; shard.CaughtUp&^shard.Deposed == 0 {
			shard.Deposed = 0
		}
	}
	return shards
}

func (s *ShardView) add(from cluster.NodeID, status *peerproto.ShardStatus) {
	isFirst := s.MinApplied == math.MaxUint64
	s.HasWork = s.HasWork || !status.IsIdle && status.Leader != from ||
		!isFirst && (status.Applied != s.MinApplied || status.Term != s.term || status.Leader != s.Leader)
	s.MinApplied = min(s.MinApplied, status.Applied)
	for accused := range (status.Accused & cluster.AllOperators).Without(from.Operator()).All() {
		accusers := &s.accusers[accused-1]
		*accusers = accusers.With(from.Operator())
		//guard:require I7 sim.TestDishonestFollowersDeposeNoLeader
		if accusers.Len() >= cluster.Threshold {
			s.Deposed = s.Deposed.With(accused)
		}
	}
	if status.IsCaughtUp {
		s.CaughtUp = s.CaughtUp.With(from.Operator())
		s.caughtUpBase[from.Operator()-1] = max(s.caughtUpBase[from.Operator()-1], status.BaseIndex)
		s.caughtUpApplied[from.Operator()-1] = max(s.caughtUpApplied[from.Operator()-1], status.Applied)
	}
	if status.Leader.IsValid() && status.Term > s.term {
		s.Leader, s.term = status.Leader, status.Term
	}
	if status.Leader != from || status.Term < s.leaderTerm {
		return
	}
	s.HasVoters, s.Applied, s.Load, s.WalletCount, s.leaderTerm = true, status.Applied, status.Load, status.WalletCount, status.Term
	for i, number := range status.VoterNumbers {
		if s.Voters[i] = 0; number != 0 {
			s.Voters[i] = cluster.NewNodeID(cluster.Operator(i+1), number)
		}
	}
}
