package dkls

import (
	"cmp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

const (
	// In each idle tick in which it is the limit, the node's refill rate rises by refillIncrease batches a tick, which is 800
	// correlations a second in each second. Each busy tick multiplies it by refillDecrease.
	refillIncrease = 0.02
	refillDecrease = 0.9

	// maxRefillDelay is the time beyond a round trip that a batch may take while the refill still counts its links
	// and both CPUs as idle.
	maxRefillDelay = 2 * TickInterval
	// If even a single batch takes longer, the refill pauses for refillPauseFactor times its delay.
	refillPauseFactor = 4
	// roundTripDrift lets the minimum round trip follow a longer route, by 60 ms a minute.
	roundTripDrift = TickInterval / 1000
)

// refillPacer keeps the refill of one channel from building queues, in which payments would wait too.
type refillPacer struct {
	// extraCount is the number of batches beyond the first that may be outstanding.
	extraCount int
	resumeTick uint64
}

// recordBatch takes the time beyond a round trip that a batch has taken.
func (r *refillPacer) recordBatch(tick uint64, delay time.Duration) {
	switch {
	case delay <= maxRefillDelay:
		r.extraCount = min(r.extraCount+1, baseWindowSize-1)
	case r.extraCount > 0:
		r.extraCount--
	default:
		r.resumeTick = tick + uint64(refillPauseFactor*delay/TickInterval)
	}
}

// RecordRoundTrip takes the current round trip to node, or zero if that is unknown.
func (e *Engine) RecordRoundTrip(node party.NodeID, roundTrip time.Duration) {
	if p := e.peers[node]; p != nil && roundTrip > 0 {
		p.minRoundTrip = min(roundTrip, cmp.Or(p.minRoundTrip, roundTrip)+roundTripDrift)
	}
}

// hasWaitingSessions reports whether OT delays a session. All channels share the node's uplink and CPUs.
func (e *Engine) hasWaitingSessions() bool {
	for _, p := range e.peers {
		if len(p.waiting) > 0 {
			return true
		}
	}
	return false
}

// RefillCorrelationPool requests correlations by OT for the peers whose correlation pool is low and cannot be replenished otherwise, the smallest
// pool first. Call it after each Tick. isIdle says that the node has CPU time to spare.
func (e *Engine) RefillCorrelationPool(isIdle bool) {
	if !isIdle || e.hasWaitingSessions() {
		e.refillRate *= refillDecrease
		return
	}
	statuses := slices.DeleteFunc(e.supplier.ListPeers(), func(status supply.PeerStatus) bool { return status.CorrelationCount >= status.OTTargetCount })
	slices.SortStableFunc(statuses, func(a, b supply.PeerStatus) int { return cmp.Compare(a.Cover, b.Cover) })
	e.refillCredit = min(e.refillCredit, 1) + e.refillRate
	for _, status := range statuses {
		if p := e.peers[status.Node]; e.tickCount >= p.pool.pacer.resumeTick {
			outstandingCount := len(p.pool.requests)
			e.requestBatches(p, status.OTTargetCount, min(1+p.pool.pacer.extraCount, outstandingCount+int(e.refillCredit)))
			e.refillCredit -= float64(len(p.pool.requests) - outstandingCount)
		}
	}
	if e.refillCredit < 1 {
		e.refillRate += refillIncrease
	}
}
