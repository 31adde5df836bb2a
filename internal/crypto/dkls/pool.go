package dkls

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// Bounds for each connection.
const (
	// maxPoolSize is the largest number of correlations that Bob keeps ready. A pool starts at one
	// batch and grows by one with each usesPerGrowth uses, so an idle connection costs little, and
	// growth adds little to a sudden load.
	maxPoolSize   = 512
	usesPerGrowth = 8
	// maxOutstandingBatches bounds the bytes in flight to about 6 MB.
	maxOutstandingBatches = 8
	// While package supply can run, a channel keeps only as many batches outstanding as it delivers in
	// windowTicks. More would queue ahead of the supply, whose runs need two round trips through those queues.
	windowTicks = int(400 * time.Millisecond / TickInterval)
	// aliceWindowSize is the number of recent correlations that Alice keeps. Bob uses them in order,
	// so an older one belongs to a session that never started at Alice.
	aliceWindowSize = 8192
	// maxQueuedSteps bounds the unprocessed messages of a channel. An honest peer stays below it.
	maxQueuedSteps = 4 * maxOutstandingBatches
)

// peer is the state of one connection.
type peer struct {
	node     cluster.NodeID
	supplier *supply.Supplier

	// This node as Alice. aliceOrder lists the IDs in the window, oldest first.
	aliceChannel      *aliceChannel
	aliceSteps        stepQueue
	aliceCorrelations map[digest]aliceCorrelation
	aliceOrder        []digest

	// This node as Bob. waiting holds the sessions that lack a correlation.
	pool     *pool
	bobSteps stepQueue
	waiting  []*Session
	// restartCount counts the timeouts since the pool last received a batch.
	restartCount int

	// earlyCommits holds the messages for sessions that have not started here yet.
	earlyCommits *simplelru.LRU[SessionID, []commitBody]
	// earlyCommitCount is the number of bodies in earlyCommits, at most MaxOpenMembers.
	earlyCommitCount int
}

// pool holds Bob's correlations from OT. Bob chooses the correlation for a session because he finishes the
// VOLE last: whatever he has, Alice has too.
type pool struct {
	channel      *bobChannel
	correlations []bobCorrelation
	useCount     int
	progressTick uint64
	// requests holds the outstanding batches, oldest first.
	requests   []batchRequest
	windowSize int
}

// batchRequest holds the tick at which Bob requested a batch, and the outstanding batches including that one.
type batchRequest struct {
	tick             uint64
	outstandingCount int
}

// completeRequest removes the oldest request, and sizes the window by the rate at which it was served.
func (p *pool) completeRequest(tick uint64) {
	request := p.requests[0]
	p.requests = slices.Delete(p.requests, 0, 1)
	duration := max(1, int(tick-request.tick))
	p.windowSize = min(1+request.outstandingCount*windowTicks/duration, maxOutstandingBatches)
}

// stepQueue runs the steps of a channel one at a time, in order. The first job is the running one.
type stepQueue []*Job

func (e *Engine) newPeer(node cluster.NodeID) *peer {
	p := &peer{
		node:              node,
		supplier:          e.supplier,
		aliceChannel:      &aliceChannel{ends: channelEnds{alice: e.self, bob: node}, random: e.random.fork()},
		aliceCorrelations: map[digest]aliceCorrelation{},
	}
	p.earlyCommits = newEarlyStore(func(_ SessionID, commits []commitBody) { p.earlyCommitCount -= len(commits) })
	return p
}

// restartPool discards Bob's correlations, which Alice may have lost, and starts a new channel.
func (e *Engine) restartPool(p *peer) {
	channel := &bobChannel{ends: channelEnds{alice: p.node, bob: e.self}, random: e.random.fork()}
	p.pool = &pool{channel: channel, windowSize: 1}
	e.refillPool(p)
}

func (e *Engine) refillPool(p *peer) {
	pool := p.pool
	targetSize := min(batchSize+pool.useCount/usesPerGrowth, maxPoolSize) + p.countWaitingMembers()
	requestLimit := maxOutstandingBatches
	if e.supplier.HasContributors(p.node) { // The window can be too small to fill the link, so OT alone ignores it.
		requestLimit = pool.windowSize
	}
	for len(pool.requests) < requestLimit &&
		len(pool.correlations)+len(pool.requests)*batchSize < targetSize {
		if len(pool.requests) == 0 {
			pool.progressTick = e.tickCount
		}
		pool.requests = append(pool.requests, batchRequest{tick: e.tickCount, outstandingCount: len(pool.requests) + 1})
		e.enqueueStep(p, &p.bobSteps, pool.channel.requestBatch, func(channelOutput) {})
	}
}

func (e *Engine) handleChannelPacket(from *peer, p packet) error {
	queue, handle, apply := &from.aliceSteps, from.aliceChannel.handlePacket, from.storeAliceCorrelations
	if kind := p.getKind(); kind == kindBaseReply || kind == kindMultiply {
		pool := from.pool
		queue, handle = &from.bobSteps, pool.channel.handlePacket
		apply = func(output channelOutput) { e.storeBobCorrelations(from, pool, output.bobCorrelations) }
	}
	if len(*queue) >= maxQueuedSteps {
		return wrapPeerError(from.node, ErrOverloaded)
	}
	job := e.enqueueStep(from, queue, func() channelOutput {
		defer ReleaseMessage(p)
		return handle(p)
	}, apply)
	job.IsSlow = p.getKind() == kindBaseOffer || p.getKind() == kindBaseReply
	return nil
}

// enqueueStep schedules one step of a channel. A failed check bans the peer even if its connection
// has closed in the meantime.
func (e *Engine) enqueueStep(p *peer, queue *stepQueue, step func() channelOutput, apply func(channelOutput)) *Job {
	var output channelOutput
	job := &Job{Owner: p.node.Operator(), run: func() { output = step() }}
	job.complete = func() {
		if output.err != nil {
			e.reportFault(&Fault{Peer: p.node, Err: output.err})
		}
		if e.peers[p.node] != p {
			return
		}
		if *queue = slices.Delete(*queue, 0, 1); len(*queue) > 0 {
			e.output.Jobs = append(e.output.Jobs, (*queue)[0])
		}
		for _, reply := range output.packets {
			e.sendPacket(p.node, reply)
		}
		apply(output)
	}
	if *queue = append(*queue, job); len(*queue) == 1 {
		e.output.Jobs = append(e.output.Jobs, job)
	}
	return job
}

func (e *Engine) storeBobCorrelations(p *peer, pool *pool, correlations []bobCorrelation) {
	if len(correlations) == 0 || pool != p.pool {
		return
	}
	pool.correlations = append(pool.correlations, correlations...)
	clear(correlations)
	pool.completeRequest(e.tickCount)
	pool.progressTick, p.restartCount = e.tickCount, 0
	e.serveWaitingSessions(p)
}

func (p *peer) storeAliceCorrelations(output channelOutput) {
	for _, correlation := range output.aliceCorrelations {
		if len(p.aliceOrder) == aliceWindowSize {
			delete(p.aliceCorrelations, p.aliceOrder[0])
			p.aliceOrder = p.aliceOrder[1:]
		}
		p.aliceCorrelations[correlation.id] = correlation
		p.aliceOrder = append(p.aliceOrder, correlation.id)
	}
	clear(output.aliceCorrelations)
}
