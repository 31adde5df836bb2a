package supply

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/crypto/modq"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

const (
	// DefaultTargetCover is that of Settings.
	DefaultTargetCover = 4 * time.Hour
	// BatchBytes is the memory of one batch at Bob.
	BatchBytes = InputCount * modq.VectorSize

	// minBatches is the pool size for a peer without demand. It carries a sudden load until the first
	// replacements arrive.
	minBatches = 8
	// maxBatches bounds the pools of one operator's nodes for one peer to 16 GiB, and so Alice's seeds to 180 MiB (S8).
	maxBatches = 1 << 19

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

func (s *Supplier) getMemoryCapacity() int { return s.config.MaxCorrelationPoolBytes / BatchBytes }

func (s *Supplier) getCapacity() int { return s.getMemoryCapacity() + s.disk.capacity }

// countBatches returns the finished and unfinished batches of this key epoch.
func (s *Supplier) countBatches(p *peer) int {
	return p.bob.epochCounts[s.config.KeyEpoch] + len(p.bob.runs)
}

// countMemoryWeight returns the memory of the finished and unfinished batches in units of BatchBytes.
func (s *Supplier) countMemoryWeight() (weight int) {
	for _, p := range s.peers {
		weight += p.bob.getWeight() - p.bob.diskBatchCount + len(p.bob.runs)
	}
	return weight
}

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
	batchesPerRate := s.config.TargetCover.Seconds() / BatchSize
	if available := float64(s.getCapacity() - baseBatches*len(s.peers)); totalRate*batchesPerRate > available {
		batchesPerRate = available / totalRate
	}
	for _, p := range s.peers {
		d := &p.demand
		d.targetBatches, d.otAllowance, d.allowance = baseBatches+min(int(d.peakRate*batchesPerRate), d.reportedAllowance), 0, 0
		if d.peakRate > 0 {
			share := d.peakRate / operatorRates[p.node.Operator()-1]
			d.otAllowance, d.allowance = int(share*float64(s.getOTCapacity())), int(share*maxBatches)
		}
		// Half of the memory stays for the segments that are being filled or moved.
		p.bob.readyTarget = min(minBatches+int(d.peakRate*readyCover.Seconds())/BatchSize, s.getMemoryCapacity()/2/len(s.peers))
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
	if s.config.GetSpareFraction != nil {
		growthCount = min(growthCount, int(s.config.GetSpareFraction()*growthPerTick))
	}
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

// orderBatch starts a run if the pool for p is below its target, and has or can make room.
func (s *Supplier) orderBatch(p *peer, isAtTick bool) {
	if s.countBatches(p) >= p.demand.targetBatches || !s.canStartRun(p) {
		return
	}
	if s.makeRoom(p) {
		s.startRun(p).isTimed = isAtTick
	}
}

// makeRoom reports whether the memory can take a batch for p. If the capacity is used up, a peer whose demand has fallen
// loses a batch, or one whose batches from OT take more than its share, or p an inherited one.
func (s *Supplier) makeRoom(p *peer) bool {
	//guard:require S8 TestCorrelationPoolFollowsDemandWithinItsCapacity
	if s.countMemoryWeight() < s.getMemoryCapacity() {
		return true
	}
	isDiskFull := s.disk.batchCount+s.getSegmentLength() > s.disk.capacity
	for _, other := range slices.Backward(s.peers) {
		b := &other.bob
		hasInherited := other == p && b.epochCounts[s.config.KeyEpoch] < len(b.pool)+b.segmentBatchCount+len(b.otPool)
		// While the disk has room, only a slow write or the batches from OT can fill the memory.
		if isSurplus := isDiskFull && (b.getWeight() > other.demand.targetBatches || hasInherited) || !isDiskFull && len(b.otPool) > 0; isSurplus && b.dropNextBatch() {
			return true
		}
	}
	return false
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
	// Cover and MaxCover are how long CorrelationCount and TargetCount last at PeakRate, up to Settings.TargetCover.
	Cover, MaxCover time.Duration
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
		status := PeerStatus{
			Node: p.node, CorrelationCount: p.bob.countCorrelations(), TargetCount: p.demand.targetBatches * BatchSize,
			OTTargetCount: s.computeOTTarget(p),
			PeakRate:      max(p.demand.peakRate, float64(p.demand.windowCount)/demandWindow.Seconds()),
			IsStalled:     isLate || p.bob.hasFailed || p.demand.targetBatches == 0 || !s.chooseContributors(p),
		}
		status.Cover, status.MaxCover = s.computeCover(status.CorrelationCount, status.PeakRate), s.computeCover(status.TargetCount, p.demand.peakRate)
		statuses = append(statuses, status)
	}
	return statuses
}

func (s *Supplier) computeCover(correlationCount int, rate float64) time.Duration {
	if count := float64(correlationCount); count < s.config.TargetCover.Seconds()*rate {
		return time.Duration(count / rate * float64(time.Second))
	}
	return s.config.TargetCover
}

// CountCorrelations returns the number of correlations that TakeAsBob has ready for peer.
func (s *Supplier) CountCorrelations(peer party.NodeID) int {
	if p := s.findConnectedPeer(peer); p != nil && p.isSynchronized {
		return p.bob.countReadyCorrelations()
	}
	return 0
}

// CountUnusableCorrelations returns the number of correlations that TakeAsBob will have for peer only once its inventory has arrived.
func (s *Supplier) CountUnusableCorrelations(peer party.NodeID) int {
	if p := s.findConnectedPeer(peer); p != nil && !p.isSynchronized {
		return p.bob.countReadyCorrelations()
	}
	return 0
}

// HasBatch reports whether TakeAsBob takes its next correlation for peer from a complete batch.
func (s *Supplier) HasBatch(peer party.NodeID) bool {
	p := s.findConnectedPeer(peer)
	return p != nil && p.isSynchronized && p.bob.findNextQueue() != nil
}

// HasContributors reports whether peer and a node of each of the other three operators are connected.
func (s *Supplier) HasContributors(peer party.NodeID) bool {
	p := s.findConnectedPeer(peer)
	return p != nil && s.chooseContributors(p)
}

// GetTargetCover returns that of the Settings.
func (s *Supplier) GetTargetCover() time.Duration { return s.config.TargetCover }

// CountPoolBytes returns the memory that MaxCorrelationPoolBytes bounds.
func (s *Supplier) CountPoolBytes() (size int) {
	for _, p := range s.peers {
		size += (p.bob.getWeight() - p.bob.diskBatchCount) * BatchBytes
	}
	return size
}

// DiskStatus describes the pool's files.
type DiskStatus struct {
	Bytes int64
	// LostCorrelationCount counts those of the files that could not be read or authenticated.
	LostCorrelationCount int
}

// GetDiskStatus returns the present state of the files.
func (s *Supplier) GetDiskStatus() DiskStatus {
	return DiskStatus{Bytes: int64(s.disk.batchCount) * storedBatchBytes, LostCorrelationCount: s.disk.lostBatchCount * BatchSize}
}
