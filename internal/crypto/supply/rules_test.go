package supply

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/modq"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

func (n *network) sendRequest(bobLabel label, nodes contributorNodes) {
	sequence := encodeSequence(n.getPeer(aliceID, bobID).alice.stored.end)
	n.nodes[bobID].sendMessage(aliceID, kindRequest, bobLabel[:], sequence, encodeNode(nodes[0]), encodeNode(nodes[1]), encodeNode(nodes[2]))
	n.runUntilIdle()
}

var honestContributors = contributorNodes{getNode(3), getNode(4), getNode(5)}

func TestAliceRequiresThreeOtherOperators(t *testing.T) {
	bobSibling, contributorSibling := party.NewNodeID(2, 2), party.NewNodeID(3, 2)
	n := newNetwork(t, 0, bobSibling, contributorSibling)
	for _, nodes := range []contributorNodes{
		{getNode(3), getNode(3), getNode(5)},
		{getNode(3), contributorSibling, getNode(5)},
		{bobID, getNode(4), getNode(5)},
		{getNode(3), getNode(4), bobSibling},
		{aliceID, getNode(4), getNode(5)},
		{getNode(3), getNode(4), party.NewNodeID(5, 9)},
	} {
		n.sendRequest(label{}, nodes)
		n.assertSentCount(kindAliceOrder, 0)
	}
	n.sendRequest(label{}, contributorNodes{contributorSibling, getNode(4), getNode(5)})
	n.assertSentCount(kindAliceOrder, contributorCount)
}

func TestBobRequiresThreeOtherOperators(t *testing.T) {
	n := newNetwork(t, 0, party.NewNodeID(1, 2), party.NewNodeID(3, 2))
	n.disconnectNode(getNode(5))
	n.makeBatch()
	n.assertSentCount(kindBobOrder, 0)

	n.reconnectNode(getNode(5))
	n.disconnectNode(getNode(3))
	n.makeBatch()
	n.assertBatchCounts(1, 1)
}

func TestContributorUsesAnOrderOnce(t *testing.T) {
	n := newNetwork(t, 0)
	n.makeBatch()
	aliceOrder, bobOrder, expected := n.listSent(kindAliceOrder)[0], n.listSent(kindBobOrder)[0], n.listSent(kindContribution)
	for _, orders := range [][2]envelope{{bobOrder, aliceOrder}, {aliceOrder, bobOrder}} {
		n.sent = nil
		changed := envelope{orders[0].from, orders[0].to, slices.Clone(orders[0].data)}
		changed.data[headerSize+fieldSize+nodeIDSize] ^= 1
		n.injectMessage(orders[0])
		n.injectMessage(changed)
		n.assertSentCount(kindContribution, 0)

		n.injectMessage(orders[1])
		n.assertSentCount(kindContribution, 1)
		actual := n.listSent(kindContribution)[0]
		if !slices.ContainsFunc(expected, func(e envelope) bool { return slices.Equal(e.data, actual.data) }) {
			t.Errorf("a second order of kind %d replaced the first", changed.getKind())
		}
	}
}

// An order that stayed in the table would expire there, and lose its seeds while its job reads them.
func TestExecutedOrderHasLeftTheTable(t *testing.T) {
	n := newNetwork(t, 0)
	n.startRun()
	n.deliverMessages()
	for range timeoutTicks + 1 {
		n.nodes[getNode(3)].Tick()
	}
	n.runUntilIdle()
	n.assertBatchCounts(1, 1)
}

func TestOrderOfAThirdNodeDoesNotJoinAlices(t *testing.T) {
	n := newNetwork(t, 0)
	n.intercept = func(e envelope) bool { return e.getKind() != kindBobOrder || e.from != bobID }
	n.makeBatch()
	stolen := n.listSent(kindBobOrder)[0]
	stolen.from = getNode(4)
	n.injectMessage(stolen)
	n.assertSentCount(kindContribution, 0)
}

func TestEachNodeReceivesOnlyItsOwnSeeds(t *testing.T) {
	n := newNetwork(t, 0)
	n.makeBatch()
	alice, bob := n.getAliceSeeds(0), n.getPeer(bobID, aliceID).bob.pool[0].seeds
	assertReceivers := func(name string, secret seed, expected ...party.NodeID) {
		var receivers []party.NodeID
		for _, e := range n.sent {
			if bytes.Contains(e.data, secret[:]) {
				receivers = append(receivers, e.to)
			}
		}
		if slices.Sort(expected); !slices.Equal(receivers, expected) {
			t.Errorf("%s reached %v, expected %v", name, receivers, expected)
		}
	}
	assertReceivers("T", alice.t, bobID)
	for k, node := range honestContributors {
		previous := honestContributors[(k+contributorCount-1)%contributorCount]
		assertReceivers(fmt.Sprint("A", k), alice.a[k], node, previous)
		assertReceivers(fmt.Sprint("B", k), bob.b[k], node, previous)
		assertReceivers(fmt.Sprint("Z", k), alice.z[k], node)
	}
}

func TestBobAcceptsEachMessageOnceFromItsNamedNode(t *testing.T) {
	sibling := party.NewNodeID(1, 2)
	n := newNetwork(t, 0, sibling)
	n.intercept = func(e envelope) bool { return e.to != bobID }
	n.makeBatch()
	n.intercept = nil
	for _, e := range slices.Concat(n.listSent(kindProof), n.listSent(kindContribution)) {
		wrong := slices.Clone(e.data)
		wrong[len(wrong)-1] ^= 1
		n.injectMessage(envelope{sibling, bobID, wrong})
		n.injectMessage(e)
		n.injectMessage(envelope{e.from, bobID, wrong})
	}
	n.assertBatchCounts(1, 1)
}

func TestRepeatedSeedGivesAnotherBatchID(t *testing.T) {
	n := newNetwork(t, 0)
	n.nodes[aliceID].config.GenerateSeed = func() [32]byte { return [32]byte{1} }
	n.makeBatch()
	n.makeBatch()
	if pool := n.getPeer(bobID, aliceID).bob.pool; pool[0].id == pool[1].id {
		t.Errorf("two batches have the ID %x", pool[0].id)
	}
	// Bob keeps both batches, so his own seeds must make their values differ.
	values := valueSet{}
	for range 2 * BatchSize {
		half, isPresent := n.nodes[bobID].TakeAsBob(aliceID)
		if !isPresent {
			t.Fatalf("Bob has only %d correlations, expected two batches", len(values)/3)
		}
		values.recordUse(t, half.B, half.D[0], half.D[1])
	}
}

func TestAliceWaitsForAllAcknowledgements(t *testing.T) {
	for k, late := range honestContributors {
		n := newNetwork(t, 0)
		n.intercept = func(e envelope) bool { return e.getKind() != kindBobOrder || e.to != late }
		n.makeBatch()
		repeated := n.listSent(kindAcknowledgement)[0]
		n.injectMessage(repeated)
		n.injectMessage(envelope{bobID, aliceID, repeated.data})
		n.assertSentCount(kindProof, 0)
		run := n.getPeer(aliceID, bobID).alice.runs[0]
		id := NewID(deriveBatchID(&run.seeds.t, run.sequence), 0)
		if _, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, id); isPresent {
			t.Errorf("Alice used a batch before node %v had Bob's order", late)
		}
		n.intercept = nil
		n.inFlight = append(n.inFlight, n.listSent(kindBobOrder)[k])
		n.deliverMessages()
		n.runJob()
		n.inFlight = append(n.inFlight, repeated)
		if n.deliverMessages(); len(n.jobs) != 1 {
			t.Errorf("Alice computes %d proofs, expected 1", len(n.jobs))
		}
		n.runUntilIdle()
		n.takeCorrelation(aliceID, bobID)
	}
}

// Bob repeats his label, and sends no orders for the second run.
func TestAcknowledgementOfAnEarlierRunDoesNotCount(t *testing.T) {
	n := newNetwork(t, 0)
	n.intercept = func(e envelope) bool { return e.getKind() != kindAcknowledgement }
	n.makeBatch()
	n.runTicks(timeoutTicks + 1)
	n.intercept = nil
	n.injectMessage(n.listSent(kindRequest)[0])
	for _, e := range n.listSent(kindAcknowledgement) {
		n.injectMessage(e)
	}
	n.assertSentCount(kindAliceOrder, 2*contributorCount)
	n.assertSentCount(kindProof, 0)
}

func TestEachEndUsesACorrelationOnce(t *testing.T) {
	n, values := newNetwork(t, 0), valueSet{}
	n.makeBatch()
	for range BatchSize {
		id := values.takeCorrelation(n, aliceID, bobID)
		batch, index := id.split()
		for _, refused := range []ID{id, NewID(batch, index+BatchSize)} {
			if _, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, refused); isPresent {
				t.Fatalf("after %x, Alice returned %x", id, refused)
			}
		}
	}
	n.assertBatchCounts(0, 0)
}

func TestBatchServesOnlyItsOwnBob(t *testing.T) {
	sibling := party.NewNodeID(2, 2)
	n := newNetwork(t, 0, sibling)
	n.makeBatch()
	taken, _ := n.nodes[bobID].TakeAsBob(aliceID)
	for _, node := range []party.NodeID{sibling, getNode(3), bobID} {
		if _, isPresent := n.nodes[aliceID].TakeAsAlice(node, taken.ID); isPresent != (node == bobID) {
			t.Errorf("Alice has the correlation for node %v: %t", node, isPresent)
		}
	}
}

func TestErasedBatchYieldsNothing(t *testing.T) {
	for _, isExpanded := range []bool{false, true} {
		n := newNetwork(t, 0)
		if n.makeBatch(); isExpanded {
			n.takeCorrelation(aliceID, bobID)
		}
		alice, atBob, seeds := &n.getPeer(aliceID, bobID).alice, n.getPeer(bobID, aliceID).bob.pool[0], n.getAliceSeeds(0)
		atAlice := alice.batches[atBob.id]
		n.nodes[aliceID].DropOperator(bobID.Operator())
		n.nodes[bobID].DropOperator(aliceID.Operator())
		hasAliceHalf := *seeds != aliceSeeds{}
		if isExpanded {
			_, hasAliceHalf = atAlice.takeItem(1)
		}
		if _, hasBobHalf := atBob.takeNextItem(); hasAliceHalf || hasBobHalf {
			t.Errorf("expanded: %t, an erased batch gave Alice's half: %t, Bob's half: %t", isExpanded, hasAliceHalf, hasBobHalf)
		}
	}
}

// A run has five jobs: three contributions, the proof and the check.
func TestRunAbortedDuringItsJobYieldsNothing(t *testing.T) {
	for finishedCount := range contributorCount + 2 {
		n := newNetwork(t, 0)
		n.startRun()
		for n.deliverMessages(); finishedCount > 0; finishedCount-- {
			n.runJob()
			n.deliverMessages()
		}
		n.reconnectNode(aliceID)
		n.runUntilIdle()
		if n.assertBatchCounts(0, 0); len(n.failedChecks) > 0 {
			t.Errorf("a job read erased values: %v", n.failedChecks)
		}
	}
}

func TestSeedsAreFresh(t *testing.T) {
	n, isUsed := newNetwork(t, 0), map[seed]bool{{}: true}
	for range 2 {
		n.makeBatch()
		n.makeBatch()
		for i, batch := range n.getPeer(bobID, aliceID).bob.pool {
			alice, bob := n.getAliceSeeds(i), batch.seeds
			for _, value := range slices.Concat(alice.a[:], alice.z[:], bob.b[:], []seed{bob.t}) {
				if isUsed[value] {
					t.Fatalf("the seed %x is zero or repeated", value)
				}
				isUsed[value] = true
			}
		}
		n.restartNode(aliceID)
		n.restartNode(bobID)
		n.runUntilIdle()
	}
	if len(isUsed) != 41 {
		t.Errorf("four batches have %d seeds, expected 40", len(isUsed)-1)
	}
}

func TestCorrelationPoolSurvivesAReconnection(t *testing.T) {
	n, values := newNetwork(t, 0), valueSet{}
	n.makeBatch()
	n.makeBatch()
	for range 3 {
		values.takeCorrelation(n, aliceID, bobID)
		n.reconnectNode(aliceID)
		n.runUntilIdle()
		n.assertBatchCounts(2, 2)
	}
}

func TestRestartedPeerEndsItsCorrelationPool(t *testing.T) {
	for _, restarted := range []party.NodeID{aliceID, bobID} {
		n := newNetwork(t, 0)
		n.makeBatch()
		n.restartNode(restarted)
		if _, isPresent := n.nodes[bobID].TakeAsBob(aliceID); isPresent {
			t.Error("Bob took a correlation before Alice's inventory had arrived")
		}
		n.runUntilIdle()
		n.assertBatchCounts(0, 0)
	}
}

func TestWrongValueFailsTheCheck(t *testing.T) {
	const columnsOffset = fieldSize + nodeIDSize
	for name, test := range map[string]struct {
		kind   messageKind
		offset int
	}{
		"first element of e": {kindContribution, columnsOffset},
		"second column of e": {kindContribution, columnsOffset + modq.VectorSize + 100},
		"last element of e":  {kindContribution, contributionSize - 1},
		"T":                  {kindProof, fieldSize},
		"mu":                 {kindProof, 2 * fieldSize},
		"eta":                {kindProof, 3*fieldSize + modq.VectorSize - 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 0)
			n.intercept = func(e envelope) bool {
				if e.getKind() == test.kind {
					e.data[headerSize+test.offset] ^= 1
					n.intercept = nil
				}
				return true
			}
			n.makeBatch()
			if n.assertBatchCounts(0, 0); len(n.failedChecks) != 1 {
				t.Fatalf("got the reports %v, expected one", n.failedChecks)
			}
			n.runTicks(retryTicks)
			n.makeBatch()
			n.takeCorrelation(aliceID, bobID)
		})
	}
}

func TestPeerStateIsBounded(t *testing.T) {
	n := newNetwork(t, 0)
	assertCount := func(name string, count, expected int) {
		t.Helper()
		if count != expected {
			t.Errorf("there are %d %s, expected %d", count, name, expected)
		}
	}
	for range maxOrdersPerPeer + 1 {
		orderLabel := n.generateSeed()
		n.nodes[bobID].sendMessage(getNode(3), kindBobOrder, orderLabel[:], encodeNode(aliceID))
		n.sendRequest(n.generateSeed(), honestContributors)
	}
	alice := &n.getPeer(aliceID, bobID).alice
	assertCount("orders", len(n.nodes[getNode(3)].orders), maxOrdersPerPeer+maxAliceRuns)
	assertCount("runs", len(alice.runs), maxAliceRuns)
	n.runTicks(timeoutTicks + 1)
	assertCount("expired orders and runs", len(n.nodes[getNode(3)].orders)+n.getPeer(getNode(3), bobID).orderCount+len(alice.runs), 0)

	n.reconnectNode(aliceID)
	n.runUntilIdle()
	n.fillAliceSlots(bobID, maxAliceBatches)
	n.sendRequest(label{}, honestContributors)
	assertCount("slots", alice.stored.countSlots(), maxAliceBatches-maxAliceRuns)
	var ids []batchID
	for sequence := alice.stored.start; len(ids) < 2*windowSize; sequence++ {
		ids = append(ids, deriveBatchID(&alice.stored.findSlot(sequence).seeds.t, sequence))
	}
	for _, id := range ids[1 : windowSize+2] {
		n.nodes[aliceID].TakeAsAlice(bobID, NewID(id, 0))
	}
	assertCount("expanded batches", len(alice.batches), windowSize)
	for index, id := range ids[:2] {
		if _, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, NewID(id, 1)); isPresent {
			t.Errorf("Alice derived the evicted batch at index %d", index)
		}
	}
}
