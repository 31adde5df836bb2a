package epoch

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/operator/health"
)

func TestErasureNeedsFiveRefreshedVotersOfEveryShard(t *testing.T) {
	for expected, edit := range map[string]func([]health.Node){
		"":                          func([]health.Node) {},
		"in shard 1, operators [1]": func(nodes []health.Node) { nodes[0].Status.Replicas[1].NeededEpoch = 1 },
		"in shard 1, operators [2]": func(nodes []health.Node) { nodes[1].Status.Replicas = nodes[1].Status.Replicas[:1] },
		"in shard 0, operators [3]": func(nodes []health.Node) { nodes[2].Status.Replicas[0].State = api.ReplicaHalted },
		"in shard 0, operators [4]": func(nodes []health.Node) { nodes[3].Status.Replicas[0].State = api.ReplicaCatchingUp },
		"node 5.1 is unreachable":   func(nodes []health.Node) { nodes[4].Status = nil },
		"in shards [1] must run `cuvane business reconcile`": func(nodes []health.Node) {
			nodes[2].Status.Replicas[0].UnreconciledSealCount = 1
			for _, node := range nodes {
				node.Status.Replicas[1].NeededEpoch, node.Status.Replicas[1].UnreconciledSealCount = 1, 1
			}
		},
	} {
		report := &health.Report{ShardCount: 2}
		for operator := range cluster.AllOperators.All() {
			status := new(api.NodeStatus)
			for shard := range report.ShardCount {
				status.Replicas = append(status.Replicas, api.ReplicaStatus{Shard: shard, State: api.ReplicaVoter, Epoch: 2, OldestEpoch: 2, NeededEpoch: 2})
			}
			report.Nodes = append(report.Nodes, health.Node{Node: api.Node{Operator: int(operator), Number: 1}, Status: status})
		}
		edit(report.Nodes)
		expectError(t, checkReplicas(report, 2), expected)
	}
}

func TestErasureNeedsABackupOfEveryShardFromAfterTheRefresh(t *testing.T) {
	current := &cluster.Manifest{ShardCount: 2, Lineage: cluster.Lineage{Epoch: 1}}
	for expected, verified := range map[string][]node.VerifiedShard{
		"":                        {{Shard: 1}, {Shard: 1, NeededEpoch: 1}, {Shard: 0, NeededEpoch: 1}},
		"no --backup has shard 0": {{Shard: 1, NeededEpoch: 1}},
		"no --backup has shard 1": {{Shard: 1}, {Shard: 0, NeededEpoch: 1}},
	} {
		_, err := countRestorableWallets(verified, current, nil)
		expectError(t, err, expected)
	}
}
