package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/operator/health"
)

const shardCount = 2

func newHealthyNodes() (nodes []health.Node) {
	for operator := 1; operator <= 5; operator++ {
		status := &api.NodeStatus{Node: fmt.Sprint(operator, ".1"), IsReady: true, ClockOffsetMilliseconds: new(int64(0))}
		for shard := range shardCount {
			status.Replicas = append(status.Replicas, api.ReplicaStatus{Shard: shard, State: api.ReplicaVoter, Leader: "1.1"})
		}
		nodes = append(nodes, health.Node{Node: api.Node{Operator: operator, Number: 1}, Status: status})
	}
	return nodes
}

func TestStatusFindsProblems(t *testing.T) {
	for _, test := range []struct {
		edit         func([]health.Node)
		state        health.State
		expectedText string
	}{
		{func([]health.Node) {}, health.Healthy, "1.1   ready  2/2    2"},
		{func(n []health.Node) { n[1].Status, n[1].Error = nil, "refused" }, health.Degraded, "node 2.1 is unreachable: refused"},
		{func(n []health.Node) { n[1].Status.IsReady = false }, health.Degraded, "node 2.1 is not ready"},
		{func(n []health.Node) { n[2].Status.Replicas[1].State = api.ReplicaHalted }, health.Degraded, "operator 3 has no caught-up voter in shard 1"},
		{func(n []health.Node) { n[2].Status.Replicas[1].Shard = 99 }, health.Degraded, "operator 3 has no caught-up voter in shard 1"},
		{func(n []health.Node) { *n[0].Status.ClockOffsetMilliseconds = -31_000 }, health.Degraded, "off by -31.0 s"},
		{func(n []health.Node) { n[0].Status.BannedOperators = []int{4} }, health.Degraded, "node 1.1 has banned operator 4"},
		{func(n []health.Node) { n[0].Status.FailingTasks = []string{"certificate"} }, health.Degraded, "the certificate task of node 1.1 is failing"},
		{func(n []health.Node) { n[0].Status.DamagedShards = []int{1} }, health.Degraded, "node 1.1 has damaged data in shard 1"},
		{func(n []health.Node) { n[0].Status.Alarms = []api.Alarm{{Kind: "head_conflict", Message: "\x1b[2J"}} }, health.Degraded, "alarm head_conflict"},
		{func(n []health.Node) { n[0].Status, n[1].Status, n[2].Operator = nil, nil, 4 }, health.Unavailable, "fewer than 3 caught-up voters, in 2 shards (0 1)"},
		{func(n []health.Node) {
			for _, node := range n {
				node.Status.Replicas[0].Leader = ""
			}
		}, health.Unavailable, "in shard 0"},
		{func(n []health.Node) {
			n[2].Status, n[3].Status.Replicas[1].IsUnready, n[4].Status.Replicas[1].IsUnready = nil, true, true
		}, health.Unavailable, "are ready and free of bans in shard 1"},
		{func(n []health.Node) {
			for _, node := range n[2:] {
				node.Status.BannedOperators = []int{1}
			}
		}, health.Unavailable, "free of bans in 2 shards"},
		{func(n []health.Node) {
			for _, node := range n[:4] {
				node.Status.BannedOperators = []int{5}
			}
		}, health.Degraded, "node 4.1 has banned operator 5"},
		{func(n []health.Node) { n[2].Status.BannedOperators, n[3].Status, n[4].Status = []int{2}, nil, nil }, health.Unavailable, "free of bans in 2 shards"},
	} {
		nodes := newHealthyNodes()
		test.edit(nodes)
		var output strings.Builder
		report := health.NewReport(api.Hash{}, shardCount, nodes)
		err := writeStatusTable(&output, report)
		if text := output.String(); err != nil || report.State != test.state || !strings.Contains(text, test.expectedText) || strings.Contains(text, "\x1b") {
			t.Errorf("the report is %s with error %v; expected %s, %q and no control character in:\n%s", report.State, err, test.state, test.expectedText, text)
		}
	}
}
