package dkls

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// Bounds for each connection.
const (
	// Bob keeps a reserve of correlations even while he is busy. It starts at one batch and grows by one with each usesPerGrowth
	// correlations from OT, so an idle connection costs little, and growth adds little to a sudden load. While package supply can
	// run, it stops at maxPoolSize.
	maxPoolSize   = 256
	usesPerGrowth = 8
	// Without package supply, a channel may have baseWindowSize batches outstanding, which is 6 MB, or as many as it delivers in
	// windowRoundTripCount round trips and processingTime. The window grows only while a batch takes less than that, so both are twice
	// what the digit VOLE needs on a busy node. maxWindowSize is 38 MB, which a link's send queue can hold.
	baseWindowSize, maxWindowSize = 8, 48
	windowRoundTripCount          = 4
	processingTime                = 7 * TickInterval
	// While package supply can run, a channel keeps only as many batches outstanding as it delivers in
	// windowDuration. More would queue ahead of the supply, whose runs need two round trips through those queues.
	windowDuration = 400 * time.Millisecond
	// rateWeight is the weight of one batch in a channel's mean rate.
	rateWeight = 0.25
)

// peer is the state of one connection.
type peer struct {
	node     party.NodeID
	supplier *supply.Supplier
	// minRoundTrip is zero until a round trip is known.
	minRoundTrip time.Duration

	// This node as Alice. withoutGadget holds her unfinished batches of the digit VOLE, oldest first.
	aliceChannel  *aliceChannel
	aliceQueue    channelQueue
	withoutGadget []batchOutput

	// This node as Bob. waiting holds the sessions that lack a correlation.
	pool     *pool
	bobQueue channelQueue
	waiting  []*Session
	// restartCount counts the timeouts since the pool last received a batch.
	restartCount int

	// earlyPackets holds the first message of each session that has not started here yet.
	earlyPackets *simplelru.LRU[SessionID, packet]
	// earlyMemberCount is the number of bodies in earlyPackets, at most MaxOpenMembers.
	earlyMemberCount int
}

// pool schedules the batches of Bob's channel.
type pool struct {
	channel       *bobChannel
	receivedCount int
	progressTick  uint64
	// requests holds the outstanding batches, oldest first.
	requests []batchRequest
	// unacknowledged holds those of the digit VOLE whose gadget is sent.
	unacknowledged []batchOutput
	// rate is the most correlations a second that the channel has lately delivered, or zero before its first batch.
	rate  float64
	pacer refillPacer
}

// batchRequest holds the tick at which Bob requested a batch, and the outstanding batches including that one.
type batchRequest struct {
	tick             uint64
	outstandingCount int
}

// completeRequest removes the oldest request, and measures the rate at which it was served. Its VOLE has needed roundTripCount round trips.
func (p *pool) completeRequest(tick uint64, roundTrip time.Duration, roundTripCount int) {
	request := p.requests[0]
	p.requests = slices.Delete(p.requests, 0, 1)
	duration := time.Duration(max(1, tick-request.tick)) * TickInterval
	rate := float64(request.outstandingCount*batchSize) / duration.Seconds()
	if p.receivedCount > 0 { // The first batch has waited for the base OTs.
		if duration < computeWindowTime(roundTrip) { // Without a queue, a low rate only shows a low demand.
			rate = max(rate, p.rate)
		}
		rate = p.rate + rateWeight*(rate-p.rate)
		p.pacer.recordBatch(tick, duration-time.Duration(roundTripCount)*roundTrip)
	}
	p.rate, p.receivedCount, p.progressTick = rate, p.receivedCount+batchSize, tick
}

// countBatchesIn returns the number that the channel delivers in duration.
func (p *pool) countBatchesIn(duration time.Duration) int {
	return int(p.rate*duration.Seconds()) / batchSize
}

func computeWindowTime(roundTrip time.Duration) time.Duration {
	return windowRoundTripCount*roundTrip + processingTime
}

func (p *peer) computeWindowSize() int {
	return min(max(p.pool.countBatchesIn(computeWindowTime(p.minRoundTrip)), baseWindowSize), maxWindowSize)
}

// computeReserve returns the number of correlations that Bob keeps ready. Without package supply it covers a whole window, so a session
// waits only if OT is at its limit. Otherwise the wait would lower the admitted load, from which the rate of OT is measured.
func (p *peer) computeReserve() int {
	limit := maxPoolSize
	if !p.supplier.HasContributors(p.node) {
		limit = max(limit, p.computeWindowSize()*batchSize)
	}
	return min(batchSize+max(0, p.pool.receivedCount-batchSize)/usesPerGrowth, limit)
}

func (e *Engine) newPeer(node party.NodeID) *peer {
	p := &peer{node: node, supplier: e.supplier, aliceChannel: new(aliceChannel)}
	e.initializeChannel(&p.aliceChannel.channelState, channelEnds{alice: e.self, bob: node})
	p.earlyPackets = newEarlyStore(func(_ SessionID, early packet) { p.earlyMemberCount -= early.countMembers() })
	return p
}

func (e *Engine) initializeChannel(c *channelState, ends channelEnds) {
	c.ends, c.random, c.allowsDigits = ends, e.random.fork(), e.allowsDigits
}

// restartPool discards Bob's partial batch, which Alice may have lost, and starts a new channel.
func (e *Engine) restartPool(p *peer) {
	e.supplier.DropPartialBatch(p.node)
	p.pool = &pool{channel: new(bobChannel)}
	e.initializeChannel(&p.pool.channel.channelState, channelEnds{alice: p.node, bob: e.self})
	e.requestBatches(p, batchSize, 1)
}

// refillPool requests the correlations that the waiting sessions and the next ones need.
func (e *Engine) refillPool(p *peer) {
	targetCount := p.computeReserve() + p.countWaitingMembers()
	switch {
	case e.supplier.CountUnusableCorrelations(p.node) >= targetCount: // The peer may never send its inventory.
	case !e.supplier.HasContributors(p.node): // windowDuration can be too short to fill the link, so OT alone ignores it.
		e.requestBatches(p, targetCount, p.computeWindowSize())
	case !e.supplier.HasBatch(p.node):
		e.requestBatches(p, targetCount, min(1+p.pool.countBatchesIn(windowDuration), p.computeWindowSize()))
	}
}

// requestBatches requests batches until they bring the correlation pool for p to targetCount, or until windowSize are outstanding.
func (e *Engine) requestBatches(p *peer, targetCount, windowSize int) {
	pool, missingCount := p.pool, targetCount-e.supplier.CountCorrelations(p.node)
	for len(pool.requests) < windowSize && len(pool.requests)*batchSize < missingCount {
		if len(pool.requests) == 0 {
			pool.progressTick = e.tickCount
		}
		pool.requests = append(pool.requests, batchRequest{tick: e.tickCount, outstandingCount: len(pool.requests) + 1})
		e.enqueueStep(p, &p.bobQueue, &channelStep{run: pool.channel.requestBatch})
	}
}

// isBacklogged reports whether a further session would spend over a third of its Timeout waiting for OT. The six channels
// of a round would then serve different sessions, and few of those would finish.
func (p *peer) isBacklogged() bool {
	return p.pool.rate > 0 && float64(p.countWaitingMembers()) > p.pool.rate*Timeout.Seconds()/3 && !p.supplier.HasContributors(p.node)
}
