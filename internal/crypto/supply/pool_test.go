package supply

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

func (n *network) assertBobPool(expected ...int) {
	n.Helper()
	var counts []int
	for _, status := range n.nodes[bobID].ListPeers() {
		counts = append(counts, status.CorrelationCount/BatchSize)
	}
	if !slices.Equal(counts, expected) {
		n.Fatalf("Bob has %v batches for his peers, expected %v", counts, expected)
	}
}

func TestCorrelationPoolFollowsDemandWithinItsCapacity(t *testing.T) {
	const capacity = 4*minBatches + 40
	n := newNetwork(t, capacity)
	bob := n.nodes[bobID]
	n.runTicks(1)
	n.assertBobPool(minBatches, minBatches, minBatches, minBatches)

	bob.AddDemand(aliceID, 64) // 12.8 a second, which is 30 batches in 20 minutes
	n.runTicks(2)
	n.assertBobPool(minBatches+2*growthPerTick, minBatches, minBatches, minBatches)
	n.runTicks(20)
	n.assertBobPool(minBatches+30, minBatches, minBatches, minBatches)

	for range 2 * BatchSize {
		n.takeCorrelation(aliceID, bobID)
	}
	n.runUntilIdle()
	n.assertBobPool(minBatches+30, minBatches, minBatches, minBatches)

	bob.AddDemand(getNode(5), 1_000_000)
	for range demandWindowTicks + 20 {
		if n.runTicks(1); bob.CountPoolBytes() > capacity*BatchBytes {
			t.Fatalf("the pool has %d bytes, expected at most %d", bob.CountPoolBytes(), capacity*BatchBytes)
		}
	}
	n.assertBobPool(minBatches+1, minBatches, minBatches, minBatches+39)
	n.takeCorrelation(aliceID, bobID)
}

func TestGrowthPausesAfterASlowRun(t *testing.T) {
	const delayTicks = 2
	n := newNetwork(t, 100)
	n.runTicks(1)
	bob := n.nodes[bobID]
	bob.AddDemand(aliceID, 1000)
	for range 1 + delayTicks {
		bob.Tick()
	}
	n.runUntilIdle()
	n.runTicks((backoffFactor-1)*delayTicks - 1)
	n.assertBobPool(minBatches+maxGrowthRuns, minBatches, minBatches, minBatches)
	n.runTicks(1)
	n.assertBobPool(minBatches+2*maxGrowthRuns, minBatches, minBatches, minBatches)
}

func TestGrowthGivesWayToPayments(t *testing.T) {
	const tickCount = 4 * minGrowthTicks
	n := newNetwork(t, 100)
	n.runTicks(1)
	n.nodes[bobID].AddDemand(aliceID, 1000)
	for range tickCount {
		for range BatchSize * growthPerTick / useCost {
			n.takeCorrelation(aliceID, bobID)
		}
		n.runTicks(1)
	}
	n.assertBobPool(minBatches+tickCount/minGrowthTicks, minBatches, minBatches, minBatches)
}

func TestSilentContributorStallsTheSupplyUntilItsSiblingIsChosen(t *testing.T) {
	sibling := party.NewNodeID(5, 2)
	n := newNetwork(t, 5, sibling)
	n.disconnectNode(sibling)
	n.intercept = func(e envelope) bool { return e.to != getNode(5) }
	isStalled := func() bool { return n.nodes[bobID].ListPeers()[0].IsStalled }
	if n.runTicks(1); isStalled() {
		t.Error("the supply is stalled after one tick")
	}
	n.runTicks(stallTicks + 1)
	for range timeoutTicks + retryTicks {
		if n.runTicks(1); !isStalled() {
			t.Fatal("the supply is not stalled, although a contributor is silent")
		}
	}
	n.reconnectNode(sibling)
	if n.runTicks(8 * (timeoutTicks + retryTicks)); isStalled() {
		t.Fatal("eight retries did not choose the other node")
	}
	n.takeCorrelation(aliceID, bobID)
}

func TestCorrelationPoolOfAnAbsentPeerExpires(t *testing.T) {
	n := newNetwork(t, 0)
	n.makeBatch()
	n.disconnectNode(aliceID)
	bob := n.nodes[bobID]
	bob.tickCount += retentionTicks - 1
	for _, expected := range []int{BatchBytes, 0} {
		if bob.Tick(); bob.CountPoolBytes() != expected {
			t.Errorf("the pool has %d bytes, expected %d", bob.CountPoolBytes(), expected)
		}
	}
}

// Faults strike between any two jobs. Whatever Bob then has, Alice has too, and no value occurs twice.
func TestRandomFaultsLeaveTheCorrelationPoolsConsistent(t *testing.T) {
	n, values := newNetwork(t, 10, party.NewNodeID(3, 2)), valueSet{}
	random := rand.New(n.random)
	for range 100 {
		for _, id := range n.ids {
			n.nodes[id].tickCount += timeoutTicks / 10
			n.nodes[id].Tick()
		}
		for n.deliverMessages(); len(n.jobs) > 0 && random.IntN(80) > 0; n.deliverMessages() {
			n.runJob()
		}
		if id := n.ids[random.IntN(len(n.ids))]; random.IntN(4) == 0 {
			n.restartNode(id)
		} else {
			n.reconnectNode(id)
		}
		n.deliverMessages()
		bob := n.ids[random.IntN(len(n.ids))]
		for _, status := range n.nodes[bob].ListPeers() {
			for range min(status.CorrelationCount, random.IntN(300)) {
				values.takeCorrelation(n, status.Node, bob)
			}
		}
	}
	if len(values) < 100_000 || len(n.failedChecks) > 0 {
		t.Errorf("got %d values and the failed checks %v, expected at least 100,000 and none", len(values), n.failedChecks)
	}
}

func FuzzHandleMessage(f *testing.F) {
	f.Add([]byte{}, uint8(0))
	for kind := range kindDemand + 2 {
		for _, size := range []int{bodySizes[kind], bodySizes[kind] + 1, inventoryRangesSize + len(batchID{})} {
			f.Add(append([]byte{formatVersion, byte(kind)}, make([]byte, size)...), uint8(kind))
		}
	}
	f.Fuzz(func(t *testing.T, message []byte, receiver uint8) {
		n := newNetwork(t, 0)
		n.makeBatch()
		n.startRun()
		sentCount := len(n.sent)
		err := n.nodes[getNode(party.Operator(1+receiver%4))].HandleMessage(getNode(5), message)
		if err != nil && len(n.sent) != sentCount {
			t.Errorf("a rejected message produced output: %v", err)
		}
		n.runUntilIdle()
		n.takeCorrelation(aliceID, bobID)
	})
}
