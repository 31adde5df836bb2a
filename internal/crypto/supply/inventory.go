package supply

import "slices"

// On each new connection, both nodes list the batches that they hold with the other, in either role, and
// drop those that the other lacks (S7). A batch exists only in the memory of the two processes that made
// it, so a restarted node lists none. The exchange only saves sessions from failing: a false list cannot
// make either end use a correlation twice.

const maxInventoryLength = maxBatches + maxAliceBatches

func (s *Supplier) sendInventory(p *peer) {
	message := []byte{formatVersion, byte(kindInventory)}
	for _, batch := range p.alice.queue {
		if p.alice.batches[batch.id] == batch {
			message = append(message, batch.id[:]...)
		}
	}
	for _, batch := range p.bob.pool {
		message = append(message, batch.id[:]...)
	}
	s.config.Host.Send(p.node, message)
}

func (s *Supplier) handleInventory(from *peer, content body) {
	isListed := make(map[batchID]bool, len(content)/len(batchID{}))
	for id := range slices.Chunk(content, len(batchID{})) {
		isListed[batchID(id)] = true
	}
	//guard:effect S7 TestRestartedPeerEndsItsCorrelationPool
	from.retainBatches(isListed)
	from.isSynchronized = true
	s.config.Host.HandleNewCorrelations(from.node)
}

// retainBatches erases the finished batches that are not listed.
func (p *peer) retainBatches(isListed map[batchID]bool) {
	p.alice.queue = slices.DeleteFunc(p.alice.queue, func(batch *aliceBatch) bool {
		if isListed[batch.id] {
			return false
		}
		p.alice.eraseBatch(batch)
		return true
	})
	p.bob.pool = slices.DeleteFunc(p.bob.pool, func(batch *bobBatch) bool {
		if isListed[batch.id] {
			return false
		}
		p.bob.eraseBatch(batch)
		return true
	})
}
