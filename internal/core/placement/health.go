package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

const (
	// latencyTolerance is the ratio to the other operators' latency from which a node is late.
	latencyTolerance = 1.5
	// maxLocalRoundTrip is the part of a minimum round trip that load can explain. The rest is propagation delay.
	maxLocalRoundTrip = 20 * time.Millisecond
	// A node is slow once the lateness of consecutive intervals, each with at least minLateness, adds up to slowLateness.
	// The first counts half, so that only a pause of about an election timeout suffices.
	minLateness  = 0.15
	slowLateness = 1
	// A slow node is starved once the Measurement.CPUDelay of consecutive intervals, each with at least minCPUDelay, adds up to starvedCPUDelay.
	minCPUDelay     = 50 * time.Millisecond
	starvedCPUDelay = 300 * time.Millisecond
	// From a CPUSample.LostShare of failedLostShare on, a node's queues are a failure. Below it they come from its load, and
	// explain queueingFactor times the Measurement.CPUDelay: each write and each round trip waits in several of them.
	failedLostShare = 0.7
	queueingFactor  = 5
	// recoveryIntervalCount is the number of intervals that peerproto.HealthRecovering lasts.
	recoveryIntervalCount = 40
)

// Assessor detects that one node has failed, although it runs.
type Assessor struct {
	Health peerproto.Health

	self cluster.NodeID
	// reference is the status of the latest result of findReferencePeer. A starved node may hear no peer in time.
	reference *peerproto.NodeStatus
	// latenessSum covers the latest intervals with minLateness.
	latenessSum float64
	// cpuDelaySum covers those with minCPUDelay.
	cpuDelaySum time.Duration
	// recoveryCount counts down the intervals of the recovery.
	recoveryCount int
}

// NewAssessor returns the Assessor of node self.
func NewAssessor(self cluster.NodeID) *Assessor { return &Assessor{self: self} }

// Measurement describes a node in one peers.StatusInterval.
type Measurement struct {
	// Latency is peerproto.NodeStatus.Latency, and CPUDelay the part of it in which the process waited for a CPU.
	Latency, CPUDelay time.Duration
	// UploadDelay is the part that the node's own uploads may explain.
	UploadDelay time.Duration
	// IOLatency is the part that a write and packet loss would cost without any load.
	IOLatency time.Duration
	CPU       CPUSample
	// IsBehind says that one of the node's replicas lacks requests.
	IsBehind bool
}

// ComputeLoadDelay returns peerproto.NodeStatus.LoadDelay. It would follow the load to any successor.
func (m *Measurement) ComputeLoadDelay() time.Duration {
	if m.CPU.LostShare >= failedLostShare {
		return m.UploadDelay
	}
	return m.UploadDelay + queueingFactor*m.CPUDelay
}

// Update takes the latest interval.
func (a *Assessor) Update(view *peers.View, measured Measurement) {
	lateness := a.computeLateness(view, measured.Latency-measured.ComputeLoadDelay())
	switch {
	case lateness < minLateness:
		a.latenessSum = 0
	case a.latenessSum == 0:
		a.latenessSum = lateness / 2
	default:
		a.latenessSum += lateness
	}
	if a.cpuDelaySum += measured.CPUDelay; measured.CPUDelay < minCPUDelay {
		a.cpuDelaySum = 0
	}
	switch isSlow := a.latenessSum >= slowLateness; {
	case isSlow && a.cpuDelaySum >= starvedCPUDelay:
		a.Health, a.recoveryCount = peerproto.HealthStarved, recoveryIntervalCount
	case measured.IsBehind:
		a.Health, a.recoveryCount = peerproto.HealthBehind, recoveryIntervalCount
	case isSlow:
		a.Health, a.recoveryCount = peerproto.HealthSlow, recoveryIntervalCount
	case a.recoveryCount > 0:
		a.Health, a.recoveryCount = peerproto.HealthRecovering, a.recoveryCount-1
	default:
		a.Health = peerproto.HealthGood
	}
}

// computeLateness returns the fraction of a peers.StatusInterval by which latency exceeds what the other operators need.
func (a *Assessor) computeLateness(view *peers.View, latency time.Duration) float64 {
	if peer := findReferencePeer(view, a.self.Operator()); peer != nil {
		a.reference = peer.Status
	} else if a.reference == nil {
		return 0
	}
	// Queues make latencies noisy, so a difference counts for less when the other nodes have queues too.
	queueing := max(0, a.reference.Latency-max(0, a.reference.QuorumRoundTrip))
	expected := a.reference.Latency
	if leadsDominantShard(view, a.self) {
		// That shard's load cannot be divided. It would double the latency of any successor too, except for
		// the propagation delay.
		expected += min(expected, queueing+maxLocalRoundTrip)
	}
	return max(0, latency.Seconds()-latencyTolerance*expected.Seconds()) / (peers.StatusInterval.Seconds() + 4*queueing.Seconds())
}

// leadsDominantShard reports whether node leads a shard that has more than half of the load that it holds.
func leadsDominantShard(view *peers.View, node cluster.NodeID) bool {
	var held, largestLed float64
	for id := range cluster.Shard(view.GetShardCount()) {
		if shard := view.GetShard(id); shard.Voters[node.Operator()-1] == node {
			load := float64(shard.Load) + idleShardLoad
			if held += load; shard.Leader == node {
				largestLed = max(largestLed, load)
			}
		}
	}
	return largestLed > held/2
}

// findReferencePeer returns the node with the upper median latency of the operators other than self, or
// nil. Each operator counts once, with its median node. Load that all nodes share thus makes none of them
// slow, and neither two idle operators nor two false reports can make the other three slow.
func findReferencePeer(view *peers.View, self cluster.Operator) *peers.Peer {
	var nodes [cluster.OperatorCount][]*peers.Peer
	for i := range view.Peers {
		if peer := &view.Peers[i]; peer.IsResponsive && peer.Status.Latency > 0 && peer.ID.Operator() != self {
			nodes[peer.ID.Operator()-1] = append(nodes[peer.ID.Operator()-1], peer)
		}
	}
	var medians []*peers.Peer
	for _, siblings := range nodes {
		if len(siblings) > 0 {
			medians = append(medians, findMedianPeer(siblings))
		}
	}
	if len(medians) == 0 {
		return nil
	}
	return findMedianPeer(medians)
}

func findMedianPeer(candidates []*peers.Peer) *peers.Peer {
	slices.SortStableFunc(candidates, func(a, b *peers.Peer) int { return cmp.Compare(a.Status.Latency, b.Status.Latency) })
	return candidates[len(candidates)/2]
}
