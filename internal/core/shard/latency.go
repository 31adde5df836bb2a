package shard

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/placement"
)

// lossCost converts the rate of packet loss to latency. A busy peer link repairs a loss within a round trip,
// and so hides it. On a client's connection, each packet of a call waits 200 ms or more, and a handshake 1 s.
const lossCost = time.Second

// meanMeter averages durations. It is safe for concurrent use.
type meanMeter struct{ sum, count atomic.Int64 }

func (m *meanMeter) addSample(sample time.Duration) {
	m.sum.Add(int64(sample))
	m.count.Add(1)
}

// takeMean returns the mean of the samples since its last call, or zero.
func (m *meanMeter) takeMean() time.Duration {
	return time.Duration(m.sum.Swap(0) / max(1, m.count.Swap(0)))
}

// latencyMeter measures the parts of peerproto.NodeStatus.Latency that lie within the node.
type latencyMeter struct {
	// input is the time until a shard has processed an input, and write the time until it has learned that
	// a log write is durable. pendingWrite is the age of the writes that are not.
	input, write, pendingWrite meanMeter
	// tickDelay shows a process that gets no CPU, whose inputs wait in its sockets.
	tickDelay meanMeter
	// inputDelay is the moving average of input over about a second.
	inputDelay atomic.Int64
	// Only Set.Tick uses these.
	latency, loadDelay, latestInput, writeDuration, idleWriteDelay, lastTickAt time.Duration
	busyPercent                                                                uint8
}

func (m *latencyMeter) recordTick(now time.Duration) {
	m.tickDelay.addSample(max(0, now-cmp.Or(m.lastTickAt, now)-TickInterval))
	m.lastTickAt = now
}

// takeWriteLatency keeps the duration of writes through the intervals in which none completes. Otherwise
// equally slow disks would look faster than each other in turn.
func (m *latencyMeter) takeWriteLatency() time.Duration {
	m.writeDuration = cmp.Or(m.write.takeMean(), m.writeDuration*31/32)
	return max(m.writeDuration, m.pendingWrite.takeMean())
}

// GetInputDelay returns the recent mean time from an input to a shard until it has been processed.
func (s *Set) GetInputDelay() time.Duration { return time.Duration(s.meter.inputDelay.Load()) }

// GetHealth returns the health that the node reports to its peers.
func (s *Set) GetHealth() peerproto.Health { return peerproto.Health(s.health.Load()) }

// IsRefusingCalls reports whether the node is isolated or starved, so that a call is better off at any other.
func (s *Set) IsRefusingCalls() bool {
	return s.Peers.GetView().IsIsolated || s.GetHealth() == peerproto.HealthStarved
}

// updateLatency runs once in each peers.StatusInterval.
func (s *Set) updateLatency(now time.Duration) {
	meter, view := &s.meter, s.Peers.GetView()
	// Each tick is an input, so an interval without a sample is one in which no shard got to run.
	meanInput, meanWrite := cmp.Or(meter.input.takeMean(), meter.latestInput), meter.takeWriteLatency()
	meter.inputDelay.Add(int64(min(meanInput, peers.StatusInterval)-s.GetInputDelay()) / 10)
	cpu := s.config.Driver.MeasureCPU()
	meter.latestInput, meter.busyPercent = meanInput, uint8(100*cpu.Utilization)
	meter.idleWriteDelay = intake.SubtractInputDelay(meter.writeDuration, max(s.GetInputDelay(), meanInput))
	cpuDelay := meter.tickDelay.takeMean() + meanInput
	s.resharingPacer.ObserveCPUDelay(now, cpuDelay)
	roundTrip, hasQuorum := view.ComputeMeanQuorumRoundTrip(s.config.Self)
	lossDelay := time.Duration(s.config.Network.MeasureLossRate() * float64(lossCost))
	networkDelay := roundTrip + lossDelay
	measured := placement.Measurement{
		Latency: cpuDelay + meanWrite + networkDelay, CPUDelay: cpuDelay, UploadDelay: s.Coordinators.GetChunkDelay(now),
		IOLatency: meter.idleWriteDelay + lossDelay, CPU: cpu,
	}
	measured.IsBehind = slices.ContainsFunc(s.shards, func(shard *Shard) bool {
		// A shard without a quorum is stale at every node, which is no fault of this one.
		reported := view.GetShard(shard.id)
		if reported.Load == 0 || !slices.Contains(reported.Voters[:], s.config.Self) {
			return false
		}
		own := s.assessReplica(shard, now)
		return own.getCondition() == conditionStale && own.Applied < reported.GetIndexAppliedBy(cluster.Threshold)
	})
	if meter.latency = measured.Latency; !hasQuorum {
		meter.latency = 0
	}
	meter.loadDelay = measured.ComputeLoadDelay()
	s.estimator.Update(view, measured)
	if s.assessor.Update(view, measured); s.assessor.Health != s.GetHealth() {
		s.health.Store(uint32(s.assessor.Health))
		s.config.Logger.Info("health changed", "health", s.assessor.Health, "cpu", cpuDelay, "disk", meanWrite, "network", networkDelay)
	}
}

// getIdleTime returns a clock that stops while the shard runs. Log writes are timed with it, because a
// saturated shard would delay its own writes on any node, and must not make one leader after another look slow.
func (m *member) getIdleTime() time.Duration { return m.now - m.shard.busyTime }

// handlePersisted takes the completion of the oldest log write.
func (m *member) handlePersisted() {
	m.set.meter.write.addSample(m.getIdleTime() - m.writeTimes[0])
	m.writeTimes = append(m.writeTimes[:0], m.writeTimes[1:]...)
	m.replica.HandlePersisted(1)
}

// sampleStalledWrite lets a disk count as slow before its writes complete.
func (m *member) sampleStalledWrite() {
	if len(m.writeTimes) > 0 && m.getIdleTime()-m.writeTimes[0] > TickInterval {
		m.set.meter.pendingWrite.addSample(m.getIdleTime() - m.writeTimes[0])
	}
}
