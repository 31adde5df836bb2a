package supply

import (
	"time"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// Correlations from oblivious transfer (OT) arrive a few at a time, in order, and already expanded. Each end collects
// them in a partial batch, which belongs to the connection. A complete one joins the pool, under the same rules.

const (
	// OTTargetCover is how long a pool that only OT can refill should last at the recent peak of demand.
	OTTargetCover = 5 * time.Minute
	// otBatchWeight is the memory of one batch from OT as Bob and one as Alice, in units of BatchBytes, rounded up.
	otBatchWeight = 4
)

// getOTCapacity returns the number of batches from OT that this node holds in each role for one operator.
func (s *Supplier) getOTCapacity() int {
	return s.getMemoryCapacity() / otBatchWeight / (party.OperatorCount - 1)
}

// computeOTTarget returns the number of correlations with p up to which OT should refill the pool, or zero while runs
// can succeed. Alice holds the larger half, so her allowance bounds it too.
func (s *Supplier) computeOTTarget(p *peer) int {
	if !p.isSynchronized || !p.bob.hasFailed && s.chooseContributors(p) {
		return 0
	}
	return min(BatchSize+int(p.demand.peakRate*OTTargetCover.Seconds()), min(p.demand.otAllowance, p.demand.reportedOTAllowance)*BatchSize)
}

// StoreAsAlice takes this node's half of a correlation from OT. The IDs of a batch must arrive in order, and any other
// is dropped. An ID with the index zero replaces the partial batch.
func (s *Supplier) StoreAsAlice(peer party.NodeID, id ID, correlation *AliceCorrelation) {
	p := s.findConnectedPeer(peer)
	a := &p.alice
	key, index := id.split()
	if index == 0 {
		a.dropPartialBatch()
		a.partial = &aliceBatch{id: key, keyEpoch: s.config.KeyEpoch, isFromOT: true, items: aliceBuffers.Acquire()}
		a.otBatchCount++
	}
	batch := a.partial
	//guard:reject S4 TestAliceDropsCorrelationsFromOTThatAreOutOfOrder
	if batch == nil || batch.id != key || batch.size != index {
		return
	}
	for i := range InputCount {
		batch.items.a[i].SetElement(batch.size, correlation.A[i])
		batch.items.c[i].SetElement(batch.size, correlation.C[i])
	}
	if batch.size++; batch.size == BatchSize {
		a.partial = nil
		//guard:effect S8 TestAliceBoundsTheBatchesFromOT
		s.evictOTBatches(p)
		a.lastOTSequence++
		batch.sequence = a.lastOTSequence
		a.otQueue, a.batches[batch.id] = append(a.otQueue, batch), batch
	}
}

// evictOTBatches keeps bob's operator within the capacity for batches from OT.
func (s *Supplier) evictOTBatches(bob *peer) {
	for {
		p := s.findPeerOverLimit(bob, s.getOTCapacity()+windowSize-1, func(a *alicePool) int { return a.otBatchCount })
		if p == nil || len(p.alice.otQueue) == 0 {
			return
		}
		p.alice.eraseBatch(popFirst(&p.alice.otQueue))
	}
}

// StoreAsBob is the counterpart of StoreAsAlice.
func (s *Supplier) StoreAsBob(peer party.NodeID, correlation *BobCorrelation) {
	b := &s.findConnectedPeer(peer).bob
	key, index := correlation.ID.split()
	if index == 0 {
		b.dropPartialBatch()
		b.partial = &bobBatch{id: key, keyEpoch: s.config.KeyEpoch, items: bobBuffers.Acquire()}
	}
	batch := b.partial
	batch.items.b.SetElement(batch.size, correlation.B)
	for i := range InputCount {
		batch.items.d[i].SetElement(batch.size, correlation.D[i])
	}
	if batch.size++; batch.size == BatchSize {
		b.partial, b.otPool = nil, append(b.otPool, batch)
		b.epochCounts[batch.keyEpoch]++
	}
}

// DropPartialBatch erases the correlations from OT that this node holds as Bob for peer outside of complete batches.
func (s *Supplier) DropPartialBatch(peer party.NodeID) {
	s.findConnectedPeer(peer).bob.dropPartialBatch()
}

func (a *aliceSide) dropPartialBatch() {
	if a.partial != nil {
		a.eraseBatch(a.partial)
		a.partial = nil
	}
}

func (b *bobSide) dropPartialBatch() {
	if b.partial != nil {
		b.partial.erase()
		b.partial = nil
	}
}
