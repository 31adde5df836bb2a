package supply

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestSeedQueueMatchesAMap(t *testing.T) {
	random, queue, expected := rand.New(rand.NewPCG(1, 2)), seedQueue{}, map[uint64]api.KeyEpoch{}
	for step := range api.KeyEpoch(20_000) {
		if draw := random.IntN(200); draw == 0 {
			retained := sequenceRange{queue.start + random.Uint64N(100), queue.end - min(queue.end, random.Uint64N(100))}
			queue.retainRange(retained)
			maps.DeleteFunc(expected, func(sequence uint64, _ api.KeyEpoch) bool { return !retained.contains(sequence) })
		} else {
			sequence := max(queue.end+random.Uint64N(12), 4) - 4
			if draw == 1 {
				sequence = random.Uint64N(2000)
			}
			isDistant := sequence > queue.end+maxAliceRuns
			maps.DeleteFunc(expected, func(other uint64, _ api.KeyEpoch) bool { return isDistant || other >= sequence })
			queue.retainRange(sequenceRange{0, sequence})
			queue.reserveSlot(sequence)
			*queue.findSlot(sequence), expected[sequence] = storedSeeds{keyEpoch: step, isPresent: true}, step
		}
		if step%50 > 0 {
			continue
		}
		presentCount := 0
		for _, chunk := range queue.chunks {
			for _, slot := range chunk {
				if slot.isPresent {
					presentCount++
				}
			}
		}
		for sequence, keyEpoch := range expected {
			if slot := queue.findSlot(sequence); slot == nil || slot.keyEpoch != keyEpoch {
				t.Fatalf("step %d: slot %d is %+v, expected key epoch %d", step, sequence, slot, keyEpoch)
			}
		}
		if presentCount != len(expected) || len(queue.chunks) > queue.countSlots()/chunkLength+2 {
			t.Fatalf("step %d: %d chunks hold %d batches in %d slots, expected %d batches", step, len(queue.chunks), presentCount, queue.countSlots(), len(expected))
		}
	}
}

func TestDistantSequenceNumberTakesOneSlot(t *testing.T) {
	for _, sequence := range []uint64{0, 1000 + maxAliceRuns + 2, 100_000} {
		var queue seedQueue
		queue.reserveSlot(1000)
		if queue.reserveSlot(sequence); queue.sequenceRange != (sequenceRange{sequence, sequence + 1}) || len(queue.chunks) != 1 {
			t.Errorf("sequence number %d gave the range %v in %d chunks, expected one slot", sequence, queue.sequenceRange, len(queue.chunks))
		}
	}
}

// A dishonest Bob repeats a sequence number, after he has used the first batch or before.
func TestBatchThatReplacesAnotherHasNewValues(t *testing.T) {
	for _, isUsed := range []bool{false, true} {
		n, values := newNetwork(t, 0), valueSet{}
		n.makeBatch()
		bob := &n.getPeer(bobID, aliceID).bob
		firstID := NewID(bob.pool[0].id, 0)
		if isUsed {
			values.takeCorrelation(n, aliceID, bobID)
		}
		bob.dropNextBatch()
		bob.nextSequence--
		n.startRun()
		for range 2 {
			n.deliverMessages()
			if _, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, firstID); isPresent {
				t.Errorf("used: %t, Alice returned a correlation for the ID of the replaced batch", isUsed)
			}
			n.runUntilIdle()
		}
		values.takeCorrelation(n, aliceID, bobID)
	}
}

func TestEmptySlotIsNoBatchOfZeroSeeds(t *testing.T) {
	n := newNetwork(t, 0)
	n.startRun()
	n.deliverMessages()
	id := deriveBatchID(&seed{}, n.getPeer(aliceID, bobID).alice.stored.start)
	if _, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, NewID(id, 0)); isPresent {
		t.Error("Alice expanded an empty slot")
	}
}

func TestAbandonedRunDoesNotReplaceItsSuccessor(t *testing.T) {
	n := newNetwork(t, 0)
	n.intercept = func(e envelope) bool { return e.getKind() != kindAcknowledgement }
	n.makeBatch()
	delayed := n.listSent(kindAcknowledgement)
	n.intercept = nil
	n.getPeer(bobID, aliceID).bob.abortRuns()
	n.makeBatch()
	for _, e := range delayed {
		n.injectMessage(e)
	}
	n.takeCorrelation(aliceID, bobID)
}

func TestBobDropsWhatAliceHasEvicted(t *testing.T) {
	n := newNetwork(t, 0)
	n.makeBatch()
	n.fillAliceSlots(bobID, maxAliceBatches-1)
	n.getPeer(bobID, aliceID).bob.nextSequence += maxAliceBatches - 1
	n.makeBatch()
	if count := n.nodes[bobID].CountCorrelations(aliceID); count != BatchSize {
		t.Errorf("Bob has %d correlations, expected one batch", count)
	}
	n.takeCorrelation(aliceID, bobID)
}
