package supply

import (
	"math"
	"testing"
)

// This is the bound that docs/threat-model.md gives. Restoring a snapshot of memory is unsupported, because S4 cannot hold.
func TestResumedSnapshotReusesCorrelationsOnlyWithADishonestPeer(t *testing.T) {
	for _, isDishonest := range []bool{false, true} {
		n := newNetwork(t, 0)
		n.makeBatch()
		stored := &n.getPeer(aliceID, bobID).alice.stored
		sequence, snapshot := stored.start, *stored.findSlot(stored.start)
		first, taken := n.takeCorrelation(aliceID, bobID)
		for range BatchSize - 1 {
			n.takeCorrelation(aliceID, bobID)
		}
		*stored.findSlot(sequence) = snapshot
		n.intercept = func(e envelope) bool {
			if isDishonest && e.from == bobID && e.getKind() == kindInventory {
				copy(e.data[headerSize+2*sequenceSize:], append(encodeSequence(0), encodeSequence(math.MaxUint64)...))
			}
			return true
		}
		n.reconnectNode(aliceID)
		n.runUntilIdle()
		if second, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, taken.ID); (isPresent && second == first) != isDishonest {
			t.Errorf("dishonest: %t, Alice has the correlation on a new connection: %t", isDishonest, isPresent)
		}
	}
}
