package shard

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

const (
	// maxIdleInputDelay is the mean delay of the node's shards up to which it has idle time to refill its correlation pool by OT.
	maxIdleInputDelay = 2 * time.Millisecond

	// Without pooled correlations, a payment should take otRoundTripCount round trips and otQueueingDelay, but at most maxOTLatency.
	// It needs five round trips, and the rest keeps the OT channels busy.
	otRoundTripCount = 6
	otQueueingDelay  = 250 * time.Millisecond
	maxOTLatency     = 1300 * time.Millisecond
	minOTWindow      = 4
)

// GetPaymentLimit estimates the largest number of a chain's payments that this node should have admitted and unfinished. It is
// math.MaxInt unless signing is limited by OT. A window that has been measured with pooled correlations would then be far too large.
func (s *Set) GetPaymentLimit(chain api.Chain) int {
	view, correlationPool := s.Peers.GetView(), s.GetCorrelationPoolStatus()
	if !scheme.GetByChain(chain).UsesCorrelationPool() || !view.IsCorrelationPoolExhausted || correlationPool == nil {
		return math.MaxInt
	}
	return s.computeOTWindow(view, correlationPool.Peers)
}

// GetPaymentCeiling returns the number of a chain's unfinished payments that OT and the rest of a stalled correlation pool can
// serve in time, or math.MaxInt. It falls with that pool, because a payment in the log cannot be shed once the pool is empty.
func (s *Set) GetPaymentCeiling(chain api.Chain) int {
	view, correlationPool := s.Peers.GetView(), s.GetCorrelationPoolStatus()
	if !scheme.GetByChain(chain).UsesCorrelationPool() || correlationPool == nil || !correlationPool.IsStalled && !lacksOperator(view) {
		return math.MaxInt
	}
	ownCounts := make(map[cluster.NodeID]int, len(correlationPool.Peers))
	for _, peer := range correlationPool.Peers {
		ownCounts[peer.Node] = peer.PooledCount
	}
	// The view shows an empty pool up to a status interval late. From then on, GetPaymentLimit applies.
	pooledCount := view.CountPooledPayments(s.config.Self, ownCounts)
	if pooledCount == math.MaxInt || pooledCount == 0 && view.IsCorrelationPoolExhausted {
		return math.MaxInt
	}
	return max(s.computeOTWindow(view, correlationPool.Peers), int(float64(pooledCount)*s.computeLoadShare(view)))
}

// lacksOperator shows a paused operator before the pool's supply is late.
func lacksOperator(view *peers.View) bool {
	var responsive cluster.OperatorSet
	for i := range view.Peers {
		if peer := &view.Peers[i]; peer.IsResponsive {
			responsive = responsive.With(peer.ID.Operator())
		}
	}
	return responsive != cluster.AllOperators
}

// computeOTWindow returns the number of this node's payments that keeps OT busy.
func (s *Set) computeOTWindow(view *peers.View, pools []dkls.PeerPool) int {
	var roundTrip time.Duration
	for _, peer := range pools {
		roundTrip = max(roundTrip, peer.MinRoundTrip)
	}
	latency := min(otRoundTripCount*roundTrip+otQueueingDelay, maxOTLatency)
	return minOTWindow + int(estimateOTRate(view, s.config.Self, pools)*latency.Seconds()*s.computeLoadShare(view))
}

// estimateOTRate returns the payments a second for which this node gets correlations with the best two other operators.
func estimateOTRate(view *peers.View, self cluster.NodeID, pools []dkls.PeerPool) float64 {
	var rates [cluster.OperatorCount]float64
	var responsive, exhausted cluster.OperatorSet
	for _, correlationPool := range pools {
		if peer, operator := view.GetPeer(correlationPool.Node), correlationPool.Node.Operator(); peer != nil && peer.IsResponsive {
			rates[operator-1] += correlationPool.OTRate
			// A round needs both directions of a pair, and after a restart often only the peer's is exhausted.
			if responsive = responsive.With(operator); correlationPool.IsExhausted || !view.HaveCorrelations([]cluster.NodeID{self, correlationPool.Node}) {
				exhausted = exhausted.With(operator)
			}
		}
	}
	// With two operators that are not depleted, the exhausted pair is theirs, and this node's own channels are the best estimate.
	if supplied := responsive &^ exhausted; supplied.Len() == 1 {
		for operator := range supplied.All() {
			rates[operator-1] = math.Inf(1)
		}
	}
	slices.Sort(rates[:])
	return rates[len(rates)-(cluster.Threshold-1)]
}

// computeLoadShare returns the part that this node leads of the requests for which it may sign. Other leaders use its
// OT channels for the rest. A leader can always grow to the part of one of three.
func (s *Set) computeLoadShare(view *peers.View) float64 {
	self, ownLoad, totalLoad := s.config.Self, 1.0, 1.0
	for id := range cluster.Shard(view.GetShardCount()) {
		if shard := view.GetShard(id); shard.Voters[self.Operator()-1] == self {
			if totalLoad += float64(shard.Load); shard.Leader == self {
				ownLoad += float64(shard.Load)
			}
		}
	}
	return max(ownLoad/totalLoad, 1.0/cluster.Threshold)
}

func (s *Set) listLowCorrelationPools() (scarce []peerproto.LowCorrelationPool) {
	if correlationPool := s.GetCorrelationPoolStatus(); correlationPool != nil {
		for _, peer := range correlationPool.Peers {
			report := peerproto.LowCorrelationPool{Node: peer.Node, CountBits: uint8(bits.Len(uint(peer.PooledCount)))}
			if !peer.IsExhausted {
				report.Level = uint8(1 + bits.Len(uint(peer.Cover.Seconds())))
			}
			if peer.IsExhausted || peer.IsStalled {
				scarce = append(scarce, report)
			}
		}
	}
	return scarce
}

func (s *Set) getCorrelationPoolSettings() supply.Settings {
	return supply.Settings{
		MaxCorrelationPoolBytes: s.config.Tuning.MaxCorrelationPoolBytes, TargetCover: s.config.Tuning.CorrelationPoolCover,
		Disk: s.config.CorrelationDisk, GetSpareFraction: s.SpareCapacity.GetFraction, AllowsDigitVOLE: s.config.Tuning.AllowsDigitVOLE,
	}
}

func (s *Set) tickCorrelationPool() {
	s.signer.Tick(s.listCosigners, s.Peers.GetView(), s.meter.latestInput <= maxIdleInputDelay && s.SpareCapacity.GetFraction() == 1)
}

// GetCorrelationPoolStatus describes the pool of ECDSA correlations. It returns nil if the node has had no use for one.
func (s *Set) GetCorrelationPoolStatus() *dkls.CorrelationPoolStatus {
	return s.signer.GetCorrelationPoolStatus()
}

// listCosigners returns the voters of the shards in which this node votes.
func (s *Set) listCosigners() (nodes []cluster.NodeID) {
	for _, shard := range s.shards {
		voters := shard.GetStatus().Voters
		for _, voter := range voters {
			if voters[s.config.Self.Operator()-1] == s.config.Self && !slices.Contains(nodes, voter) {
				nodes = append(nodes, voter)
			}
		}
	}
	return nodes
}
