package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

const (
	// The budget grows by one hedge each hedgeInterval and by one for each roundsPerHedge finished rounds,
	// up to maxSavedHedges. Hedges and rounds count once for each of their members.
	hedgeInterval  = 10 * time.Millisecond
	roundsPerHedge = 10
	maxSavedHedges = 1024
	// A round whose signers have no pooled correlations sends about emptyPoolCostFactor times as many bytes,
	// so hedging it costs that many hedges.
	emptyPoolCostFactor = 50

	// A round counts as lost once another has finished that started lossMargin or more after it.
	lossMargin = 500 * time.Millisecond
	// queueTimeout is how long a round may wait at signers that have finished no other round lately.
	queueTimeout = time.Second
	// retryProbeInterval is the time between a node's repeated rounds with signers that have stopped finishing any.
	retryProbeInterval = 100 * time.Millisecond
	// prohibitiveCost exceeds a full budget.
	prohibitiveCost = (maxSavedHedges + 1) * hedgeInterval
)

// computeHedgeCost returns the cost of hedging r. If no other operator can sign, an interactive round that
// may still be queued is not hedged: the hedge would wait behind it, and use pooled correlations that cannot be replaced.
func (c *Coordinator) computeHedgeCost(id scheme.ID, r *round, areSignersSlow bool) time.Duration {
	budget, view := &c.service.hedgeBudgets[id], c.service.config.Peers.GetView()
	areConnected := view.AreConnected(r.signers[:])
	eligible := view.GetShard(c.config.Shard).Signers.FindSigners(c.service.config.Self.Operator()) &^ c.service.config.Bans.Get()
	hasOtherSigner := eligible&^r.requests[0].Signers != 0
	if id.IsInteractive() && areConnected && !hasOtherSigner && budget.isRoundQueued(r, c.now) {
		return prohibitiveCost
	}
	cost := budget.computeCost(r, areConnected && !areSignersSlow, !id.UsesCorrelationPool() || view.HaveCorrelations(r.signers[:]), c.now)
	return min(cost*time.Duration(r.block.phaseCounts[phaseSigning]), maxSavedHedges*hedgeInterval)
}

// hedgeBudget is a token bucket that bounds a node's hedges in one scheme. A hedge is a further round for a
// block whose latest round has timed out. Rounds are mostly slow for lack of CPU, so hedging them all would
// deepen an overload; the budget allows about a tenth more rounds. A cost is expressed as the time that the
// bucket needs to refill by that much.
//
// It is safe for concurrent use. Shards that check it at once may each exceed it by one hedge.
type hedgeBudget struct {
	// fullAt is the monotonic time at which the budget is full again.
	fullAt atomic.Int64
	// finishedStart is the start of the round that finished last.
	finishedStart atomic.Int64
	// lastRounds holds the start and the end of the round that each set of signers finished last.
	lastRounds [cluster.AllOperators + 1]struct{ startedAt, finishedAt atomic.Int64 }
	// nextRetryProbe holds the earliest time of the next probe of each set of signers.
	nextRetryProbe [cluster.AllOperators + 1]atomic.Int64
}

// computeCost returns the cost of hedging r, which is zero if r is stuck, or waits for a degraded signer.
func (b *hedgeBudget) computeCost(r *round, areSignersHealthy, hasCorrelations bool, now time.Duration) time.Duration {
	if !areSignersHealthy || b.isRoundLost(r, now) {
		return 0
	}
	if !hasCorrelations {
		return emptyPoolCostFactor * hedgeInterval
	}
	return hedgeInterval
}

// isRoundLost reports whether r is stuck rather than slow. A round is stuck if a message between two of its
// signers was lost, which the coordinator cannot see. It infers the loss when a much later round has finished,
// because a lack of CPU would have delayed that round too. A burst may have no much later round, so after queueTimeout
// any later one suffices. The exception is a slow link between r's signers, which shows in that they are still
// finishing earlier rounds.
func (b *hedgeBudget) isRoundLost(r *round, now time.Duration) bool {
	lead := time.Duration(b.finishedStart.Load()) - r.startedAt
	return (lead >= lossMargin || lead > 0 && now-r.startedAt > queueTimeout) && !b.areSignersBehind(r, now)
}

// isRoundQueued reports whether r may still be waiting at its signers.
func (b *hedgeBudget) isRoundQueued(r *round, now time.Duration) bool {
	return !b.isRoundLost(r, now) && (now-r.startedAt < queueTimeout || b.areSignersBehind(r, now))
}

// areSignersBehind reports whether r's signers are finishing rounds that started before it, or soon after.
func (b *hedgeBudget) areSignersBehind(r *round, now time.Duration) bool {
	last := &b.lastRounds[r.requests[0].Signers]
	return time.Duration(last.startedAt.Load())-r.startedAt < lossMargin && now-time.Duration(last.finishedAt.Load()) < lossMargin
}

func (b *hedgeBudget) hasFinishedSince(signers cluster.OperatorSet, start time.Duration) bool {
	return time.Duration(b.lastRounds[signers].finishedAt.Load()) > start
}

// allowRetry reports whether a round may be repeated with the same signers after it was abandoned at abandonedAt.
// Until they finish another round, it allows only a probe in each retryProbeInterval, because each attempt uses pooled correlations.
func (b *hedgeBudget) allowRetry(signers cluster.OperatorSet, abandonedAt, now time.Duration) bool {
	if b.hasFinishedSince(signers, abandonedAt) {
		return true
	}
	next := b.nextRetryProbe[signers].Load()
	return int64(now) >= next && b.nextRetryProbe[signers].CompareAndSwap(next, int64(now+retryProbeInterval))
}

func (b *hedgeBudget) canAfford(cost, now time.Duration) bool {
	return cost == 0 || max(0, time.Duration(b.fullAt.Load())-now)+cost <= maxSavedHedges*hedgeInterval
}

func (b *hedgeBudget) spend(cost, now time.Duration) {
	for cost > 0 {
		if fullAt := b.fullAt.Load(); b.fullAt.CompareAndSwap(fullAt, max(fullAt, int64(now))+int64(cost)) {
			return
		}
	}
}

func (b *hedgeBudget) recordFinishedRound(r *round, now time.Duration) {
	b.fullAt.Add(-int64(hedgeInterval/roundsPerHedge) * int64(len(r.members)))
	b.finishedStart.Store(int64(r.startedAt))
	last := &b.lastRounds[r.requests[0].Signers]
	last.startedAt.Store(int64(r.startedAt))
	last.finishedAt.Store(int64(now))
}
