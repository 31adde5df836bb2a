package monitor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestPlacementIgnoresStaleStatuses(t *testing.T) {
	tracker := newPlacementTracker()
	for _, step := range []struct {
		second       time.Duration
		node, leader string
		term         uint64
		state        api.ReplicaState
	}{
		{0, "1.1", "3.1", 2, api.ReplicaVoter},
		{0, "2.1", "1.1", 3, api.ReplicaVoter}, // This change precedes the phases.
		{1, "2.1", "", 4, api.ReplicaVoter},
		{2, "2.1", "2.1", 5, api.ReplicaVoter},
		{3, "1.1", "1.1", 3, api.ReplicaVoter},
		{4, "2.1", "2.1", 6, api.ReplicaVoter},
		{5, "1.2", "2.1", 6, api.ReplicaCatchingUp},
		{6, "1.2", "1.2", 7, api.ReplicaVoter},
		{7, "1.1", "2.1", 6, api.ReplicaVoter},
		{8, "2.1", "", 0, api.ReplicaCatchingUp}, // A rebuild is no move.
		{9, "2.1", "1.2", 7, api.ReplicaVoter},
	} {
		tracker.observe(step.second*time.Second, &api.NodeStatus{
			Node: step.node, Replicas: []api.ReplicaStatus{{Shard: 4, State: step.state, Leader: step.leader, Term: step.term}},
		})
	}
	placement, changes := tracker.summarize()
	if expected := (Placement{LeaderChangeCount: 2, TermCount: 4, MaxShardLeaderChangeCount: 2, ReplicaMoveCount: 1}); placement != expected {
		t.Errorf("placement = %+v, expected %+v", placement, expected)
	}
	moves, expected := append(changes, tracker.replicaMoves...), []Move{{2, 4, "1.1", "2.1"}, {6, 4, "2.1", "1.2"}, {6, 4, "1.1", "1.2"}}
	if !slices.Equal(moves, expected) {
		t.Errorf("moves = %v, expected %v", moves, expected)
	}
}

func TestStagesCoverOnlyThePhasesAcrossARestart(t *testing.T) {
	const format = `# TYPE process_start_time_seconds gauge
process_start_time_seconds %d
# TYPE cuvane_payment_stage_duration_seconds histogram
cuvane_payment_stage_duration_seconds_bucket{stage="sign",le="0.01"} %d
cuvane_payment_stage_duration_seconds_bucket{stage="sign",le="0.02"} %d
cuvane_payment_stage_duration_seconds_bucket{stage="sign",le="+Inf"} %d
cuvane_payment_stage_duration_seconds_count{stage="sign"} %[4]d
cuvane_payment_stage_duration_seconds_sum{stage="sign"} %g
`
	pages := make(chan string, 3)
	pages <- fmt.Sprintf(format, 1, 0, 10, 10, 0.15)
	pages <- fmt.Sprintf(format, 1, 100, 110, 110, 0.65)
	pages <- fmt.Sprintf(format, 2, 400, 895, 900, 11.5)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, <-pages) }))
	defer server.Close()
	m := New(t.Context(), []Source{{func(*api.NodeStatus) error { return errors.New("down") }, server.URL}})
	m.pollMetrics(t.Context(), 0, time.Second)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	m.Watch(ended, time.Now())

	summary, details := m.Summarize()
	if expected := (Durations{Count: 1000, Mean: 12, P50: 10, P90: 18.08, P99: 19.9, P999: 20}); summary.StagesMS["sign"] != expected {
		t.Errorf("stages = %+v, expected %+v", summary.StagesMS, expected)
	}
	if timeline := details.Nodes[0].Timeline; summary.Placement != nil || len(timeline) != 2 || timeline[0].MeansMS["sign"] != 5 {
		t.Errorf("placement = %v and timeline = %v, expected none and two samples", summary.Placement, timeline)
	}
}
