package peers

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestOnlyAnUnexplainedSlowdownOfFewLinksIsReported(t *testing.T) {
	const usual, slow = 70 * time.Millisecond, 250 * time.Millisecond
	for name, test := range map[string]struct {
		slowCount, sampleCount int
		loadDelay              time.Duration
		expectedCount          int
	}{
		"one link": {1, 2, 0, 1}, "two links": {2, 2, 0, 2}, "one sample": {1, 1, 0, 1}, "one smaller sample": {1, 1, 60 * time.Millisecond, 0}, "three links": {3, 2, 0, 0},
		"queues at the peer": {1, 2, slow - usual, 0}, "a lasting distance": {1, 50, 0, 0},
	} {
		statuses := map[cluster.NodeID]*peerproto.NodeStatus{}
		for operator := 1; operator <= cluster.OperatorCount; operator++ {
			statuses[getFirstNode(operator)] = new(peerproto.NodeStatus)
		}
		table, clock := newTestTable(statuses)
		for sample := -3; sample < test.sampleCount; sample++ {
			clock.now += StatusInterval
			for id := range statuses {
				status := &peerproto.NodeStatus{Echo: clock.now - usual}
				if sample >= 0 && int(id.Operator()) > cluster.OperatorCount-test.slowCount {
					status.Echo, status.LoadDelay = clock.now-slow, test.loadDelay
				}
				table.HandleStatus(id, status)
			}
			table.Refresh()
		}
		if links := table.GetView().slowLinks; len(links) != test.expectedCount {
			t.Errorf("%s: the slow links are %v, expected %d", name, links, test.expectedCount)
		}
	}
}

func TestSlowLinksExcludeAVoterOnlyIfThreeOperatorsReportThem(t *testing.T) {
	nodes := []cluster.NodeID{getFirstNode(2), cluster.NewNodeID(2, 2), getFirstNode(3), getFirstNode(4)}
	for count := 1; count <= len(nodes); count++ {
		statuses := map[cluster.NodeID]*peerproto.NodeStatus{}
		for _, id := range nodes[:count] {
			statuses[id] = &peerproto.NodeStatus{
				SlowLinks: []cluster.NodeID{getFirstNode(5)},
				Shards:    slices.Repeat([]peerproto.ShardStatus{{IsCaughtUp: true, VoterNumbers: [...]uint8{1, 1, 1, 1, 1}}}, 2),
			}
		}
		table, _ := newTestTable(statuses)
		if isExcluded := table.GetView().GetShard(0).ExcludesLeader(5); isExcluded != (count == len(nodes)) {
			t.Errorf("the reports of %v exclude the voter: %t", nodes[:count], isExcluded)
		}
	}
}
