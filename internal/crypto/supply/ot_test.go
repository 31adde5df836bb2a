package supply

import (
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/modq"
)

// deliverFromOT gives Alice and Bob the items of a batch from index start up to end.
func (n *network) deliverFromOT(batchNumber byte, start, end int) {
	generateElement := func() modq.Element { return modq.Load(new(n.generateSeed())[:]) }
	for index := start; index < end; index++ {
		alice, bob := AliceCorrelation{}, BobCorrelation{ID: NewID(batchID{batchNumber, 1}, index), B: generateElement()}
		for i := range InputCount {
			alice.A[i], alice.C[i] = generateElement(), generateElement()
			bob.D[i] = alice.A[i].MultiplyAdd(bob.B, modq.Element{}).Subtract(alice.C[i])
		}
		n.nodes[aliceID].StoreAsAlice(bobID, bob.ID, &alice)
		n.nodes[bobID].StoreAsBob(aliceID, &bob)
	}
}

func TestAliceRefusesAnItemThatOTHasNotDelivered(t *testing.T) {
	n := newNetwork(t, 0)
	n.deliverFromOT(1, 0, 16)
	if _, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, NewID(batchID{1, 1}, 16)); isPresent {
		t.Error("Alice returned item 16 of a partial batch with 16 items")
	}
}

func TestCorrelationFromOTIsUsedOnceThroughCompletionAndReconnection(t *testing.T) {
	n, values := newNetwork(t, 0), valueSet{}
	n.deliverFromOT(1, 0, 16)
	usedIDs := []ID{values.takeCorrelation(n, aliceID, bobID)}
	n.deliverFromOT(1, 16, BatchSize)
	n.deliverFromOT(2, 0, 16)
	n.reconnectNode(bobID)
	n.runUntilIdle()
	for n.nodes[bobID].CountCorrelations(aliceID) > 0 {
		usedIDs = append(usedIDs, values.takeCorrelation(n, aliceID, bobID))
	}
	if len(usedIDs) != BatchSize {
		t.Errorf("Bob took %d correlations, expected the %d of the complete batch", len(usedIDs), BatchSize)
	}
	for _, id := range append(usedIDs, NewID(batchID{2, 1}, 0)) {
		if _, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, id); isPresent {
			t.Fatalf("Alice still has correlation %x", id)
		}
	}
}

func TestAliceBoundsTheBatchesFromOT(t *testing.T) {
	n := newNetwork(t, 0)
	for batchNumber := range byte(2 * windowSize) {
		n.deliverFromOT(batchNumber, 0, BatchSize)
	}
	if alice := &n.getPeer(aliceID, bobID).alice; len(alice.batches) != windowSize-1 || alice.otBatchCount != windowSize-1 {
		t.Errorf("Alice holds %d batches and counts %d, expected %d", len(alice.batches), alice.otBatchCount, windowSize-1)
	}
}

func TestOTTargetFollowsTheSmallerMemoryWhileAnOperatorIsDown(t *testing.T) {
	n := newNetwork(t, 64)
	n.nodes[aliceID].config.MaxCorrelationPoolBytes /= 2
	n.nodes[aliceID].AddDemand(bobID, 5000)
	n.nodes[bobID].AddDemand(aliceID, 5000)
	n.runTicks(1)
	for _, expected := range []int{0, 2 * BatchSize} {
		if actual := n.nodes[bobID].ListPeers()[0].OTTargetCount; actual != expected {
			t.Errorf("OTTargetCount = %d, expected %d", actual, expected)
		}
		n.disconnectNode(getNode(5))
	}
}

func TestRunsReplaceTheLargerBatchesFromOT(t *testing.T) {
	const capacity = 4 * minBatches
	n := newNetwork(t, capacity)
	n.deliverFromOT(1, 0, BatchSize)
	n.deliverFromOT(2, 0, BatchSize)
	n.runTicks(20)
	if bob := n.nodes[bobID]; bob.CountCorrelations(aliceID) != minBatches*BatchSize || bob.CountPoolBytes() != capacity*BatchBytes {
		t.Errorf("Bob has %d correlations and %d bytes, expected %d and %d", bob.CountCorrelations(aliceID), bob.CountPoolBytes(), minBatches*BatchSize, capacity*BatchBytes)
	}
	n.takeCorrelation(aliceID, bobID)
}

// With the digit VOLE, Bob decides which batches Alice completes.
func TestAliceDropsCorrelationsFromOTThatAreOutOfOrder(t *testing.T) {
	n := newNetwork(t, 0)
	alice, correlation := n.nodes[aliceID], new(AliceCorrelation)
	alice.StoreAsAlice(bobID, NewID(batchID{1, 1}, 1), correlation)
	alice.StoreAsAlice(bobID, NewID(batchID{1, 1}, 0), correlation)
	alice.StoreAsAlice(bobID, NewID(batchID{1, 1}, 2), correlation)
	alice.StoreAsAlice(bobID, NewID(batchID{2, 1}, 1), correlation)
	if size := n.getPeer(aliceID, bobID).alice.partial.size; size != 1 {
		t.Errorf("the partial batch has %d items, expected 1", size)
	}
}
