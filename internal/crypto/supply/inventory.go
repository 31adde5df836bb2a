package supply

import (
	"encoding/binary"
	"math"
	"slices"
)

// On each new connection, both nodes describe the batches that they hold with the other, in either role, and
// drop those that the other lacks (S7): a range of sequence numbers for those from runs, and the IDs of those from OT.
// A batch is usable only by the two processes that made it, so a restarted node has none. The exchange only saves
// sessions from failing: a false inventory cannot make either end use a correlation twice.

const (
	// maxSequence leaves room to add to a sequence number.
	maxSequence          = math.MaxInt64
	inventoryRangesSize  = 4 * sequenceSize
	maxInventoryOTLength = 1 << 17
)

// generateFirstSequence is random, so that the ranges of two unrelated pools do not overlap.
func (s *Supplier) generateFirstSequence() uint64 {
	random := s.config.GenerateSeed()
	return binary.BigEndian.Uint64(random[:]) % (maxSequence / 2)
}

func (s *Supplier) sendInventory(p *peer) {
	message := []byte{formatVersion, byte(kindInventory)}
	for _, held := range [...]sequenceRange{p.alice.stored.sequenceRange, p.bob.getRange()} {
		message = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(message, held.start), held.end)
	}
	for _, batch := range p.alice.otQueue {
		if batch.size > 0 {
			message = append(message, batch.id[:]...)
		}
	}
	for _, batch := range p.bob.otPool {
		message = append(message, batch.id[:]...)
	}
	s.config.Host.Send(p.node, message)
}

// inventory describes a peer's batches. The zero value has none.
type inventory struct {
	asAlice, asBob sequenceRange
	fromOT         map[batchID]bool
}

func (s *Supplier) handleInventory(from *peer, content body) {
	if from.isSynchronized { // Runs may have started, whose sequence numbers must not change.
		return
	}
	held := inventory{
		asAlice: sequenceRange{content.readSequence(), content.readSequence()}, asBob: sequenceRange{content.readSequence(), content.readSequence()},
		fromOT: make(map[batchID]bool, len(content)/len(batchID{})),
	}
	for id := range slices.Chunk(content, len(batchID{})) {
		held.fromOT[batchID(id)] = true
	}
	//guard:effect S7 TestRestartedPeerEndsItsCorrelationPool
	s.retainBatches(from, held)
	if b := &from.bob; len(b.pool)+len(b.segments) == 0 {
		b.nextSequence = s.generateFirstSequence()
	} else {
		b.nextSequence = min(b.nextSequence, held.asAlice.end)
	}
	from.isSynchronized = true
	s.config.Host.HandleNewCorrelations(from.node)
}

// retainBatches erases the finished batches that p lacks.
func (s *Supplier) retainBatches(p *peer, held inventory) {
	a, b := &p.alice, &p.bob
	a.stored.retainRange(held.asBob)
	a.removeBatches(&a.expanded, func(batch *aliceBatch) bool { return !held.asBob.contains(batch.sequence) })
	a.removeBatches(&a.otQueue, func(batch *aliceBatch) bool { return !held.fromOT[batch.id] })
	s.retainRange(&b.bobPool, held.asAlice)
	b.removeBatches(&b.otPool, func(batch *bobBatch) bool { return !held.fromOT[batch.id] })
}

// handleEviction takes the first sequence number that Alice still has.
func (s *Supplier) handleEviction(from *peer, start uint64) {
	if b := &from.bob.bobPool; len(b.pool)+len(b.segments) > 0 && start > b.getRange().start {
		s.retainRange(b, sequenceRange{start, math.MaxUint64})
	}
}
