package supply

import (
	"maps"
	"testing"
)

func TestInheritedCorrelationPoolIsUsedOnceAndThenReplaced(t *testing.T) {
	n, values := newNetwork(t, 4*minBatches), valueSet{}
	n.runTicks(1)
	usedID := values.takeCorrelation(n, aliceID, bobID)
	previousNodes := maps.Clone(n.nodes)
	n.startKeyEpoch()
	for id, previous := range previousNodes {
		if len(previous.peers) != 0 {
			t.Fatalf("the previous Supplier of node %v keeps the pools of %d peers, expected 0", id, len(previous.peers))
		}
	}
	if _, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, usedID); isPresent {
		t.Error("Alice has a used correlation again")
	}
	if inherited, _ := n.takeCorrelation(aliceID, bobID); inherited.KeyEpoch != 0 {
		t.Errorf("an inherited correlation has key epoch %d, expected 0", inherited.KeyEpoch)
	}
	n.runTicks(20)
	if replaced, _ := n.takeCorrelation(aliceID, bobID); replaced.KeyEpoch != 1 {
		t.Errorf("the next correlation has key epoch %d, expected 1", replaced.KeyEpoch)
	}
}
