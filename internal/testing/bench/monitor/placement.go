package monitor

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
)

// Placement counts how leaders and replicas have moved.
type Placement struct {
	// LeaderChangeCount misses a leader that came and went between two polls. TermCount, the growth of all
	// shards' Raft terms, includes those and the elections that nobody won.
	LeaderChangeCount int `json:"leader_changes"`
	TermCount         int `json:"new_terms"`
	// MaxShardLeaderChangeCount is the LeaderChangeCount of the shard with the most.
	MaxShardLeaderChangeCount int `json:"max_leader_changes_of_a_shard"`
	ReplicaMoveCount          int `json:"replica_moves"`
}

// A Move takes a shard's leadership, or an operator's replica of it, from one node to another.
type Move struct {
	// Second is when a poll first showed the move.
	Second float64 `json:"second"`
	Shard  int     `json:"shard"`
	From   string  `json:"from"`
	To     string  `json:"to"`
}

// placementTracker derives moves from the nodes' statuses, which can be stale and arrive in any order.
type placementTracker struct {
	shards map[int]*shardHistory
	// holders has the node that last became an operator's voter of a shard.
	holders map[replicaKey]string
	// voters has the shards in which each node last reported a voter.
	voters       map[string]map[int]bool
	replicaMoves []Move
}

type replicaKey struct {
	operator string
	shard    int
}

type shardHistory struct {
	// firstTerm is the latest term before the first phase.
	firstTerm, lastTerm uint64
	leaders             map[uint64]leaderObservation // by term
}

type leaderObservation struct {
	node   string
	offset time.Duration
}

func newPlacementTracker() *placementTracker {
	return &placementTracker{shards: map[int]*shardHistory{}, holders: map[replicaKey]string{}, voters: map[string]map[int]bool{}}
}

// observe takes a status from offset after the start. Those with offset 0 are the initial placement.
func (t *placementTracker) observe(offset time.Duration, status *api.NodeStatus) {
	operator, _, _ := strings.Cut(status.Node, ".")
	voters := map[int]bool{}
	for _, replica := range status.Replicas {
		t.observeLeader(offset, replica)
		if voters[replica.Shard] = replica.State == api.ReplicaVoter; !voters[replica.Shard] || t.voters[status.Node][replica.Shard] {
			continue
		}
		key := replicaKey{operator, replica.Shard}
		if holder := t.holders[key]; holder != "" && holder != status.Node && offset > 0 {
			t.replicaMoves = append(t.replicaMoves, Move{roundSeconds(offset), replica.Shard, holder, status.Node})
		}
		t.holders[key] = status.Node
	}
	t.voters[status.Node] = voters
}

func (t *placementTracker) observeLeader(offset time.Duration, replica api.ReplicaStatus) {
	shard := t.shards[replica.Shard]
	if shard == nil {
		shard = &shardHistory{firstTerm: replica.Term, leaders: map[uint64]leaderObservation{}}
		t.shards[replica.Shard] = shard
	}
	if shard.lastTerm = max(shard.lastTerm, replica.Term); offset == 0 {
		shard.firstTerm = shard.lastTerm
	}
	if _, isKnown := shard.leaders[replica.Term]; !isKnown && replica.Leader != "" {
		shard.leaders[replica.Term] = leaderObservation{replica.Leader, offset}
	}
}

// summarize also returns the changes of leader, in the order of time.
func (t *placementTracker) summarize() (placement Placement, leaderChanges []Move) {
	for id, shard := range t.shards {
		previous, earlierCount := "", len(leaderChanges)
		for _, term := range slices.Sorted(maps.Keys(shard.leaders)) {
			leader := shard.leaders[term]
			if term > shard.firstTerm && leader.node != previous {
				leaderChanges = append(leaderChanges, Move{roundSeconds(leader.offset), id, previous, leader.node})
			}
			previous = leader.node
		}
		placement.TermCount += int(shard.lastTerm - shard.firstTerm)
		placement.MaxShardLeaderChangeCount = max(placement.MaxShardLeaderChangeCount, len(leaderChanges)-earlierCount)
	}
	placement.LeaderChangeCount, placement.ReplicaMoveCount = len(leaderChanges), len(t.replicaMoves)
	slices.SortFunc(leaderChanges, func(a, b Move) int { return cmp.Or(cmp.Compare(a.Second, b.Second), a.Shard-b.Shard) })
	return placement, leaderChanges
}

func roundSeconds(offset time.Duration) float64 {
	return float64(offset.Milliseconds()/10) / 100
}
