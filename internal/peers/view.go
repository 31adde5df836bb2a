package peers

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/cluster"
)

// View is an immutable summary of the peers at one time.
type View struct {
	// Peers is ordered by ID.
	Peers []Peer

	// clockOffset converts this node's monotonic clock, in milliseconds, to cluster time.
	clockOffset    int64
	hasClockQuorum bool
	leaders        []cluster.NodeID
}

// GetPeer returns a connected peer, or nil.
func (v *View) GetPeer(id cluster.NodeID) *Peer {
	if index, found := findPeer(v.Peers, id); found {
		return &v.Peers[index]
	}
	return nil
}

// GetLeader returns the leader that responsive peers report for the highest term, or zero.
func (v *View) GetLeader(shard cluster.Shard) cluster.NodeID { return v.leaders[shard] }

// ListReplicaNodes returns the responsive peers that say that they hold a replica of shard.
func (v *View) ListReplicaNodes(shard cluster.Shard) []cluster.NodeID {
	var nodes []cluster.NodeID
	for _, peer := range v.Peers {
		for _, status := range peer.Status.Shards {
			if status.Shard == shard && peer.IsResponsive {
				nodes = append(nodes, peer.ID)
				break
			}
		}
	}
	return nodes
}

// getQuorumRoundTrip returns the time in which self can hear from two other operators.
func (v *View) getQuorumRoundTrip(self cluster.Operator) time.Duration {
	var nearest [cluster.OperatorCount]time.Duration
	for i := range nearest {
		nearest[i] = maxRoundTrip
	}
	for _, peer := range v.Peers {
		if index := peer.ID.Operator() - 1; peer.IsResponsive {
			nearest[index] = min(nearest[index], peer.RoundTrip)
		}
	}
	nearest[self-1] = 0
	slices.Sort(nearest[:])
	return nearest[cluster.Threshold-1]
}

// IsClockNear reports whether two Unix times in milliseconds differ by at most api.MaxClockSkew.
func IsClockNear(a, b int64) bool {
	// The unsigned difference is exact even if a peer sent a value that overflows the signed one.
	return uint64(max(a, b))-uint64(min(a, b)) <= uint64(api.MaxClockSkew.Milliseconds())
}

// computeClockOffset takes one clock from each operator and returns the offset of their median. It
// reports whether three clocks are near the median, so that at least one honest clock is (I9).
func computeClockOffset(peers []Peer) (median int64, hasQuorum bool) {
	var latest [cluster.OperatorCount]*Peer
	for i := range peers {
		current := &latest[peers[i].ID.Operator()-1]
		if peers[i].receivedAt != 0 && (*current == nil || peers[i].receivedAt > (*current).receivedAt) {
			*current = &peers[i]
		}
	}
	var offsets []int64
	for _, peer := range latest {
		if peer != nil {
			offsets = append(offsets, peer.Status.WallTime+(peer.RoundTrip/2-peer.receivedAt).Milliseconds())
		}
	}
	if len(offsets) < cluster.Threshold {
		return 0, false
	}
	slices.Sort(offsets)
	median = offsets[(len(offsets)-1)/2]
	offsets = slices.DeleteFunc(offsets, func(offset int64) bool { return !IsClockNear(offset, median) })
	return median, len(offsets) >= cluster.Threshold
}

func collectLeaders(peers []Peer, shardCount int) []cluster.NodeID {
	leaders, terms := make([]cluster.NodeID, shardCount), make([]uint64, shardCount)
	for _, peer := range peers {
		for _, status := range peer.Status.Shards {
			shard := int(status.Shard)
			if peer.IsResponsive && shard < shardCount && status.Leader.IsValid() && status.Term > terms[shard] {
				leaders[shard], terms[shard] = status.Leader, status.Term
			}
		}
	}
	return leaders
}
