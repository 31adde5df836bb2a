package supply

import (
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// If Alice kept the batches that Bob abandons, they would displace the ones that he holds. One dishonest
// contributor could then make all sessions of two honest nodes fail.
func TestAbandonedBatchesDoNotDisplaceTheCorrelationPool(t *testing.T) {
	for name, test := range map[string]struct {
		tamper    func(contribution []byte) (isDelivered bool)
		tickCount uint64
	}{
		"wrong contribution":    {func(data []byte) bool { data[len(data)-1] ^= 1; return true }, retryTicks},
		"withheld contribution": {func([]byte) bool { return false }, timeoutTicks + 1 + retryTicks},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 0)
			n.makeBatch()
			n.intercept = func(e envelope) bool {
				return e.getKind() != kindContribution || e.from != getNode(3) || test.tamper(e.data)
			}
			for range windowSize / maxRuns {
				for range maxRuns {
					n.startRun()
				}
				n.runUntilIdle()
				n.runTicks(test.tickCount)
			}
			n.intercept = nil
			n.makeBatch()
			// Sessions start at Alice in another order than at Bob.
			pool := n.getPeer(bobID, aliceID).bob.pool
			for _, index := range []int{1, 0} {
				if _, isPresent := n.nodes[aliceID].TakeAsAlice(bobID, NewID(pool[index].id, 0)); !isPresent {
					t.Errorf("Alice lacks the batch at index %d of Bob's pool", index)
				}
			}
			n.assertBatchCounts(2, 2)
		})
	}
}

func TestContributorRequiresEndsOfTwoOperators(t *testing.T) {
	n := newNetwork(t, 0)
	for _, kind := range []messageKind{kindBobOrder, kindAliceOrder} {
		n.nodes[bobID].sendMessage(getNode(3), kind, make([]byte, fieldSize), encodeNode(bobID))
	}
	n.runUntilIdle()
	n.assertSentCount(kindContribution, 0)
}

func TestNodesOfOneOperatorShareTheBoundOnBatches(t *testing.T) {
	siblingID := party.NewNodeID(bobID.Operator(), 2)
	n := newNetwork(t, 0, siblingID)
	sibling, unrelated := &n.getPeer(aliceID, siblingID).alice, &n.getPeer(aliceID, getNode(3)).alice
	n.fillAliceSlots(siblingID, maxAliceBatches)
	n.fillAliceSlots(getNode(3), maxAliceBatches)
	n.makeBatch()
	n.makeBatch()
	const expectedCount = maxAliceBatches - maxAliceRuns - 1
	if n.assertBatchCounts(2, 2); sibling.countBatches() != expectedCount || unrelated.countBatches() != maxAliceBatches {
		t.Errorf("Alice has %d batches for Bob's sibling and %d for another operator, expected %d and %d",
			sibling.countBatches(), unrelated.countBatches(), expectedCount, maxAliceBatches)
	}
}

func TestNodesOfOneOperatorShareAlicesAllowance(t *testing.T) {
	siblingID := party.NewNodeID(bobID.Operator(), 2)
	n := newNetwork(t, 0, siblingID)
	n.nodes[aliceID].AddDemand(bobID, 1_000_000)
	n.nodes[aliceID].AddDemand(siblingID, 3_000_000)
	n.runTicks(demandWindowTicks)
	bob := n.nodes[bobID]
	bob.config.MaxCorrelationPoolBytes, n.getPeer(bobID, aliceID).demand.peakRate = 2*maxBatches*BatchBytes, 1_000_000
	if bob.updateTargets(); n.getPeer(bobID, aliceID).demand.targetBatches != minBatches+maxBatches/4 {
		t.Errorf("the target is %d batches, expected %d", n.getPeer(bobID, aliceID).demand.targetBatches, minBatches+maxBatches/4)
	}
}
