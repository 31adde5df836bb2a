package coordinator

import (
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
