package dkls

import (
	"slices"

	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// maxQueuedSteps bounds the unfinished steps and batches of a channel. An honest peer stays below it.
const maxQueuedSteps = 4 * maxWindowSize

// channelQueue runs the steps of one side of a channel one at a time, and the VOLEs of its batches at once. Both end in order.
type channelQueue struct {
	// The first of steps is the running one.
	steps   []*Job
	batches []*queuedBatch
}

type queuedBatch struct {
	output batchOutput
	store  func(batchOutput)
	isDone bool
}

func (q *channelQueue) countJobs() int { return len(q.steps) + len(q.batches) }

// handleChannelPacket does not retain message.
func (e *Engine) handleChannelPacket(from *peer, message packet) error {
	queue, handle, storeBatch := &from.aliceQueue, from.aliceChannel.handlePacket, func(output batchOutput) { e.storeAliceBatch(from, output) }
	kind, pool := message.getKind(), from.pool
	isReply := kind == kindBaseReply || kind == kindDigitReply
	if isReply || kind == kindMultiply || kind == kindDigitMultiply {
		queue, handle, storeBatch = &from.bobQueue, pool.channel.handlePacket, func(output batchOutput) { e.storeBobBatch(from, pool, output) }
	}
	if queue.countJobs() >= maxQueuedSteps {
		return wrapPeerError(from.node, ErrOverloaded)
	}
	p := packet(append(allocateMessage(len(message))[:0], message...))
	job := e.enqueueStep(from, queue, storeBatch, func() channelOutput {
		output := handle(p)
		if multiply := output.multiply; multiply == nil {
			ReleaseMessage(p)
		} else {
			output.multiply = func() batchOutput {
				defer ReleaseMessage(p)
				return multiply()
			}
		}
		return output
	})
	job.IsSlow = isReply || kind == kindBaseOffer || kind == kindDigitOffer
	return nil
}

// enqueueStep schedules one step of a channel. storeBatch gets the result of its VOLEs, if it has any.
func (e *Engine) enqueueStep(p *peer, queue *channelQueue, storeBatch func(batchOutput), step func() channelOutput) *Job {
	var output channelOutput
	job := &Job{Owner: p.node.Operator(), run: func() { output = step() }}
	job.complete = func() {
		if !e.acceptResult(p, output.err) {
			return
		}
		if queue.steps = slices.Delete(queue.steps, 0, 1); len(queue.steps) > 0 {
			e.output.Jobs = append(e.output.Jobs, queue.steps[0])
		}
		for _, reply := range output.packets {
			e.sendPacket(p.node, reply)
		}
		if output.multiply != nil {
			e.startBatch(p, queue, output.multiply, storeBatch)
		}
	}
	if queue.steps = append(queue.steps, job); len(queue.steps) == 1 {
		e.output.Jobs = append(e.output.Jobs, job)
	}
	return job
}

// startBatch stores a batch only after the earlier ones, so nothing that follows a failed check has an effect.
func (e *Engine) startBatch(p *peer, queue *channelQueue, multiply func() batchOutput, storeBatch func(batchOutput)) {
	batch := &queuedBatch{store: storeBatch}
	queue.batches = append(queue.batches, batch)
	e.output.Jobs = append(e.output.Jobs, &Job{Owner: p.node.Operator(), run: func() { batch.output = multiply() }, complete: func() {
		batch.isDone = e.acceptResult(p, batch.output.err)
		for e.peers[p.node] == p && len(queue.batches) > 0 {
			oldest := queue.batches[0]
			//guard:reject S10 TestBatchAfterAFailedCheckHasNoEffect
			if !oldest.isDone {
				return
			}
			queue.batches = slices.Delete(queue.batches, 0, 1)
			oldest.store(oldest.output)
		}
	}})
}

// acceptResult reports whether p is still connected. A failed check bans the peer even if its connection has closed in the meantime.
func (e *Engine) acceptResult(p *peer, err error) bool {
	if err != nil {
		//guard:effect S10 TestPrecomputationChecksBanThePeer
		e.reportFault(&Fault{Peer: p.node, Err: err})
	}
	return e.peers[p.node] == p
}

func (e *Engine) storeAliceBatch(p *peer, output batchOutput) {
	e.sendPacket(p.node, output.reply)
	if output.reply = nil; output.digitShares != nil {
		p.awaitGadget(output)
	}
	p.storeAliceCorrelations(output.aliceCorrelations)
}

func (p *peer) storeAliceCorrelations(correlations []aliceCorrelation) {
	for _, correlation := range correlations {
		p.supplier.StoreAsAlice(p.node, supply.ID(correlation.id), &supply.AliceCorrelation{A: correlation.a, C: correlation.c})
	}
	clear(correlations)
}

func (e *Engine) storeBobBatch(p *peer, pool *pool, output batchOutput) {
	switch {
	case pool != p.pool:
		clear(output.bobCorrelations)
	case output.reply != nil:
		e.sendPacket(p.node, output.reply)
		output.reply = nil
		pool.unacknowledged = append(pool.unacknowledged, output)
	default:
		e.storeBobCorrelations(p, output.bobCorrelations)
	}
}

func (e *Engine) storeBobCorrelations(p *peer, correlations []bobCorrelation) {
	for _, correlation := range correlations {
		e.supplier.StoreAsBob(p.node, &supply.BobCorrelation{ID: supply.ID(correlation.id), B: correlation.b, D: correlation.d})
	}
	clear(correlations)
	p.pool.completeRequest(e.tickCount, p.minRoundTrip)
	p.restartCount = 0
	e.serveWaitingSessions(p)
}
