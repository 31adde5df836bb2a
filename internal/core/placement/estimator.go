package placement

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peers"
)

const (
	// coreCapacity is the capacity of one core of a fast machine. Only saturation shows that a core has less, down to minEfficiency of it.
	coreCapacity  = 24_000
	minEfficiency = 0.4
	// saturatedUtilization is the mean CPUSample.Utilization from which a node's load is its capacity. Below it, blocks
	// are smaller and cost more for each payment, so the utilization gives only a lower bound.
	saturatedUtilization = 0.97
	// efficiencyGrowth applies in each interval without saturation, and doubles the efficiency in about 6 minutes.
	efficiencyGrowth = 1.0002
	// lostCPUCost converts CPUSample.LostShare to a delay. A payment passes its leader several times, and can meet a stall in each.
	// A saturated node loses up to toleratedLostShare to the kernel and to the work that its own traffic causes outside the process.
	lostCPUCost        = 200 * time.Millisecond
	toleratedLostShare = 0.36
	maxDelay           = time.Second

	// These count intervals: the time constant of the mean load and utilization, the time for which a loss of CPU or a
	// delay must last to count, and the time constant with which both are forgotten.
	meanIntervalCount       = 20
	lostCPUIntervalCount    = 4
	delayIntervalCount      = 50
	forgettingIntervalCount = 100
)

// CPUSample describes a node's CPUs in one peers.StatusInterval.
type CPUSample struct {
	CoreCount int
	// Utilization is the fraction of the cores for which the node had tasks.
	Utilization float64
	// LostShare is the fraction of the cores that the node could not have used, because the process was not running.
	LostShare float64
}

// sustainedLevel rises at once to the lowest of its latest samples, and falls slowly. Queueing and bursts only add
// to some samples, so they do not raise it.
type sustainedLevel struct {
	samples []float64
	level   float64
}

func (s *sustainedLevel) addSample(sample float64, windowSize int) {
	isFull := len(s.samples) == windowSize
	if isFull {
		s.samples = slices.Delete(s.samples, 0, 1)
	}
	s.samples = append(s.samples, sample)
	if lowest := slices.Min(s.samples); isFull {
		s.level = max(lowest, s.level+(lowest-s.level)/forgettingIntervalCount)
	} else {
		s.level = lowest
	}
}

// Estimator measures one node's peerproto.NodeStatus.Capacity and Delay.
type Estimator struct {
	Capacity uint64
	Delay    time.Duration

	self cluster.NodeID
	// lostShare follows CPUSample.LostShare. stallDelay is the delay that it causes, and pathDelay that of the disk and the network, in seconds.
	lostShare, stallDelay, pathDelay sustainedLevel
	// efficiency is the fraction of coreCapacity that a core has.
	efficiency float64
	// These are moving averages. The last is that of the cores that were in use and not lost.
	meanLoad, meanUtilization, meanUsedCores float64
}

// NewEstimator returns the Estimator of node self.
func NewEstimator(self cluster.NodeID) *Estimator { return &Estimator{self: self, efficiency: 1} }

// Update takes the latest interval.
func (e *Estimator) Update(view *peers.View, measured Measurement) {
	cpu := measured.CPU
	e.lostShare.addSample(cpu.LostShare, lostCPUIntervalCount)
	e.stallDelay.addSample(max(0, cpu.LostShare-toleratedLostShare)*lostCPUCost.Seconds(), lostCPUIntervalCount)
	// An upload, or an overload of most links, can hide the distance for longer than delayIntervalCount.
	hasQueues := measured.UploadDelay > 0 || view.ExpectedSilence > peers.StatusInterval
	if roundTrip, isKnown := findSigningRoundTrip(view, e.self); isKnown && !hasQueues {
		e.pathDelay.addSample((roundTrip*3/2 + measured.IOLatency).Seconds(), delayIntervalCount)
	}
	e.meanLoad += (computeNodeLoad(view, e.self) - e.meanLoad) / meanIntervalCount
	e.meanUtilization += (cpu.Utilization - e.meanUtilization) / meanIntervalCount
	e.meanUsedCores += (cpu.Utilization*(1-cpu.LostShare)*float64(cpu.CoreCount) - e.meanUsedCores) / meanIntervalCount
	shown := min(e.meanLoad/max(e.meanUsedCores*coreCapacity, 1), 1)
	// A node that is far less efficient, or behind, is busy with other work than payments.
	if e.meanUtilization >= saturatedUtilization && shown >= minEfficiency/2 && !measured.IsBehind {
		e.efficiency += (max(shown, minEfficiency) - e.efficiency) / meanIntervalCount
	} else {
		e.efficiency = min(max(e.efficiency*efficiencyGrowth, shown), 1)
	}
	e.Capacity = uint64(float64(cpu.CoreCount) * coreCapacity * e.efficiency * (1 - e.lostShare.level))
	e.Delay = min(time.Duration((e.pathDelay.level+e.stallDelay.level)*float64(time.Second)), maxDelay)
}

// computeNodeLoad returns the measured load of the shards in which node votes.
func computeNodeLoad(view *peers.View, node cluster.NodeID) (load float64) {
	for id := range cluster.Shard(view.GetShardCount()) {
		if shard := view.GetShard(id); shard.Leader == node {
			load += (1 + leaderCost) * float64(shard.Load)
		} else if shard.Voters[node.Operator()-1] == node {
			load += float64(shard.Load)
		}
	}
	return load
}

// findSigningRoundTrip returns the round trip from self to the farthest of its nearest four operators, itself included. A payment
// takes about three one-way delays among those. Two operators can feign any distance, so it counts for at most twice the third's.
func findSigningRoundTrip(view *peers.View, self cluster.NodeID) (_ time.Duration, isKnown bool) {
	var roundTrips []time.Duration
	var previous cluster.Operator
	for i := range view.Peers {
		peer := &view.Peers[i]
		if !peer.IsResponsive || peer.RoundTrip == 0 || peer.ID.Operator() == self.Operator() {
			continue
		}
		if last := len(roundTrips) - 1; peer.ID.Operator() == previous {
			roundTrips[last] = min(roundTrips[last], view.EstimateDistance(self, peer))
		} else {
			roundTrips, previous = append(roundTrips, view.EstimateDistance(self, peer)), peer.ID.Operator()
		}
	}
	const quorumIndex = cluster.Threshold - 2
	if len(roundTrips) <= quorumIndex {
		return 0, false
	}
	slices.Sort(roundTrips)
	return min(roundTrips[min(quorumIndex+1, len(roundTrips)-1)], 2*roundTrips[quorumIndex]), true
}
