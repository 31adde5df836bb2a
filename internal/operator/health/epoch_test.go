package health

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
)

func TestNextStepOfAKeyEpoch(t *testing.T) {
	first := clustertest.NewFirstEpoch()
	// The letters stand for a voter that is unswitched, has selected a successor, has switched and has retired, and for no voter.
	replicas := map[rune]api.ReplicaStatus{'u': {}, 'p': {SelectedManifest: api.Hash{1}}, 's': {Epoch: 1}, 'r': {Epoch: 1, OldestEpoch: 1}, '-': {Shard: -1}}
	for _, test := range []struct {
		epoch            *clustertest.Epoch
		voters, expected string
	}{
		{first, "uuupp", ""},
		{first, "ppp--", "is selected for epoch 1"},
		{first.DraftSuccessor("rrrcn"), "rruuu", "a shard switches"},
		{first.DraftSuccessor("rrrcn"), "sss--", "the new operator 5 starts"},
		{first.DraftSuccessor("rrrcn"), "sss-s", "operators [4] must run"},
		{first.DraftSuccessor("rrrcv"), "ssss-", "--replace 5"},
		{first.DraftSuccessor("rrrcn"), "rrsss", "resharing"},
		{first.DraftSuccessor("rrrcn"), "uurrr", "none"},
	} {
		report := &Report{ShardCount: 1}
		for i, letter := range test.voters {
			replica := replicas[letter]
			replica.State = api.ReplicaVoter
			report.Nodes = append(report.Nodes, Node{Node: api.Node{Operator: i + 1}, Status: &api.NodeStatus{Replicas: []api.ReplicaStatus{replica}}})
		}
		report.AddEpochProgress(test.epoch.BuildChain())
		if p := report.KeyEpoch; (p == nil) != (test.expected == "") || p != nil && !strings.Contains(p.NextStep, test.expected) {
			t.Errorf("voters %s: progress = %+v, expected %q", test.voters, p, test.expected)
		}
	}
}

func TestNextStepNamesTheReconciliationThatDelaysTheErasure(t *testing.T) {
	first, report := clustertest.NewFirstEpoch(), &Report{ShardCount: 1}
	for i, keys := range &first.Manifest.Operators {
		report.Nodes = append(report.Nodes, Node{Node: api.Node{Operator: i + 1}, Status: &api.NodeStatus{
			IdentityKeys: []api.Key{keys.IdentityKey},
			Replicas:     []api.ReplicaStatus{{State: api.ReplicaVoter, Epoch: 1, OldestEpoch: 1, UnreconciledSealCount: 1}},
		}})
	}
	report.AddEpochProgress(first.DraftSuccessor("rrrrr").BuildChain())
	if step := report.KeyEpoch.NextStep; !strings.Contains(step, "shards [0] must run `cuvane business reconcile`") {
		t.Errorf("the next step is %q, expected the reconciliation", step)
	}
}

func TestMissingEarlierKeyFileIsAProblem(t *testing.T) {
	successor := clustertest.NewFirstEpoch().DraftSuccessor("rrrrn")
	for oldestEpoch, expectedCount := range map[api.KeyEpoch]int{0: 1, 1: 0} {
		report := &Report{ShardCount: 1}
		for _, operator := range []int{4, 5} { // The newcomer never had a file of epoch 0.
			report.Nodes = append(report.Nodes, Node{Node: api.Node{Operator: operator, Number: 1}, Status: &api.NodeStatus{
				IdentityKeys: []api.Key{successor.Manifest.Operators[operator-1].IdentityKey},
				Replicas:     []api.ReplicaStatus{{State: api.ReplicaVoter, Epoch: 1, OldestEpoch: oldestEpoch}},
			}})
		}
		report.AddEpochProgress(successor.BuildChain())
		if len(report.Problems) != expectedCount || expectedCount > 0 && !strings.HasPrefix(report.Problems[0], "node 4.1 lacks its key file of epoch 0") {
			t.Errorf("oldest epoch %d: problems = %q, expected %d about node 4.1", oldestEpoch, report.Problems, expectedCount)
		}
	}
}
