package dkls

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/internal/crypto/supply"
)

const (
	// maxQueuedSteps bounds the unfinished steps and batches of a channel. An honest peer stays below it.
	maxQueuedSteps = 2*maxWindowSize + 32
	// A job runs up to maxStepsPerJob steps. On a busy node it waits for a core ten times as long as one step takes.
	maxStepsPerJob = 16
	// maxRunningBatches keeps a burst of batches from taking every core. The shards' delay would then lower the admitted load.
	maxRunningBatches = 2
)

// channelQueue runs the steps of one side of a channel one at a time, and the VOLEs of its batches at once. Both end in order.
type channelQueue struct {
	// The first of steps belongs to a running job.
	steps   []*channelStep
	batches []*queuedBatch
	// The first startedCount of batches have a job, of which runningCount are incomplete.
	startedCount, runningCount int
}

type channelStep struct {
	run    func() channelOutput
	output channelOutput
	// storeBatch gets the result of output.multiply.
	storeBatch func(batchOutput)
	// isSlow marks the base OTs, which have a job of their own.
	isSlow bool
}

type queuedBatch struct {
	multiply func() batchOutput
	output   batchOutput
	store    func(batchOutput)
	isDone   bool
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
	step := &channelStep{storeBatch: storeBatch, isSlow: isReply || kind == kindBaseOffer || kind == kindDigitOffer}
	step.run = func() channelOutput {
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
	}
	e.enqueueStep(from, queue, step)
	return nil
}

func (e *Engine) enqueueStep(p *peer, queue *channelQueue, step *channelStep) {
	if queue.steps = append(queue.steps, step); len(queue.steps) == 1 {
		e.startSteps(p, queue)
	}
}

func (e *Engine) startSteps(p *peer, queue *channelQueue) {
	steps := slices.Clone(queue.steps[:min(len(queue.steps), maxStepsPerJob)])
	if index := slices.IndexFunc(steps, func(step *channelStep) bool { return step.isSlow }); index >= 0 {
		steps = steps[:max(index, 1)]
	}
	job := &Job{Owner: p.node.Operator(), IsSlow: steps[0].isSlow}
	job.run = func() {
		for _, step := range steps {
			step.output = step.run()
		}
	}
	job.complete = func() { e.completeChannelSteps(p, queue, steps) }
	e.output.Jobs = append(e.output.Jobs, job)
}

func (e *Engine) completeChannelSteps(p *peer, queue *channelQueue, steps []*channelStep) {
	var err error
	for _, step := range steps {
		err = cmp.Or(err, step.output.err)
	}
	if !e.acceptResult(p, err) {
		return
	}
	if queue.steps = slices.Delete(queue.steps, 0, len(steps)); len(queue.steps) > 0 {
		e.startSteps(p, queue)
	}
	for _, step := range steps {
		for _, reply := range step.output.packets {
			e.sendPacket(p.node, reply)
		}
		if step.output.multiply != nil {
			queue.batches = append(queue.batches, &queuedBatch{multiply: step.output.multiply, store: step.storeBatch})
		}
	}
	e.startBatches(p, queue)
}

func (e *Engine) startBatches(p *peer, queue *channelQueue) {
	for queue.startedCount < len(queue.batches) && queue.runningCount < maxRunningBatches {
		batch := queue.batches[queue.startedCount]
		queue.startedCount, queue.runningCount = queue.startedCount+1, queue.runningCount+1
		e.output.Jobs = append(e.output.Jobs, &Job{
			Owner: p.node.Operator(), run: func() { batch.output = batch.multiply() }, complete: func() { e.completeBatch(p, queue, batch) },
		})
	}
}

// completeBatch stores a batch only after the earlier ones, so nothing that follows a failed check has an effect.
func (e *Engine) completeBatch(p *peer, queue *channelQueue, batch *queuedBatch) {
	if !e.acceptResult(p, batch.output.err) {
		return
	}
	batch.isDone, queue.runningCount = true, queue.runningCount-1
	e.startBatches(p, queue)
	//guard:require S10 TestBatchAfterAFailedCheckHasNoEffect only=isDone
	for len(queue.batches) > 0 && queue.batches[0].isDone {
		oldest := queue.batches[0]
		queue.batches, queue.startedCount = slices.Delete(queue.batches, 0, 1), queue.startedCount-1
		oldest.store(oldest.output)
	}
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
		e.storeBobCorrelations(p, output.bobCorrelations, 1)
	}
}

func (e *Engine) storeBobCorrelations(p *peer, correlations []bobCorrelation, roundTripCount int) {
	for _, correlation := range correlations {
		e.supplier.StoreAsBob(p.node, &supply.BobCorrelation{ID: supply.ID(correlation.id), B: correlation.b, D: correlation.d})
	}
	clear(correlations)
	p.pool.completeRequest(e.tickCount, p.minRoundTrip, roundTripCount)
	p.restartCount = 0
	e.serveWaitingSessions(p)
}
