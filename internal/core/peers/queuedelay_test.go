package peers

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestQuorumQueueDelayIsThatOfTheThirdFastestVoter(t *testing.T) {
	for _, test := range []struct {
		delays   []time.Duration
		expected time.Duration
	}{
		{[]time.Duration{9, 9}, 0},
		{[]time.Duration{1, 9, 2}, 9},
		{[]time.Duration{time.Hour, 3, 1, time.Hour, 2}, 3},
		{[]time.Duration{-5, -5, -5}, 0},
		{[]time.Duration{1, time.Hour, 2}, maxWriteDelay},
	} {
		shard := peerproto.ShardStatus{Term: 1, Leader: getFirstNode(1), IsCaughtUp: true, VoterNumbers: [cluster.OperatorCount]uint8{1, 1, 1, 1, 1}}
		statuses := map[cluster.NodeID]*peerproto.NodeStatus{}
		for i, delay := range test.delays {
			statuses[getFirstNode(i+1)] = &peerproto.NodeStatus{QueueDelay: delay, Shards: []peerproto.ShardStatus{shard}}
			statuses[cluster.NewNodeID(cluster.Operator(i+1), 2)] = &peerproto.NodeStatus{QueueDelay: 7}
		}
		table, _ := newTestTable(statuses)
		if delay := table.GetView().ComputeQuorumQueueDelay(0); delay != test.expected {
			t.Errorf("delays %v give %v, expected %v", test.delays, delay, test.expected)
		}
	}
}
