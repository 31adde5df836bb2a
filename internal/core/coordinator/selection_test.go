package coordinator

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

type fixedClock struct{}

func (fixedClock) GetMonotonicTime() time.Duration { return time.Hour }

func (fixedClock) GetWallTime() int64 { return 0 }

// FindAwaitedSigners returns no operator while the signer's engine is busy.
func TestLaggingSignerIsBlamedIfNoAwaitedSignerIsKnown(t *testing.T) {
	const evaluationIndex = 7
	r := &round{block: &block{scheme: scheme.ECDSA, index: evaluationIndex}}
	var view peers.View
	for i, applied := range []uint64{evaluationIndex, evaluationIndex, evaluationIndex - 1} {
		r.signers[i] = cluster.NewNodeID(cluster.Operator(i+1), 1)
		view.Peers = append(view.Peers, peers.Peer{ID: r.signers[i], IsResponsive: true, Status: &peerproto.NodeStatus{Shards: []peerproto.ShardStatus{{Applied: applied}}}})
	}
	table := peers.NewTable(r.signers[0], 1, fixedClock{}, nil)
	*table.GetView() = view
	c := &Coordinator{ranking: ranking{isCurrent: true}, service: &Service{config: ServiceConfig{
		Self: r.signers[0], Peers: table,
		FindAwaitedSigners: func(cluster.Shard, *peerproto.SignRequest) cluster.OperatorSet { return 0 },
	}}}
	if blamed, _ := c.blameSigners(r); blamed != cluster.NewOperatorSet(3) {
		t.Errorf("the blamed signers are %05b, expected only operator 3", blamed)
	}
}

func TestLeaderThatIsBusierThanThreeFollowersLeavesThemTheShares(t *testing.T) {
	for busyPercents, isExpected := range map[[cluster.OperatorCount]uint8]bool{
		{90, 60, 60, 60, 95}: true, {90, 60, 60, 85, 85}: false, {55, 10, 10, 10, 10}: false, {90, 60, 60, 0, 0}: false,
	} {
		c := &Coordinator{config: Config{Random: rand.New(rand.NewPCG(1, 1))}}
		var view peers.View
		for i, percent := range busyPercents {
			c.status.Voters[i] = cluster.NewNodeID(cluster.Operator(i+1), 1)
			view.Peers = append(view.Peers, peers.Peer{ID: c.status.Voters[i], IsResponsive: percent > 0, Status: &peerproto.NodeStatus{BusyPercent: percent}})
		}
		if factor := c.chooseOwnFactor(&view, &view.Peers[0]); factor > 1+scoreSpread != isExpected {
			t.Errorf("the leader's factor is %v at %v percent, expected it to rank last: %t", factor, busyPercents, isExpected)
		}
	}
}
