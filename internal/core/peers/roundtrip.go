package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// A round trip includes up to queuesPerEnd times the peerproto.NodeStatus.QueueDelay of each of its ends.
const queuesPerEnd = 3

func (p *Peer) recordRoundTrip(sample time.Duration) {
	p.lastingRoundTrip = followMinimum(p.lastingRoundTrip, min(sample, maxLastingRoundTrip))
	sample = min(sample, maxRoundTrip)
	p.RoundTrip = followMinimum(cmp.Or(p.RoundTrip, sample), sample)
	p.lowestRoundTrip = min(cmp.Or(p.lowestRoundTrip, sample), sample)
	p.meanRoundTrip = cmp.Or(p.meanRoundTrip, sample)
	p.meanRoundTrip += (sample - p.meanRoundTrip) / 4
	p.latestRoundTrips = [2]time.Duration{p.latestRoundTrips[1], sample}
}

// followMinimum returns the next estimate. Queueing only adds delay, so it falls at once and rises slowly.
func followMinimum(estimate, sample time.Duration) time.Duration {
	return min(estimate+(sample-estimate)/16, sample)
}

// getRecentRoundTrip is the mean, unless two samples in a row exceed it. A link that has become slow thus shows in two
// statuses. Those prove nothing if working links may stall for longer than silenceTimeout.
func (v *View) getRecentRoundTrip(p *Peer) time.Duration {
	if v.getMaxSilence() > silenceTimeout {
		return p.meanRoundTrip
	}
	return max(p.meanRoundTrip, slices.Min(p.latestRoundTrips[:]))
}

// roundTrips holds one round trip for each operator. maxRoundTrip stands for an unknown one.
type roundTrips [cluster.OperatorCount]time.Duration

func newRoundTrips() (unknown roundTrips) {
	for i := range unknown {
		unknown[i] = maxRoundTrip
	}
	return unknown
}

// add keeps the lowest round trip among the nodes of an operator.
func (r *roundTrips) add(operator cluster.Operator, roundTrip time.Duration) {
	r[operator-1] = min(r[operator-1], roundTrip)
}

// getQuorum returns the time in which self can hear from two other operators.
func (r roundTrips) getQuorum(self cluster.Operator) time.Duration {
	r[self-1] = 0
	slices.Sort(r[:])
	return r[cluster.Threshold-1]
}

// EstimateDistance returns the round trip from self to peer, without the queueing that their loads explain. Under a lasting
// load even the lowest recent samples have waited in queues.
func (v *View) EstimateDistance(self cluster.NodeID, peer *Peer) time.Duration {
	distance := peer.RoundTrip
	for _, end := range [...]*Peer{v.GetPeer(self), peer} {
		if end != nil {
			distance -= queuesPerEnd * min(max(end.Status.QueueDelay, 0), maxRoundTrip)
		}
	}
	return max(distance, peer.lowestRoundTrip)
}

// computeQuorumDistance returns View.QuorumDistance.
func (v *View) computeQuorumDistance(self cluster.NodeID) time.Duration {
	distances := newRoundTrips()
	for i := range v.Peers {
		if peer := &v.Peers[i]; peer.IsResponsive {
			distances.add(peer.ID.Operator(), v.EstimateDistance(self, peer))
		}
	}
	return distances.getQuorum(self.Operator())
}

// computePeakRoundTrip returns View.PeakRoundTrip. It assumes that samples reach as far above their mean as below it.
func computePeakRoundTrip(peers []Peer, self cluster.Operator) time.Duration {
	peaks, lasting := newRoundTrips(), roundTrips(slices.Repeat([]time.Duration{maxLastingRoundTrip}, cluster.OperatorCount))
	var operators cluster.OperatorSet
	for _, peer := range peers {
		if peer.IsResponsive {
			peaks.add(peer.ID.Operator(), max(peer.RoundTrip, 2*peer.meanRoundTrip-peer.RoundTrip))
			lasting.add(peer.ID.Operator(), peer.lastingRoundTrip)
			operators = operators.With(peer.ID.Operator())
		}
	}
	if operators.With(self).Len() < cluster.Threshold {
		return 0
	}
	return max(peaks.getQuorum(self), lasting.getQuorum(self))
}

// ComputeMeanQuorumRoundTrip returns the round trip from self to a quorum, with queueing and retransmissions,
// averaged over the shards in which it reaches one. A peer counts only toward the shards that it holds, and
// only if it hears self: its echo also advances while it does not.
func (v *View) ComputeMeanQuorumRoundTrip(self cluster.NodeID) (_ time.Duration, isKnown bool) {
	own := v.GetPeer(self)
	if own == nil {
		return 0, false
	}
	shards := slices.Repeat([]roundTrips{newRoundTrips()}, len(v.shards))
	for _, peer := range v.Peers {
		if !peer.IsConnectedTo(self) || peer.meanRoundTrip == 0 {
			continue
		}
		for _, status := range peer.Status.Shards {
			if int(status.Shard) < len(shards) {
				shards[status.Shard].add(peer.ID.Operator(), v.getRecentRoundTrip(&peer))
			}
		}
	}
	var sum, count time.Duration
	for _, status := range own.Status.Shards {
		if int(status.Shard) >= len(shards) {
			continue
		}
		if roundTrip := shards[status.Shard].getQuorum(self.Operator()); roundTrip < maxRoundTrip {
			sum, count = sum+roundTrip, count+1
		}
	}
	return sum / max(1, count), count > 0
}

// IsConnectedTo reports whether p is responsive and says that it hears node.
func (p *Peer) IsConnectedTo(node cluster.NodeID) bool {
	return p.IsResponsive && slices.Contains(p.Status.Responsive, node)
}
