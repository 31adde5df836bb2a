package dkls

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// newNetworkWithFullPools gives each node room for one batch for each peer, which its first tick orders.
func newNetworkWithFullPools(t testing.TB) *network {
	n := newNetworkWithPool(t, party.AllOperators, 4*supply.BatchBytes).skipBaseOTs()
	n.runUntilIdle()
	return n
}

func (n *network) runTicks(count uint64) {
	for range count {
		for _, engine := range n.engines[1:] {
			engine.Tick()
		}
		n.runUntilIdle()
	}
}

func TestSigningUsesTheCorrelationPoolAndThenOT(t *testing.T) {
	t.Parallel()
	n := newNetworkWithFullPools(t)
	n.runTicks(1)
	for _, engine := range n.engines[1:] {
		for operator := range party.AllOperators.All() {
			if max(operator, engine.self.Operator()) > 3 {
				engine.Disconnect(getNode(operator))
			}
		}
	}
	otBatchCount := 0
	n.intercept = func(_, _ party.Operator, p packet) bool {
		if p.getKind() == kindMultiply {
			otBatchCount++
		}
		return true
	}
	for range batchSize + 2 { // OT has made batchSize on connecting.
		n.signOnce(firstThree)
	}
	engine := n.engines[1]
	engine.AddDemand(getNode(2), 5)
	if status := engine.GetCorrelationPoolStatus(); otBatchCount != 0 || !status.IsStalled || status.Cover != (supply.BatchSize-2)*time.Second || status.Peers[0].IsExhausted {
		t.Fatalf("got %+v after %d batches of OT, expected a stalled correlation pool for 510 s after none", status, otBatchCount)
	}

	for engine.supplier.CountCorrelations(getNode(2)) > 0 {
		engine.supplier.TakeAsBob(getNode(2))
	}
	n.signOnce(firstThree)
	if status := engine.GetCorrelationPoolStatus(); otBatchCount == 0 || status.Peers[1].IsExhausted || !status.Peers[0].IsExhausted {
		t.Fatalf("got %+v after %d batches of OT, expected some for the exhausted node 2.1", status, otBatchCount)
	}
	n.assertNoFaults()
}

func TestWaitingSessionTakesTheFirstCorrelations(t *testing.T) {
	t.Parallel()
	n := newNetworkWithPool(t, party.AllOperators, 4*supply.BatchBytes)
	n.intercept = func(_, _ party.Operator, p packet) bool { return p.getKind() >= kindCommit }
	r := n.startRound(firstThree)
	n.runTicks(2)
	n.assertSigned(r)
}

func TestAliceUsesACorrelationFromOTOnce(t *testing.T) {
	n := newConnectedNetwork(t)
	taken, _ := n.engines[2].peers[getNode(1)].takeBobCorrelation(0)
	for _, expected := range []bool{true, false} {
		if _, isPresent := n.engines[1].peers[getNode(2)].takeAliceCorrelation(taken.id, 0); isPresent != expected {
			t.Errorf("Alice has the correlation: %t, expected %t", isPresent, expected)
		}
	}
}

func TestBanDropsTheCorrelationPool(t *testing.T) {
	t.Parallel()
	n := newNetworkWithFullPools(t)
	n.runTicks(1)
	n.engines[1].Disconnect(getNode(3))
	n.engines[1].Ban(2)
	if size := n.engines[1].GetCorrelationPoolStatus().Bytes; size != 3*supply.BatchBytes {
		t.Errorf("the correlation pool has %d bytes, expected three batches", size)
	}
}

func TestWrongContributionBansNobody(t *testing.T) {
	t.Parallel()
	n := newNetworkWithFullPools(t)
	n.interceptSupply = func(from, _ party.Operator, p packet) bool {
		if from == 5 && len(p) > supply.BatchBytes {
			p[len(p)-1] ^= 1
		}
		return true
	}
	if n.runTicks(1); n.failedCheckCount != 12 {
		t.Errorf("%d checks failed, expected one for each ordered pair without operator 5", n.failedCheckCount)
	}
	for range batchSize + 1 {
		n.signOnce(0b10011)
	}
	n.assertNoFaults()
}
