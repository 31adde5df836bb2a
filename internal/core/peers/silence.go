package peers

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// recordStatusGap takes the time between two statuses. One outage, however long, counts for little.
func (p *Peer) recordStatusGap(gap time.Duration) {
	p.meanLateness += (min(max(0, gap-StatusInterval), silenceTimeout) - p.meanLateness) / 16
}

// computeExpectedSilence returns View.ExpectedSilence. It takes the most punctual quorum, so two operators cannot raise it.
func computeExpectedSilence(peers []Peer, self cluster.Operator) time.Duration {
	// Statuses that were held up arrive together, and only the first of them is late.
	const peakToMeanRatio = 8
	lateness := newRoundTrips()
	for _, peer := range peers {
		lateness.add(peer.ID.Operator(), peer.meanLateness)
	}
	if quorum := lateness.getQuorum(self); quorum < maxRoundTrip {
		return min(peakToMeanRatio*quorum, maxRoundTrip)
	}
	return 0
}

// computeExpectedStall returns View.ExpectedStall. Every 10 s, TCP BBR waits a round trip for the data in flight,
// and sends only four packets in the next. Unresponsive peers count, because all links may stall at once.
func computeExpectedStall(peers []Peer, self cluster.Operator) time.Duration {
	nearest := newRoundTrips()
	for _, peer := range peers {
		if peer.RoundTrip != 0 {
			nearest.add(peer.ID.Operator(), peer.RoundTrip)
		}
	}
	if quorum := nearest.getQuorum(self); quorum < maxRoundTrip {
		return quorum * 5 / 2
	}
	return 0
}

// getMaxSilence returns how long a working peer may be silent for either reason.
func (v *View) getMaxSilence() time.Duration { return max(v.ExpectedSilence, v.ExpectedStall) }

// ComputeQuorumLatency returns the third-lowest of the operators' reported latencies, up to a second.
// It is zero if fewer than three operators respond.
func (v *View) ComputeQuorumLatency() time.Duration {
	if v.GetResponsiveOperators().Len() < cluster.Threshold {
		return 0
	}
	latencies := newRoundTrips()
	for _, peer := range v.Peers {
		if peer.IsResponsive {
			latencies.add(peer.ID.Operator(), peer.Status.Latency)
		}
	}
	slices.Sort(latencies[:])
	return latencies[cluster.Threshold-1]
}
