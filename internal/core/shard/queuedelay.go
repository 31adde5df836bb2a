package shard

import (
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
)

const (
	// Background work yields from congestedQueueDelay on, so that it has stopped before a window shrinks.
	congestedQueueDelay = intake.TargetQueueDelay / 2
	// queueTickCount is the time constant of queueMeter.average.
	queueTickCount = 5
)

// queueMeter measures the time until a shard has processed an input. A pass counts once more for each of its calls, or many
// idle shards would hide a saturated one.
type queueMeter struct {
	sum, weight atomic.Int64
	// Only Set.Tick uses these. latest is the mean of the latest tick in which a shard has run.
	latest, average time.Duration
}

func (m *queueMeter) addSample(delay time.Duration, callCount int) {
	m.sum.Add(int64(delay) * int64(1+callCount))
	m.weight.Add(int64(1 + callCount))
}

// tick bounds each sample, because one stall is no standing queue.
func (m *queueMeter) tick() {
	if weight := m.weight.Swap(0); weight > 0 {
		m.latest = min(time.Duration(m.sum.Swap(0)/weight), 4*intake.TargetQueueDelay)
	}
	m.average += (m.latest - m.average) / queueTickCount
}

// tickQueueDelay returns intake.Delays.Queue, and updates SpareCapacity.
func (s *Set) tickQueueDelay() time.Duration {
	s.queueMeter.tick()
	view := s.Peers.GetView()
	self, own := s.config.Self, s.queueMeter.average
	var quorumDelay time.Duration
	var isCongested bool
	for id := range cluster.Shard(view.GetShardCount()) {
		switch shard := view.GetShard(id); {
		case shard.Leader == self:
			quorumDelay = max(quorumDelay, view.ComputeQuorumQueueDelay(id))
			isCongested = isCongested || shard.Load > 0 && max(own, quorumDelay) >= congestedQueueDelay
		case own >= congestedQueueDelay && shard.Load > 0 && shard.Voters[self.Operator()-1] == self:
			// A follower that is busy with its own catch-up delays no payment while three others are fast.
			isCongested = isCongested || view.ComputeQuorumQueueDelay(id) >= congestedQueueDelay
		}
	}
	s.SpareCapacity.Update(isCongested)
	return max(s.queueMeter.latest, quorumDelay)
}
