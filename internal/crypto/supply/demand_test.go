package supply

import (
	"math"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// addDemand gives every pair of nodes a peak of rate payments a second.
func (n *network) addDemand(rate float64, nodes []party.NodeID) {
	for _, id := range nodes {
		for _, other := range nodes {
			n.nodes[id].AddDemand(other, int(rate*demandWindow.Seconds()))
		}
	}
	n.runTicks(demandWindowTicks)
}

func (n *network) assertPeakRates(expected float64, nodes []party.NodeID) {
	n.Helper()
	for _, id := range nodes {
		for _, other := range nodes {
			if other == id {
				continue
			}
			if actual := n.getPeer(id, other).demand.peakRate; math.Abs(actual-expected) > expected/50 {
				n.Fatalf("node %v has a peak rate of %.1f for node %v, expected %.1f", id, actual, other, expected)
			}
		}
	}
}

func TestPeakRateOutlastsARollingRestartAndStillDecays(t *testing.T) {
	n := newNetwork(t, 0)
	n.addDemand(300, n.ids)
	for _, id := range n.ids {
		n.restartNode(id)
		n.runTicks(2)
	}
	n.assertPeakRates(300, n.ids)
	n.runTicks(uint64(peakHalfLife / TickInterval))
	n.assertPeakRates(150, n.ids)
}

func TestPeakRateFollowsReplicasToASibling(t *testing.T) {
	n := newNetwork(t, 0, party.NewNodeID(5, 2))
	for i, voters := range [][]party.NodeID{n.ids[1:], n.ids[:party.OperatorCount]} {
		for _, id := range voters {
			n.nodes[id].SetCosigners(voters)
		}
		if i == 0 {
			n.addDemand(300, voters)
		}
		n.runTicks(demandWindowTicks + 1)
		n.assertPeakRates(300, voters)
	}
	if rate := n.getPeer(bobID, getNode(5)).demand.peakRate; rate != 0 {
		t.Errorf("the peak rate for the drained node is %.1f, expected 0", rate)
	}
}

func TestTwoOperatorsCannotRaiseTheDemand(t *testing.T) {
	n := newNetwork(t, 0)
	n.addDemand(300, n.ids)
	n.nodes[getNode(4)].AddDemand(bobID, 1_000_000)
	n.nodes[getNode(5)].AddDemand(bobID, 1_000_000)
	n.runTicks(2 * demandWindowTicks)
	if rate := n.getPeer(bobID, getNode(5)).demand.peakRate; rate > 300 {
		t.Errorf("the peak rate is %.1f, expected at most 300", rate)
	}
}
