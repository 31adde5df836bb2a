package dkls

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// runRefill gives nodes 1.1 and 2.1 a demand for each other, and returns the correlation pool of 1.1 after duration.
func (n *limitedNetwork) runRefill(duration time.Duration, isIdle bool) (correlationCount int) {
	n.engines[1].AddDemand(getNode(2), 1000)
	n.engines[2].AddDemand(getNode(1), 1000)
	for range duration / TickInterval {
		n.advanceTick()
		n.engines[1].RefillCorrelationPool(isIdle)
		n.runUntilIdle()
	}
	return n.engines[1].supplier.CountCorrelations(getNode(2))
}

func TestOTRefillsTheCorrelationPoolOnlyInIdleTimeAndWithinItsMemory(t *testing.T) {
	t.Parallel()
	n := newLimitedNetwork(t, 0b00011, 10_000)
	if count := n.runRefill(3*time.Second, false); count != batchSize {
		t.Errorf("a busy node has %d correlations, expected the %d of its first batch", count, batchSize)
	}
	if count := n.runRefill(3*time.Second, true); count != 2*supply.BatchSize {
		t.Errorf("an idle node has %d correlations, expected %d", count, 2*supply.BatchSize)
	}
}

func TestRefillLeavesMostOfASlowLinkFree(t *testing.T) {
	t.Parallel()
	const duration = 20 * time.Second
	n := newLimitedNetwork(t, 0b00011, 100)
	capacity := n.bytesPerTick * int(duration/TickInterval) / voleMessageSize
	if count := n.runRefill(duration, true); count < capacity/10 || count > capacity/4 {
		t.Errorf("the refill made %d correlations, expected a tenth to a quarter of %d", count, capacity)
	}
}

func TestRefillYieldsToASessionThatWaitsForAnotherPeer(t *testing.T) {
	t.Parallel()
	n := newLimitedNetwork(t, firstThree, 10_000)
	n.intercept = func(from, to party.Operator, p packet) bool { return from != 3 && n.enqueuePacket(from, to, p) }
	n.startSigners(n.newRound(firstThree), party.NewOperatorSet(1))
	if count := n.runRefill(3*time.Second, true); count > maxPoolSize {
		t.Errorf("the refill made %d correlations, expected at most %d", count, maxPoolSize)
	}
}
