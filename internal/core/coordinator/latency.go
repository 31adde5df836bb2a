package coordinator

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// probeTimeout is the age at which an unanswered probe becomes a sample, and another may start.
	probeTimeout = time.Second
)

// latencyDecayTime is the time in which an estimate falls halfway to lower samples.
const latencyDecayTime = 100 * time.Millisecond

// A latencyEstimate follows how long one operator's voter takes to receive an entry, store it, apply it and
// answer. That is what a signer does in a round, and every voter does it for every seal, to send its fast
// mask share. Seals and votes therefore serve as probes of all voters, whether they are chosen to sign or not.
//
// The estimate rises to a higher sample at once and falls gradually, because a node that has just stalled
// is likely to stall again.
type latencyEstimate struct {
	peak, sampledAt time.Duration
	// probe is the payment whose fast share is awaited, or zero. Its seal was proposed at probeStartedAt.
	probe          logformat.PaymentID
	probeStartedAt time.Duration
}

func (e *latencyEstimate) addSample(now, sample time.Duration) {
	retained := float64(latencyDecayTime) / float64(latencyDecayTime+now-e.sampledAt)
	e.peak, e.sampledAt = sample+time.Duration(retained*float64(max(0, e.peak-sample))), now
}

// getLatency counts the age of an unanswered probe, so that a stall shows before it has ended.
func (e *latencyEstimate) getLatency(now time.Duration) time.Duration {
	if e.probe == 0 {
		return e.peak
	}
	return max(e.peak, min(now-e.probeStartedAt, probeTimeout))
}

func (e *latencyEstimate) finishProbe(now time.Duration) {
	e.addSample(now, min(now-e.probeStartedAt, probeTimeout))
	e.probe = 0
}

// startProbes makes the first payment that the entry at index seals or pins the probe of each voter that has none. The
// answers are the shares that arrive in shares.
func (c *Coordinator) startProbes(p *payment, shares *shareSet, index uint64, startedAt time.Duration) {
	if c.probedIndex == index {
		return
	}
	c.probedIndex = index
	for operator := range cluster.AllOperators.All() {
		estimate := &c.latencies[operator-1]
		if estimate.probe != 0 && c.now-estimate.probeStartedAt >= probeTimeout {
			estimate.finishProbe(c.now)
		}
		if estimate.probe == 0 {
			estimate.probe, estimate.probeStartedAt = p.open.ID, startedAt
		}
		if shares.holders.Contains(operator) {
			c.answerProbe(operator, p.open.ID)
		}
	}
}

func (c *Coordinator) answerProbe(from cluster.Operator, id logformat.PaymentID) {
	if estimate := &c.latencies[from-1]; estimate.probe == id && id != 0 {
		estimate.finishProbe(c.now)
	}
}

// HasFastQuorum reports whether the fourth voter answers about as soon as the third. Otherwise it is
// quicker to let three run the fork check.
func (c *Coordinator) HasFastQuorum() bool {
	return c.getRanking().fastVoterCount >= cluster.FastThreshold
}

// requestPlainShares asks ahead for the plain mask shares of all payments that are not sealed yet, unless
// their fast shares are expected. One request covers all lower IDs.
func (c *Coordinator) requestPlainShares() {
	hasFailure := c.direct.hasFailedRound
	c.direct.hasFailedRound = false
	if c.plainSharesThrough < c.highestPayment && c.paymentCount > 0 && (hasFailure || !c.HasFastQuorum()) {
		c.plainSharesThrough = c.highestPayment
		for _, voter := range c.status.Voters {
			c.service.config.Network.Send(voter, c.config.Shard, &peerproto.OpenRequest{Payments: []logformat.PaymentID{c.highestPayment}})
		}
	}
}
