package dkls

import "slices"

// A batch of the digit VOLE ends with two small messages (steps 6 and 7 of journal/digit-vole.md):
//
//	Bob → Alice  gadget           once the batch has passed its checks
//	Alice → Bob  acknowledgement  once she has stored her halves, so that no commit can name one too early

// awaitGadget keeps Alice's shares. An honest Bob has at most maxWindowSize such batches, besides older ones of an abandoned channel.
func (p *peer) awaitGadget(output batchOutput) {
	//guard:reject I7 TestAliceBoundsTheBatchesWithoutAGadget
	if p.withoutGadget = append(p.withoutGadget, output); len(p.withoutGadget) > maxWindowSize {
		p.eraseOldestShares()
	}
}

func (p *peer) eraseOldestShares() {
	digitBatches.Release(p.withoutGadget[0].digitShares)
	p.withoutGadget = slices.Delete(p.withoutGadget, 0, 1)
}

// handleGadget completes one of Alice's batches, and erases the earlier ones.
func (e *Engine) handleGadget(from *peer, message packet) {
	id, _ := message.splitBatch()
	index := slices.IndexFunc(from.withoutGadget, func(output batchOutput) bool { return output.id == id })
	if index < 0 {
		return
	}
	gadget, correlations := message.getGadgetSeed().deriveGadget(), make([]aliceCorrelation, batchSize)
	for instance := range correlations {
		shares := &from.withoutGadget[index].digitShares[instance]
		correlations[instance] = aliceCorrelation{id: id.deriveCorrelationID(instance), a: [inputCount]residue(shares.inputs[:]), c: gadget.sumRows(shares)}
	}
	for range index + 1 {
		//guard:effect S4 TestRepeatedGadgetYieldsNothing
		from.eraseOldestShares()
	}
	from.storeAliceCorrelations(correlations)
	e.sendPacket(from.node, newBatchPacket(kindAcknowledgement, id))
}

// handleAcknowledgement completes Bob's oldest batch.
func (e *Engine) handleAcknowledgement(from *peer, message packet) {
	id, _ := message.splitBatch()
	if pool := from.pool; len(pool.unacknowledged) > 0 && pool.unacknowledged[0].id == id {
		correlations := pool.unacknowledged[0].bobCorrelations
		//guard:effect S4 TestRepeatedGadgetYieldsNothing
		pool.unacknowledged = slices.Delete(pool.unacknowledged, 0, 1)
		e.storeBobCorrelations(from, correlations, 2)
	}
}
