package supply

import (
	"time"

	"github.com/cuvane/cuvane/internal/crypto/modq"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

const (
	// TargetCover is how long the pool should last at the recent peak of demand, without any supply.
	TargetCover = 20 * time.Minute
	// BatchBytes is the memory of one batch at Bob.
	BatchBytes = InputCount * modq.VectorSize

	// minBatches is the pool size for a peer without demand. It carries a sudden load until the first
	// replacements arrive.
	minBatches = 8
	// maxBatches bounds the pool for one peer to 2 GiB (S8).
	maxBatches = 1 << 16

	// A used batch is replaced at once. Beyond that, the pool grows by at most growthPerTick batches, which
	// is 33 MB/s into a node and 1 GiB in three minutes. It does not grow while a peer has maxGrowthRuns
	// unfinished, so on slow links no queue builds up.
	growthPerTick = 4
	maxGrowthRuns = 4
	// Payments move about useCost times the bytes of the batches that they use, and growth gives way to that. It
	// keeps one batch in minGrowthTicks.
	useCost        = 4
	minGrowthTicks = 2
	// Growth pauses for backoffFactor times the time that a run has spent in queues.
	backoffFactor = 8

	// stallTicks is the age of a run from which the supply counts as stopped.
	stallTicks = uint64(500 * time.Millisecond / TickInterval)
)

// growthPacer leaves a busy network or processor to the payments. It takes a run that lasts longer than the
// shortest one on this connection as a sign of queues.
type growthPacer struct{ shortestTicks, resumeTick uint64 }

func (g *growthPacer) recordRun(startTick, endTick uint64) {
	duration := endTick - startTick
	g.shortestTicks = min(g.shortestTicks, duration)
	g.resumeTick = max(g.resumeTick, startTick+backoffFactor*(duration-g.shortestTicks))
}

func (s *Supplier) getCapacity() int { return s.config.MaxCorrelationPoolBytes / BatchBytes }

// countBatches returns the finished and unfinished batches of this key epoch.
func (s *Supplier) countBatches(p *peer) int {
	return len(p.bob.pool) - p.bob.countBatchesBefore(s.config.KeyEpoch) + len(p.bob.runs)
}

// getWeight returns the memory of the pool in units of BatchBytes.
func (b *bobSide) getWeight() int { return len(b.pool) + (otBatchWeight-1)*b.otBatchCount }

// updateTargets gives each peer minBatches, and shares the rest of the capacity in proportion to demand.
func (s *Supplier) updateTargets() {
	if len(s.peers) == 0 {
		return
	}
	totalRate := 0.0
	var operatorRates [party.OperatorCount]float64
	for _, p := range s.peers {
		totalRate += p.demand.peakRate
		operatorRates[p.node.Operator()-1] += p.demand.peakRate
	}
	baseBatches := min(minBatches, s.getCapacity()/len(s.peers))
	batchesPerRate := TargetCover.Seconds() / BatchSize
	if available := float64(s.getCapacity() - baseBatches*len(s.peers)); totalRate*batchesPerRate > available {
		batchesPerRate = available / totalRate
	}
	for _, p := range s.peers {
		d := &p.demand
		d.targetBatches, d.otAllowance = min(baseBatches+int(d.peakRate*batchesPerRate), maxBatches), 0
		if d.peakRate > 0 {
			d.otAllowance = int(d.peakRate / operatorRates[p.node.Operator()-1] * float64(s.getOTCapacity()))
		}
	}
}

// maintainPool runs on each tick.
func (s *Supplier) maintainPool() {
	s.updateDemand()
	s.updateTargets()
	for _, p := range s.peers {
		if p.demand.otAllowance > 2*p.demand.sentOTAllowance {
			s.sendDemand(p)
		}
		for range minBatches - s.countBatches(p) {
			s.orderBatch(p, true)
		}
	}
	growthCount := max(0, growthPerTick-s.growthDebt)
	s.growthDebt = max(0, s.growthDebt-growthPerTick)
	if s.tickCount%minGrowthTicks == 0 {
		growthCount = max(growthCount, 1)
	}
	for range growthCount {
		if p := s.findMostDepletedPeer(); p != nil {
			s.orderBatch(p, true)
		}
	}
}

// findMostDepletedPeer returns the peer with the smallest fraction of its target among those whose pool can grow.
func (s *Supplier) findMostDepletedPeer() (mostDepleted *peer) {
	lowestFraction := 1.0
	for _, p := range s.peers {
		fraction := float64(s.countBatches(p)+1) / float64(p.demand.targetBatches+1)
		if fraction < lowestFraction && len(p.bob.runs) < maxGrowthRuns && s.tickCount >= p.bob.pacer.resumeTick && s.canStartRun(p) {
			mostDepleted, lowestFraction = p, fraction
		}
	}
	return mostDepleted
}

func (s *Supplier) replaceBatch(p *peer) {
	const maxDebt = growthPerTick * int(time.Second/TickInterval)
	s.growthDebt = min(s.growthDebt+useCost, maxDebt)
	s.orderBatch(p, false)
}

// orderBatch starts a run if the pool for p is below its target. If the capacity is used up, a peer whose
// demand has fallen loses a batch, or one whose batches from OT take more than its share, or p an inherited one.
func (s *Supplier) orderBatch(p *peer, isAtTick bool) {
	if s.countBatches(p) >= p.demand.targetBatches || !s.canStartRun(p) {
		return
	}
	var overfilled *peer
	batchCount := 0
	for _, other := range s.peers {
		batchCount += other.bob.getWeight() + len(other.bob.runs)
		if other.bob.getWeight() > other.demand.targetBatches || other == p && p.bob.countBatchesBefore(s.config.KeyEpoch) > 0 {
			overfilled = other
		}
	}
	//guard:reject S8 TestCorrelationPoolFollowsDemandWithinItsCapacity
	if batchCount >= s.getCapacity() {
		if overfilled == nil {
			return
		}
		overfilled.bob.dropOldestBatch()
	}
	s.startRun(p).isTimed = isAtTick
}

// PeerStatus describes the pool for one connected peer.
type PeerStatus struct {
	Node party.NodeID
	// CorrelationCount is the number of signatures that the pool allows, and TargetCount the number to reach.
	CorrelationCount, TargetCount int
	// OTTargetCount is the number that OT should reach. It is zero while the contributors work.
	OTTargetCount int
	// PeakRate is the recent peak of demand, in payments a second.
	PeakRate float64
	// IsStalled says that used batches are not being replaced.
	IsStalled bool
}

// ListPeers returns the status of each connected peer, in ascending order of node.
func (s *Supplier) ListPeers() (statuses []PeerStatus) {
	for _, p := range s.peers {
		if !p.isConnected {
			continue
		}
		isLate := len(p.bob.runs) > 0 && s.tickCount-p.bob.runs[0].startTick > stallTicks
		statuses = append(statuses, PeerStatus{
			Node: p.node, CorrelationCount: p.bob.countCorrelations(), TargetCount: p.demand.targetBatches * BatchSize,
			OTTargetCount: s.computeOTTarget(p),
			PeakRate:      max(p.demand.peakRate, float64(p.demand.windowCount)/demandWindow.Seconds()),
			IsStalled:     isLate || p.bob.hasFailed || p.demand.targetBatches == 0 || !s.chooseContributors(p),
		})
	}
	return statuses
}

// CountCorrelations returns the number of correlations that TakeAsBob has for peer.
func (s *Supplier) CountCorrelations(peer party.NodeID) int {
	if p := s.findConnectedPeer(peer); p != nil && p.isSynchronized {
		return p.bob.countCorrelations()
	}
	return 0
}

// CountUnusableCorrelations returns the number of correlations that TakeAsBob will have for peer only once its inventory has arrived.
func (s *Supplier) CountUnusableCorrelations(peer party.NodeID) int {
	if p := s.findConnectedPeer(peer); p != nil && !p.isSynchronized {
		return p.bob.countCorrelations()
	}
	return 0
}

// HasBatch reports whether TakeAsBob takes its next correlation for peer from a complete batch.
func (s *Supplier) HasBatch(peer party.NodeID) bool {
	p := s.findConnectedPeer(peer)
	return p != nil && p.isSynchronized && len(p.bob.pool) > 0
}

// HasContributors reports whether peer and a node of each of the other three operators are connected.
func (s *Supplier) HasContributors(peer party.NodeID) bool {
	p := s.findConnectedPeer(peer)
	return p != nil && s.chooseContributors(p)
}

// CountPoolBytes returns the memory that MaxCorrelationPoolBytes bounds.
func (s *Supplier) CountPoolBytes() (size int) {
	for _, p := range s.peers {
		size += p.bob.getWeight() * BatchBytes
	}
	return size
}
