package supply

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

const (
	// Demand is measured over windows of demandWindow, and its peak halves in peakHalfLife.
	demandWindow      = 5 * time.Second
	demandWindowTicks = uint64(demandWindow / TickInterval)
	peakHalfLife      = time.Hour
)

// demand estimates how many correlations this node would need with a peer if both signed every payment of
// the shards that they share, as they must when two other operators are down.
type demand struct {
	windowCount int
	// peakRate is in payments a second. reportedRate is the peer's peakRate for this node.
	peakRate, reportedRate float64
	// targetBatches is the pool's target size.
	targetBatches int
	// otAllowance is the number of batches from OT for which this node has memory. The peer was last told
	// sentOTAllowance, and its own is reportedOTAllowance.
	otAllowance, sentOTAllowance, reportedOTAllowance int
	// allowance is the peer's part of the maxBatches that this node holds as Alice for its operator, and reportedAllowance this node's part at the peer.
	allowance, reportedAllowance int
}

// AddDemand counts payments that this node and peer could have signed together, whoever did sign them.
func (s *Supplier) AddDemand(peer party.NodeID, paymentCount int) {
	if index, isPresent := s.locatePeer(peer); isPresent {
		s.peers[index].demand.windowCount += paymentCount
	}
}

// SetCosigners takes the nodes that vote in a shard in which this node votes. The demand for any other node
// passes to those of its operator, which have taken over its replicas.
func (s *Supplier) SetCosigners(nodes []party.NodeID) {
	for _, former := range s.peers {
		if former.sharesNoShard = !slices.Contains(nodes, former.node); !former.sharesNoShard {
			continue
		}
		for _, p := range s.peers {
			if p.node.Operator() == former.node.Operator() && slices.Contains(nodes, p.node) {
				p.demand.peakRate = max(p.demand.peakRate, former.demand.peakRate)
			}
		}
		former.demand.peakRate, former.demand.windowCount = 0, 0
	}
}

// updateDemand runs on each tick.
func (s *Supplier) updateDemand() {
	s.adoptReportedRates()
	for _, p := range s.peers {
		d := &p.demand
		d.peakRate = max(d.peakRate, float64(d.windowCount)/demandWindow.Seconds())
		if s.tickCount%demandWindowTicks == 0 {
			decay := math.Exp2(-demandWindow.Seconds() / peakHalfLife.Seconds())
			d.peakRate, d.reportedRate, d.windowCount = d.peakRate*decay, d.reportedRate*decay, 0
			s.sendDemand(p)
		}
	}
}

// adoptReportedRates restores a peak from before this node's start, or from before it took over its replicas.
// Each operator votes in each of this node's shards, so the reports of honest operators have about equal totals.
// None counts for more than the third-highest total, or else two operators could claim the others' capacity.
func (s *Supplier) adoptReportedRates() {
	var totals [party.OperatorCount]float64
	for _, p := range s.peers {
		totals[p.node.Operator()-1] += p.demand.reportedRate
	}
	sorted := totals
	slices.Sort(sorted[:])
	for _, p := range s.peers {
		if rate := p.demand.reportedRate; rate > 0 && !p.sharesNoShard {
			//guard:effect S8 TestTwoOperatorsCannotRaiseTheDemand
			rate *= min(1, sorted[party.OperatorCount-party.Threshold]/totals[p.node.Operator()-1])
			p.demand.peakRate = max(p.demand.peakRate, rate)
		}
	}
}

func (s *Supplier) sendDemand(p *peer) {
	if count := uint64(p.demand.peakRate * demandWindow.Seconds()); count > 0 && p.isConnected {
		p.demand.sentOTAllowance = p.demand.otAllowance
		s.sendMessage(p.node, kindDemand, binary.BigEndian.AppendUint64(nil, count),
			binary.BigEndian.AppendUint32(nil, uint32(p.demand.otAllowance)), binary.BigEndian.AppendUint32(nil, uint32(p.demand.allowance)))
	}
}

func (d *demand) handleReport(content body) {
	d.reportedRate = float64(binary.BigEndian.Uint64(content.readBytes(8))) / demandWindow.Seconds()
	d.reportedOTAllowance = int(binary.BigEndian.Uint32(content.readBytes(4)))
	d.reportedAllowance = int(min(binary.BigEndian.Uint32(content), maxBatches))
}
