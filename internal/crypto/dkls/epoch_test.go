package dkls

import (
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// newNetworkAfterActivation connects three engines of key epoch 1 that have inherited a correlation pool.
func newNetworkAfterActivation(t *testing.T) *network {
	t.Parallel()
	n := newNetworkWithFullPools(t)
	n.runTicks(1)
	n.keyEpoch = 1
	for operator := range firstThree.All() {
		previous := n.engines[operator]
		n.replaceEngine(operator)
		n.engines[operator].InheritCorrelationPool(previous)
		for other := range firstThree.All() {
			n.engines[operator].Connect(getNode(other))
		}
	}
	n.replaceEngine(4)
	n.replaceEngine(5)
	n.skipBaseOTs().runUntilIdle()
	return n
}

// runRoundWithNewShares runs a round in which the requests of holders have key epoch 1.
func (n *network) runRoundWithNewShares(holders party.OperatorSet) *round {
	r := n.newRound(firstThree)
	for holder := range holders.All() {
		r.requests[holder].KeyEpoch = 1
	}
	n.startSigners(r, firstThree)
	n.runUntilIdle()
	return r
}

func TestBobUsesInheritedCorrelationPoolOnlyWithEarlierShares(t *testing.T) {
	n := newNetworkAfterActivation(t)
	for _, test := range []struct {
		holders       party.OperatorSet
		expectedCount int
	}{{0, supply.BatchSize + batchSize - 1}, {firstThree, 2*batchSize - 1}} {
		n.assertSigned(n.runRoundWithNewShares(test.holders))
		if count := n.engines[1].supplier.CountCorrelations(getNode(2)); count != test.expectedCount {
			t.Errorf("new shares at %v: %d correlations remain, expected %d", test.holders.ListNumbers(), count, test.expectedCount)
		}
	}
}

func TestAliceRefusesInheritedCorrelationPoolForNewShares(t *testing.T) {
	n := newNetworkAfterActivation(t)
	n.assertFailed(n.runRoundWithNewShares(party.NewOperatorSet(1)), 1, ErrStaleMessage)
	n.assertNoFaults()
}
