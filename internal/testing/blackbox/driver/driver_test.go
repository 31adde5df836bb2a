package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/prerequisite"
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

func mountTestDisk(t *testing.T) *diskImage {
	image := &diskImage{directory: t.TempDir()}
	t.Cleanup(func() { requireSuccess(t, image.close()) })
	prerequisite.Require(t, "a loop device", image.attachDevice(true))
	requireSuccess(t, image.mount())
	return image
}

func writeSyncedFile(t *testing.T, path string) {
	file, err := os.Create(path)
	requireSuccess(t, err)
	_, err = file.WriteString("synced")
	requireSuccess(t, errors.Join(err, file.Sync(), file.Close()))
}

func TestPowerLossKeepsOnlySyncedWrites(t *testing.T) {
	image := mountTestDisk(t)
	syncedPath, unsyncedPath := filepath.Join(image.getMountPoint(), "synced"), filepath.Join(image.getMountPoint(), "unsynced")
	writeSyncedFile(t, syncedPath)
	requireSuccess(t, errors.Join(os.WriteFile(unsyncedPath, []byte("unsynced"), 0o600), image.dropUnsyncedWrites()))
	if data, err := os.ReadFile(syncedPath); string(data) != "synced" {
		t.Errorf("the synced file has %q, with error %v", data, err)
	}
	if data, err := os.ReadFile(unsyncedPath); len(data) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the unsynced file has %q, with error %v", data, err)
	}
}

func TestPowerLossDropsWritesThatWereNotFlushed(t *testing.T) {
	const blockCount = 64
	image := mountTestDisk(t)
	path := filepath.Join(image.getMountPoint(), "file")
	requireSuccess(t, errors.Join(os.WriteFile(path, bytes.Repeat([]byte{1}, blockCount*blockSize), 0o600), image.sync()))
	requireSuccess(t, runCommand("dd", "if=/dev/zero", "of="+path, "oflag=direct", "conv=notrunc", "count=1", fmt.Sprint("bs=", blockCount*blockSize)))
	requireSuccess(t, image.dropUnsyncedWrites())
	data, err := os.ReadFile(path)
	if restoredCount := bytes.Count(data, []byte{1}) / blockSize; restoredCount == 0 || restoredCount == blockCount {
		t.Errorf("%d of %d blocks were restored, with error %v, expected some", restoredCount, blockCount, err)
	}
}

func TestDiskLimitDelaysSyncs(t *testing.T) {
	image := mountTestDisk(t)
	image.setLimit(10)
	start := time.Now()
	writeSyncedFile(t, filepath.Join(image.getMountPoint(), "file"))
	// The data, the journal and the flush are three operations at least.
	if duration := time.Since(start); duration < 200*time.Millisecond {
		t.Errorf("a sync took %v at 10 operations a second, expected at least 200 ms", duration)
	}
	image.setLimit(0)
}

func TestScheduleRunsOnALocalCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("the test builds and starts a cluster")
	}
	o := options{
		binaryDirectory: t.TempDir(), outputDirectory: filepath.Join(t.TempDir(), "output"), seed: 1, shardCount: 2,
		setupTime: 3 * time.Second, logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	requireSuccess(t, runCommand("go", "build", "-o", o.binaryDirectory, "../../../../cmd/cuvane", "../../../../cmd/cuvane-bench", ".."))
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
