package supply

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// bobPool holds this node's halves as Bob for one peer.
type bobPool struct {
	// The batches from runs are in ascending order of sequence number: first pool, which is ready for use, and then segments.
	pool     []*bobBatch
	segments []*segment
	// readyTarget is the number of batches to keep in pool.
	readyTarget int
	// nextSequence is the number of the next batch from a run.
	nextSequence uint64
	// otPool holds the complete batches from OT, and partial is the one that OT is filling, or nil.
	otPool  []*bobBatch
	partial *bobBatch

	// segmentBatchCount counts the batches of segments, and diskBatchCount those of them that are only in a file.
	segmentBatchCount, diskBatchCount int
	// epochCounts counts the complete batches of each key epoch.
	epochCounts map[api.KeyEpoch]int
}

// bobBatch holds seeds and e until its first use, and items from then on. It has none once it is erased (S5).
type bobBatch struct {
	id       batchID
	seeds    *bobSeeds
	e        *products
	keyEpoch api.KeyEpoch

	// The first size items exist.
	items           *bobItems
	size, usedCount int
}

// storeBatch takes the batch with b.nextSequence. Without a disk, all batches are ready for use.
func (s *Supplier) storeBatch(b *bobPool, batch *bobBatch) {
	b.epochCounts[batch.keyEpoch]++
	if len(b.segments) == 0 && (s.config.Disk == nil || len(b.pool) < b.readyTarget) {
		b.pool = append(b.pool, batch)
	} else {
		b.appendToSegment(batch, s.getSegmentLength())
	}
	b.nextSequence++
}

func (b *bobPool) eraseBatch(batch *bobBatch) {
	b.epochCounts[batch.keyEpoch]--
	batch.erase()
}

// removeBatches erases and removes the selected batches of queue.
func (b *bobPool) removeBatches(queue *[]*bobBatch, isSelected func(*bobBatch) bool) {
	*queue = slices.DeleteFunc(*queue, func(batch *bobBatch) bool {
		if !isSelected(batch) {
			return false
		}
		b.eraseBatch(batch)
		return true
	})
}

// findNextQueue returns the queue whose first batch is used next, or nil if no complete batch is ready. Batches from OT take more memory, so they go first.
func (b *bobPool) findNextQueue() *[]*bobBatch {
	switch {
	case len(b.otPool) > 0:
		return &b.otPool
	case len(b.pool) > 0:
		return &b.pool
	}
	return nil
}

// dropNextBatch reports whether there was one.
func (b *bobPool) dropNextBatch() bool {
	queue := b.findNextQueue()
	if queue != nil {
		b.eraseBatch(popFirst(queue))
		b.promoteSegments()
	}
	return queue != nil
}

func (b *bobBatch) erase() {
	if b.seeds != nil {
		*b.seeds = bobSeeds{}
		productBuffers.Release(b.e)
	}
	if b.items != nil {
		bobBuffers.Release(b.items)
	}
	//guard:effect S5 TestErasedBatchYieldsNothing
	*b = bobBatch{}
}

// TakeAsBob removes the next correlation with peer from the pool. Bob chooses it, because he finishes a
// batch last: whatever he has, Alice has too.
func (s *Supplier) TakeAsBob(peer party.NodeID) (BobCorrelation, bool) {
	p := s.findConnectedPeer(peer)
	//guard:reject S7 TestRestartedPeerEndsItsCorrelationPool only=isSynchronized
	if p == nil || !p.isSynchronized || p.bob.countReadyCorrelations() == 0 {
		return BobCorrelation{}, false
	}
	queue := p.bob.findNextQueue()
	if queue == nil { // The partial batch becomes Alice's newest, so an earlier use would advance her window.
		return p.bob.partial.takeNextItem()
	}
	batch := (*queue)[0]
	correlation, isPresent := batch.takeNextItem()
	if batch.usedCount == BatchSize {
		p.bob.dropNextBatch()
		s.replaceBatch(p)
	}
	return correlation, isPresent
}

func (b *bobBatch) takeNextItem() (correlation BobCorrelation, isPresent bool) {
	if b.seeds != nil {
		expanded := bobBatch{id: b.id, keyEpoch: b.keyEpoch, items: expandAsBob(b.seeds, b.e), size: BatchSize}
		b.erase()
		*b = expanded
	}
	//guard:reject S5 TestErasedBatchYieldsNothing
	if b.usedCount == b.size {
		return correlation, false
	}
	index := b.usedCount
	//guard:effect S4 TestEachEndUsesACorrelationOnce
	b.usedCount++
	correlation.ID, correlation.B = NewID(b.id, index), takeElement(&b.items.b, index)
	for i := range InputCount {
		correlation.D[i] = takeElement(&b.items.d[i], index)
	}
	return correlation, true
}

// countReadyCorrelations returns the number that TakeAsBob has without any segment.
func (b *bobPool) countReadyCorrelations() (count int) {
	for _, queue := range [...][]*bobBatch{b.otPool, b.pool} {
		if len(queue) > 0 {
			count += len(queue)*BatchSize - queue[0].usedCount
		}
	}
	if b.partial != nil {
		count += b.partial.size - b.partial.usedCount
	}
	return count
}

// countCorrelations includes the segments, unless the disk is too slow to keep a batch ready.
func (b *bobPool) countCorrelations() int {
	if len(b.pool) == 0 {
		return b.countReadyCorrelations()
	}
	return b.countReadyCorrelations() + b.segmentBatchCount*BatchSize
}

// getWeight returns the size of the pool in units of BatchBytes.
func (b *bobPool) getWeight() int {
	return len(b.pool) + b.segmentBatchCount + otBatchWeight*len(b.otPool)
}

// getRange returns a range that contains all batches from runs.
func (b *bobPool) getRange() sequenceRange {
	switch {
	case len(b.pool) > 0:
		return sequenceRange{getSequence(b.pool[0].id), b.nextSequence}
	case len(b.segments) > 0:
		return sequenceRange{b.segments[0].start, b.nextSequence}
	}
	return sequenceRange{b.nextSequence, b.nextSequence}
}

// retainRange erases the batches from runs that are outside retained, with the rest of their segments.
func (s *Supplier) retainRange(b *bobPool, retained sequenceRange) {
	b.removeBatches(&b.pool, func(batch *bobBatch) bool { return !retained.contains(getSequence(batch.id)) })
	s.removeSegments(b, func(g *segment) bool { return g.start < retained.start || g.end > retained.end })
}
