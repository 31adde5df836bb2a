package peers

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

func TestDepletedOperatorsCoverEveryPairWithoutCorrelations(t *testing.T) {
	type reports = map[cluster.Operator]cluster.OperatorSet
	newSet := cluster.NewOperatorSet
	// This node belongs to operator 3, and operator 5 is silent.
	for name, test := range map[string]struct {
		reported reports
		expected cluster.OperatorSet
	}{
		"only the silent operator":         {reports{1: newSet(5), 5: newSet(1, 2)}, 0},
		"a restarted peer":                 {reports{2: newSet(1, 3, 4)}, newSet(2, 5)},
		"this node has restarted":          {reports{3: newSet(1, 2, 4)}, newSet(3, 5)},
		"a pair with this node":            {reports{1: newSet(3)}, newSet(1, 5)},
		"a pair of other nodes":            {reports{4: newSet(2)}, newSet(4, 5)},
		"two disjoint pairs":               {reports{1: newSet(2), 3: newSet(4)}, newSet(2, 4, 5)},
		"two restarted peers":              {reports{1: newSet(2, 3, 4), 2: newSet(3, 4)}, newSet(1, 2, 5)},
		"no pair with pooled correlations": {reports{1: newSet(2, 3, 4), 2: newSet(3, 4), 3: newSet(4)}, cluster.AllOperators},
	} {
		view := newPoolView(func(operator cluster.Operator, status *peerproto.NodeStatus) {
			for other := range test.reported[operator].All() {
				addLowPool(status, cluster.NewNodeID(other, 1), 0)
			}
		})
		if actual := view.GetDepletedOperators(scheme.ECDSA, 0); actual != test.expected || view.IsCorrelationPoolExhausted != (actual.Len() > 2) {
			t.Errorf("%s: got %v with IsCorrelationPoolExhausted = %t, expected %v", name, actual.ListNumbers(), view.IsCorrelationPoolExhausted, test.expected.ListNumbers())
		}
	}
}

func TestRoundsSpareTheSmallestCorrelationPool(t *testing.T) {
	for level, expected := range map[uint8]cluster.OperatorSet{5: cluster.NewOperatorSet(2, 5), 6: cluster.NewOperatorSet(5), 7: cluster.NewOperatorSet(5)} {
		view := newPoolView(func(_ cluster.Operator, status *peerproto.NodeStatus) {
			addLowPool(status, getFirstNode(2), level)
			for other := range cluster.NewOperatorSet(1, 3, 4).All() {
				addLowPool(status, cluster.NewNodeID(other, 1), 6)
			}
		})
		if actual := view.GetDepletedOperators(scheme.ECDSA, 0); actual != expected || view.IsCorrelationPoolExhausted {
			t.Errorf("level %d of operator 2: got %v with IsCorrelationPoolExhausted = %t, expected %v", level, actual.ListNumbers(), view.IsCorrelationPoolExhausted, expected.ListNumbers())
		}
	}
}

func addLowPool(status *peerproto.NodeStatus, node cluster.NodeID, level uint8) {
	status.LowCorrelationPools = append(status.LowCorrelationPools, peerproto.LowCorrelationPool{Node: node, Level: level})
}

// newPoolView returns the view of node 3.1 in one shard whose voters are the first nodes. Operator 5 is silent.
func newPoolView(editStatus func(cluster.Operator, *peerproto.NodeStatus)) *View {
	view := &View{shards: make([]ShardView, 1)}
	for operator := range cluster.AllOperators.All() {
		status := &peerproto.NodeStatus{
			Shards:     []peerproto.ShardStatus{{IsCaughtUp: true, VoterNumbers: [...]uint8{1, 1, 1, 1, 1}}},
			Responsive: []cluster.NodeID{getFirstNode(1), getFirstNode(2), getFirstNode(3), getFirstNode(4)},
		}
		editStatus(operator, status)
		view.Peers = append(view.Peers, Peer{ID: cluster.NewNodeID(operator, 1), IsResponsive: operator != 5, Status: status})
	}
	view.collectSigners()
	view.collectPoolLevels(getFirstNode(3))
	return view
}

func TestCorrelationPoolIsExhaustedOnlyWithoutThreeVotersThatCanUseIt(t *testing.T) {
	// Operator 4 has no pooled correlations, and edit changes the status of operator 1.
	for name, test := range map[string]struct {
		edit     func(*peerproto.NodeStatus)
		expected bool
	}{
		"no pooled correlations for a drained node": {func(status *peerproto.NodeStatus) { addLowPool(status, cluster.NewNodeID(2, 2), 0) }, false},
		"a broken link": {func(status *peerproto.NodeStatus) { status.Responsive[1] = 0 }, true},
		"a ban":         {func(status *peerproto.NodeStatus) { status.Banned = cluster.NewOperatorSet(2) }, true},
	} {
		view := newPoolView(func(operator cluster.Operator, status *peerproto.NodeStatus) {
			if operator == 1 {
				test.edit(status)
			}
			addLowPool(status, getFirstNode(4), 0)
		})
		if view.IsCorrelationPoolExhausted != test.expected {
			t.Errorf("%s: IsCorrelationPoolExhausted = %t, expected %t", name, view.IsCorrelationPoolExhausted, test.expected)
		}
	}
}
