package supply

import (
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// Bounds for each peer (S8).
const (
	// maxAliceBatches is shared by the nodes of one operator. It leaves room for batches that Bob has dropped.
	maxAliceBatches = maxBatches + maxBatches/2
	// windowSize is how far Alice looks back. Bob uses his batches in order, but sessions start at Alice in
	// another order, and some never do. So she drops a batch once Bob has used one that is this much newer.
	windowSize = 64
)

// alicePool holds this node's halves as Alice for one peer.
type alicePool struct {
	// stored holds the batches from runs until their first use, and expanded holds the latest windowSize after that.
	stored   seedQueue
	expanded []*aliceBatch
	// otQueue holds the batches from OT in the order in which they were finished. It may include erased ones.
	otQueue        []*aliceBatch
	lastOTSequence uint64
	// batches indexes expanded and otQueue.
	batches map[batchID]*aliceBatch
	// partial is the batch that OT is filling, or nil. otBatchCount counts the batches from OT, including that one.
	partial      *aliceBatch
	otBatchCount int
}

// aliceBatch is an expanded batch. It has no items once it is erased (S5).
type aliceBatch struct {
	id       batchID
	sequence uint64
	keyEpoch api.KeyEpoch
	isFromOT bool

	// The first size items exist.
	items           *aliceItems
	isUsed          [BatchSize]bool
	size, usedCount int
}

// findPeerOverLimit returns nil if getCount totals at most limit over the nodes of bob's operator, and otherwise the one with the highest count.
func (s *Supplier) findPeerOverLimit(bob *peer, limit int, getCount func(*alicePool) int) *peer {
	largest, total := bob, 0
	for _, p := range s.peers {
		if count := getCount(&p.alice.alicePool); p.node.Operator() == bob.node.Operator() {
			if total += count; count > getCount(&largest.alice.alicePool) {
				largest = p
			}
		}
	}
	if total <= limit {
		return nil
	}
	return largest
}

// evictStoredBatches keeps bob's operator within maxAliceBatches. It tells the node that loses batches, whose sessions would otherwise fail.
func (s *Supplier) evictStoredBatches(bob *peer) {
	if p := s.findPeerOverLimit(bob, maxAliceBatches, func(a *alicePool) int { return a.stored.countSlots() }); p != nil {
		// One reservation adds at most this many slots.
		p.alice.stored.retainRange(sequenceRange{p.alice.stored.start + maxAliceRuns + 1, math.MaxUint64})
		s.sendMessage(p.node, kindEviction, encodeSequence(p.alice.stored.start))
	}
}

func (a *alicePool) eraseBatch(batch *aliceBatch) {
	delete(a.batches, batch.id)
	if batch.isFromOT {
		a.otBatchCount--
	}
	if batch.items != nil {
		aliceBuffers.Release(batch.items)
	}
	//guard:effect S5 TestErasedBatchYieldsNothing
	*batch = aliceBatch{}
}

// removeBatches erases the selected batches of queue, and removes them together with those that are erased already.
func (a *alicePool) removeBatches(queue *[]*aliceBatch, isSelected func(*aliceBatch) bool) {
	*queue = slices.DeleteFunc(*queue, func(batch *aliceBatch) bool {
		if batch.size > 0 && !isSelected(batch) {
			return false
		}
		a.eraseBatch(batch)
		return true
	})
}

// expandBatch returns nil unless a slot holds the seeds of the batch with id.
func (a *alicePool) expandBatch(id batchID) *aliceBatch {
	sequence := getSequence(id)
	slot := a.stored.findSlot(sequence)
	//guard:reject S5 TestEmptySlotIsNoBatchOfZeroSeeds only=isPresent
	//guard:reject S4 TestBatchThatReplacesAnotherHasNewValues only=deriveBatchID
	if slot == nil || !slot.isPresent || deriveBatchID(&slot.seeds.t, sequence) != id {
		return nil
	}
	batch := &aliceBatch{id: id, sequence: sequence, keyEpoch: slot.keyEpoch, items: expandAsAlice(&slot.seeds), size: BatchSize}
	//guard:effect S4 TestEachEndUsesACorrelationOnce
	//guard:effect S4 TestDishonestPeerGetsNoCorrelationTwice
	*slot = storedSeeds{}
	a.stored.retainRange(sequenceRange{max(sequence, windowSize-1) - (windowSize - 1), math.MaxUint64})
	a.expanded, a.batches[id] = append(a.expanded, batch), batch
	//guard:reject S8 TestPeerStateIsBounded
	if len(a.expanded) > windowSize {
		a.eraseBatch(popFirst(&a.expanded))
	}
	return batch
}

// TakeAsAlice returns this node's half of the correlation that peer has taken as Bob, at most once.
func (s *Supplier) TakeAsAlice(peer party.NodeID, id ID) (AliceCorrelation, bool) {
	p := s.findConnectedPeer(peer)
	if p == nil {
		return AliceCorrelation{}, false
	}
	a := &p.alice
	key, index := id.split()
	if a.partial != nil && a.partial.id == key {
		return a.partial.takeItem(index)
	}
	batch := a.batches[key]
	if batch == nil {
		if batch = a.expandBatch(key); batch == nil {
			return AliceCorrelation{}, false
		}
	}
	for batch.isFromOT && a.otQueue[0].sequence+windowSize <= batch.sequence {
		a.eraseBatch(popFirst(&a.otQueue))
	}
	correlation, isPresent := batch.takeItem(index)
	if batch.usedCount == BatchSize {
		a.eraseBatch(batch)
	}
	return correlation, isPresent
}

func (b *aliceBatch) takeItem(index int) (correlation AliceCorrelation, isPresent bool) {
	//guard:reject S5 TestAliceRefusesAnItemThatOTHasNotDelivered only=size
	//guard:reject S4 TestEachEndUsesACorrelationOnce only=isUsed
	if index >= b.size || b.isUsed[index] {
		return correlation, false
	}
	b.isUsed[index] = true
	b.usedCount++
	correlation.KeyEpoch = b.keyEpoch
	for i := range InputCount {
		correlation.A[i], correlation.C[i] = takeElement(&b.items.a[i], index), takeElement(&b.items.c[i], index)
	}
	return correlation, true
}
