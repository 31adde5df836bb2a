package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

const (
	// The window is minWindowSize plus the rounds that finish in windowDuration, so under overload a round
	// takes a little longer than windowDuration.
	minWindowSize  = 8
	windowDuration = 700 * time.Millisecond
	// The admission limit falls while a payment has waited for the window for more than maxWindowWait.
	maxWindowWait = 200 * time.Millisecond
	// On fast links, three nodes without stock sign about 1,000 payments a second, so at maxPaymentLimit each takes about 0.4 s.
	minPaymentLimit, maxPaymentLimit = 4, 128
	// paymentLimitFactor is the ratio of admission limit to window at which one business can just fill the window.
	paymentLimitFactor = 3
)

// roundWindow bounds a node's rounds while no three signers have stock. Rounds beyond the rate of OT would
// time out at their signers after using some of their correlations, and hardly any would finish. The other payments
// wait in their coordinators, and lower the admission limit. It is safe for concurrent use, except for Tick.
type roundWindow struct {
	runningCount atomic.Int64
	// finishedCount and hasLatePayment cover the time since the last tick.
	finishedCount  atomic.Int64
	hasLatePayment atomic.Bool
	// recentCount is the number of finished rounds, with an exponential decay over windowDuration.
	recentCount float64
	// size and paymentLimit are set at each tick.
	size, paymentLimit atomic.Int64
}

// Tick must be called every replica.TickInterval, from one goroutine.
func (s *Service) Tick() {
	w := &s.window
	w.recentCount = w.recentCount*(1-float64(replica.TickInterval)/float64(windowDuration)) + float64(w.finishedCount.Swap(0))
	size, limit := minWindowSize+int64(w.recentCount), w.paymentLimit.Load()
	w.size.Store(size)
	if w.hasLatePayment.Swap(false) {
		w.paymentLimit.Store(max(min(limit-1, paymentLimitFactor*size), minPaymentLimit))
	} else {
		w.paymentLimit.Store(min(limit+1, maxPaymentLimit))
	}
}

// GetUnstockedPaymentLimit returns how many Base payments the node should admit at a time while it has no stock.
func (s *Service) GetUnstockedPaymentLimit() int { return int(s.window.paymentLimit.Load()) }

// isStockExhausted reports whether every round of the scheme in this shard needs OT.
func (c *Coordinator) isStockExhausted(id scheme.ID) bool {
	return c.service.config.Peers.GetView().GetUnstockedOperators(id, c.config.Shard) == cluster.AllOperators
}

// mustWaitForWindow reports whether p, which has no running round, may not start one yet. Each shard may run
// one round beyond the window, so that the node's other shards cannot starve it.
func (c *Coordinator) mustWaitForWindow(p *payment) bool {
	w := &c.service.window
	if c.runningRoundCount == 0 || !c.isStockExhausted(p.getScheme()) || w.runningCount.Load() < w.size.Load() {
		return false
	}
	if c.now-p.phaseStartedAt > maxWindowWait {
		w.hasLatePayment.Store(true)
	}
	return true
}

func (c *Coordinator) addRunningRounds(count int64) {
	c.runningRoundCount += count
	c.service.window.runningCount.Add(count)
}
