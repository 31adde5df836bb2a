package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/bench/subprocess"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryScheduleLoads(t *testing.T) {
	paths, _ := filepath.Glob("../schedules/*.json")
	usedActions := map[string]bool{}
	for _, path := range paths {
		s, err := loadSchedule(path)
		requireSuccess(t, err)
		for _, next := range s.Steps {
			usedActions[next.Action] = true
		}
	}
	if len(usedActions) != len(actions) {
		t.Errorf("the schedules use the actions %v, expected all %d", usedActions, len(actions))
	}
}

func TestInvalidStepsAreRejected(t *testing.T) {
	for text, expected := range map[string]string{
		`{"action": "reboot"}`:                         "unknown action",
		`{"action": "kill", "nodes": [6]}`:             "from 1 to 5",
		`{"action": "partition", "sides": [[0], [1]]}`: "from 1 to 5",
		`{"action": "drop_packets", "value": 100}`:     "below 100",
	} {
		path := filepath.Join(t.TempDir(), "schedule.json")
		requireSuccess(t, os.WriteFile(path, []byte(`{"seconds": 1, "recorders": 1, "nodes_per_operator": 1, "steps": [`+text+`]}`), 0o600))
		if _, err := loadSchedule(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("step %s gave the error %v, expected %q", text, err, expected)
		}
	}
}

func TestPartitionsCutOnlyTheirRoutes(t *testing.T) {
	for name, expected := range map[string][][2]int{
		"partition":         {{1, 3}, {2, 3}, {3, 1}, {3, 2}},
		"partition_one_way": {{3, 1}, {3, 2}},
	} {
		var routes [][2]int
		partition := step{Action: name, Sides: [][]int{{3}, {1, 2}}}
		for index := range 25 {
			if from, to := index/5+1, index%5+1; partition.cutsRoute(from, to) {
				routes = append(routes, [2]int{from, to})
			}
		}
		if !slices.Equal(routes, expected) {
			t.Errorf("%s cuts %v, expected %v", name, routes, expected)
		}
	}
}

func TestScheduleRunsOnALocalCluster(t *testing.T) {
	slowtest.SkipIfShort(t)
	o := options{
		binaryDirectory: t.TempDir(), outputDirectory: filepath.Join(t.TempDir(), "output"), seed: 1, shardCount: 2,
		setupTime: 3 * time.Second, logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	requireSuccess(t, subprocess.Run("go", "build", "-o", o.binaryDirectory, "../../../../cmd/cuvane", "../../../../cmd/cuvane-bench", ".."))
	// The checker's verdict is judged below. Any other failure is the first line of the error.
	if err := runSchedule(t.Context(), "testdata/schedule.json", o); err != nil && !strings.HasPrefix(err.Error(), "check-1") {
		t.Fatal(err)
	}
	var report struct {
		Excused    [][2]float64   `json:"excused_intervals"`
		Violations map[string]any `json:"violations"`
	}
	requireSuccess(t, readJSONFile(filepath.Join(o.outputDirectory, "check-1.out"), &report))
	delete(report.Violations, "P5.slow") // Latency on a shared test machine says nothing about the product.
	if len(report.Violations) > 0 || len(report.Excused) == 0 {
		t.Errorf("the violations are %v and the outages %v, expected no violation and an outage", report.Violations, report.Excused)
	}
}
