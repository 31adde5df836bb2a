package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/testing/bench"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// TestMain lets the test executable stand in for cuvane-bench when a run starts a helper process.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == skewedNodeCommandName || os.Args[1] == networkCommandName) {
		main()
		return
	}
	m.Run()
}

const everyFaultWorkload = `{
  "name": "every-fault", "seed": 1, "businesses": 3, "wallets": 12, "base_share": 0.4, "rules": {"shared_payees": 4},
  "hot_wallets": [{"rate": 40, "daily_cap": "40", "amount": {"min": "0.5", "max": "2"}, "policy_edits_per_second": 3}],
  "mix": {"retry": 0.1, "concurrent_duplicate": 0.05, "conflict": 0.05, "forged_payee": 0.05, "unlisted_payee": 0.05,
          "over_limit": 0.05, "needs_approval": 0.05},
  "approval_delay_seconds": 0.1, "phases": [{"seconds": 3, "rate": 40}],
  "network": {"round_trips_ms": [[4]], "client_round_trips_ms": [1, 2, 3, 4, 9], "link_mbit_per_second": 1000},
  "faults": [
    {"at_seconds": 0.0, "action": "delay", "nodes": [1], "value_ms": 5},
    {"at_seconds": 0.0, "action": "steal_cpu", "nodes": [3, 4], "share": 0.3, "value_ms": 60},
    {"at_seconds": 0.1, "action": "skew_clock", "nodes": [2], "value_ms": 1000},
    {"at_seconds": 0.2, "action": "snapshot_disk", "nodes": [3]},
    {"at_seconds": 0.4, "action": "pause", "nodes": [4]},
    {"at_seconds": 0.6, "action": "resume", "nodes": [4]},
    {"at_seconds": 0.8, "action": "partition", "nodes": [1]},
    {"at_seconds": 1.1, "action": "heal"},
    {"at_seconds": 1.3, "action": "kill", "nodes": [3]},
    {"at_seconds": 1.3, "action": "restore_disk", "nodes": [3]},
    {"at_seconds": 1.4, "action": "restart", "nodes": [3]},
    {"at_seconds": 1.4, "action": "wait_ready", "nodes": [3]},
    {"at_seconds": 2.2, "action": "stop", "nodes": [5]},
    {"at_seconds": 2.2, "action": "wipe", "nodes": [5]},
    {"at_seconds": 2.3, "action": "restart", "nodes": [5]}
  ]
}`

func writeWorkload(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "workload.json")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func executeCommand(t *testing.T, arguments ...string) (output []byte, err error) {
	var buffer bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&buffer)
	command.SetErr(t.Output())
	err = command.ExecuteContext(t.Context())
	return buffer.Bytes(), err
}

func TestRunAppliesEveryFault(t *testing.T) {
	t.Setenv("PATH", filepath.Dir(devclustertest.BuildBinary(t)))
	directory := t.TempDir()
	reportPath, historyPath := filepath.Join(directory, "report.json"), filepath.Join(directory, "history.jsonl")
	output, err := executeCommand(t, "run", writeWorkload(t, everyFaultWorkload),
		"--json", "--shards", "2", "--dir", directory, "--report", reportPath, "--history", historyPath)
	if err != nil && !errors.Is(err, errViolation) {
		t.Fatal(err)
	}
	var result bench.Result
	if err := json.Unmarshal(output, &result); err != nil {
		t.Fatalf("output %q: %v", output, err)
	}
	for _, violation := range result.Violations {
		if !strings.Contains(violation, "without an outage") { // The 2 s bound depends on the test machine.
			t.Error(violation)
		}
	}
	answered := result.Signed + result.Refused + result.Repeated + result.Conflicts
	if result.Signed == 0 || result.Refused == 0 || result.Edits == 0 || answered+result.Shed < result.Offered || result.DiskBytesPerSigned == nil {
		t.Errorf("result = %s, expected signatures, refusals, edits, a disk figure and an answer to each request", output)
	}

	if c := result.Conditions; len(c.RoundTripsMS) != 5 || c.RoundTripsMS[0][1] < 3.6 || c.ClientRoundTripsMS[4] < 9 || c.ProxyLatenessMS == nil {
		t.Errorf("conditions = %+v, expected measurements of the workload's network", c)
	}

	if effects := result.Conditions.Effects; len(effects) != 2 || effects[1].Node != 4 || effects[1].StolenShare == 0 {
		t.Errorf("effects = %+v, expected the lost CPU of nodes 3 and 4", effects)
	}

	var report bench.Report
	data, _ := os.ReadFile(reportPath)
	if err := json.Unmarshal(data, &report); err != nil || len(report.Seconds) != 3 || len(report.HotWallets) != 1 {
		t.Fatalf("report = %s with error %v, expected 3 seconds and 1 hot wallet", data, err)
	}
	if len(report.Nodes[0].Timeline) == 0 || result.StagesMS["payment"].Count == 0 || len(result.StagesMS) < 4 || result.Placement == nil {
		t.Errorf("stages = %v and placement = %v, expected both, and a timeline", result.StagesMS, result.Placement)
	}
	if solana, base := result.Chains[api.ChainSolana], result.Chains[api.ChainBase]; solana.Signed == 0 || base.Signed == 0 {
		t.Errorf("chains = %+v, expected signatures on both", result.Chains)
	}
	if offered := report.Background.Offered + report.HotWallets[0].Offered; offered != result.Offered {
		t.Errorf("the report has %d requests, expected %d", offered, result.Offered)
	}
	if err := errors.Join(reportKind.CheckReplaceable(reportPath), historyKind.CheckReplaceable(historyPath)); err != nil {
		t.Errorf("a second run could not replace the outputs: %v", err)
	}
	data, _ = os.ReadFile(historyPath)
	if count := bytes.Count(data, []byte(`"status":"signed"`)); count != result.Signed {
		t.Errorf("the history has %d signed payments, expected %d", count, result.Signed)
	}
}

func TestMissedTargetFailsARunAtAShareOfSaturation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Setenv("PATH", filepath.Dir(devclustertest.BuildBinary(t)))
	path := writeWorkload(t, `{"name": "targets", "seed": 1, "businesses": 2, "wallets": 4, "load": 0.5, "phases": [{"seconds": 2, "rate": 9000}],
		"targets": [{"figure": "signed_per_second", "at_least": 0.9, "times": "saturation"}, {"figure": "replica_moves", "at_most": 0}]}`)
	output, err := executeCommand(t, "run", path, "--json", "--shards", "2", "--dir", t.TempDir(), "--saturation", "100")
	var result bench.Result
	if !errors.Is(err, errViolation) || json.Unmarshal(output, &result) != nil {
		t.Fatalf("output = %s with error %v, expected a result with a violation", output, err)
	}
	if result.Offered < 70 || result.Offered > 130 || result.Targets[0].Bound != 90 || result.Targets[0].IsMet || !result.Targets[1].IsMet {
		t.Errorf("result = %s, expected about 100 requests, and only the first target missed", output)
	}
}

func TestBadArgumentsAreNamed(t *testing.T) {
	path := writeWorkload(t, everyFaultWorkload)
	for arguments, expected := range map[string]string{
		"--rate -1":                    "rate is -1",
		"--round-trip -1ms":            "round_trips_ms[0][0] is -1",
		"--round-trip 30":              "missing unit",
		"--part 3/2":                   `part is "3/2"`,
		"--start-at 1000":              `--start-at is "1000"`,
		"--connections 0":              "--connections is 0",
		"--report " + path:             "is not a report",
		"--history " + path:            "is not a history",
		"--report /missing/directory/": "/missing/directory/",
		"--json":                       "faults, which need a local cluster",
	} {
		_, err := executeCommand(t, append([]string{"run", path, "--cluster", "dev.json"}, strings.Fields(arguments)...)...)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected one with %q", arguments, err, expected)
		}
	}
}
