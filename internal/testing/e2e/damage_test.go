package e2e

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

func findLargestFile(pattern string) string {
	return slices.MaxFunc(must(filepath.Glob(pattern)), func(a, b string) int { return cmp.Compare(must(os.Stat(a)).Size(), must(os.Stat(b)).Size()) })
}

// flipMiddleBit damages, in place, the largest file that matches pattern.
func (f *fixture) flipMiddleBit(pattern string) string {
	path := findLargestFile(pattern)
	data, file := bytes.TrimRight(must(os.ReadFile(path)), "\x00"), must(os.OpenFile(path, os.O_WRONLY, 0))
	must(file.WriteAt([]byte{data[len(data)/2] ^ 1}, int64(len(data)/2)))
	f.check(file.Close())
	return path
}

func (f *fixture) damageState(index, shard int, pattern string) {
	f.flipMiddleBit(filepath.Join(f.nodes[index-1].DataDir, "store", "states", fmt.Sprintf("shard-%05d-*", shard), pattern))
}

func (f *fixture) runVerify(index, expectedCode int, expectedText string) {
	f.Helper()
	f.runCommand(expectedCode, expectedText, "operator", "verify", "--config", f.nodes[index-1].ConfigFile)
}

// waitUntilRepaired waits until each node has quarantined damaged data by itself, and reports no more.
func (f *fixture) waitUntilRepaired(indexes ...int) {
	f.Helper()
	for _, index := range indexes {
		f.waitUntil(fmt.Sprintf("node %d has quarantined data", index), func() bool { return f.countQuarantined(index) > 0 })
		f.waitForStatus(index, "is repaired", func(status *api.NodeStatus) bool { return status.IsReady && len(status.DamagedShards) == 0 })
	}
}

func (f *fixture) checkVotersKeptTheirIDs(indexes ...int) {
	f.Helper()
	for _, index := range indexes {
		if bytes.Contains(must(os.ReadFile(f.nodes[index-1].LogFile)), []byte("joining as a learner")) {
			f.Errorf("a replica of node %d has lost its vote", index)
		}
	}
}

// The damage is in the same shard, so only two operators can sign a checkpoint of it.
func TestTwoFlippedBitsAndAnEmptyDiskLoseNothing(t *testing.T) {
	for _, pattern := range []string{"*.blob", "*.sst", "MANIFEST-*"} {
		t.Run(pattern, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
			f.payMany(100)
			f.waitUntilArchived()
			f.wipeNode(5)
			for index := 1; index <= 2; index++ {
				f.check(f.Stop(index))
				f.damageState(index, 0, pattern)
			}
			f.startNodes(1, 2, 5)
			f.waitUntilRepaired(1, 2)
			f.checkVotersKeptTheirIDs(1, 2)
			f.checkWithOnly(1, 2, 5)
		})
	}
}

func TestFiveOperatorsWithDamageLoseNothing(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(100)
	for index := 1; index <= 5; index++ {
		f.check(f.Stop(index))
	}
	for shard := range shardCount {
		f.damageState(shard+1, shard, []string{"*.blob", "*.sst"}[shard%2])
	}
	f.damageLogEntry(5, "order-50")
	f.runVerify(2, 1, "shard 1, state")
	f.runVerify(5, 1, "shard 2, log")
	f.startNodes(1, 2, 3, 4, 5)
	stopLoad := f.startLoad()
	f.waitUntilRepaired(1, 2, 3, 4, 5)
	for index := 1; index <= 5; index++ {
		f.runVerify(index, 0, "No damage")
		if count := f.scrapeMetrics(index)["cuvane_replica_damage_total"].GetMetric()[0].GetCounter().GetValue(); count != 1 {
			t.Errorf("node %d counts %v damaged replicas, expected 1", index, count)
		}
	}
	stopLoad()
	f.checkVotersKeptTheirIDs(1, 2, 3, 4, 5)
	f.checkWithOnly(1, 2, 5)
}

// Each operator loses another entry of the same log, and later that shard's state.
func TestArchivesOfFiveDamagedLogsRestoreTheState(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(60)
	f.waitUntilApplied()
	for index := 1; index <= 5; index++ {
		f.check(f.Stop(index))
		f.damageLogEntry(index, fmt.Sprint("order-", (2*index+1)*shardCount))
	}
	f.startNodes(1, 2, 3, 4, 5)
	f.waitUntilRepaired(1, 2, 3, 4, 5)

	for index := 1; index <= 5; index++ {
		f.check(f.Stop(index))
		f.damageState(index, 0, "*.blob")
	}
	var archives [5][]string
	for i, node := range f.nodes {
		if archives[i] = must(filepath.Glob(filepath.Join(node.DataDir, "archive", "*.archive"))); len(archives[i]) != 2 {
			t.Fatalf("node %d has the archives %v, expected one before and one after the damaged entry", i+1, archives[i])
		}
	}
	for i, node := range f.nodes {
		for _, path := range archives[(i+1)%len(archives)] {
			f.check(os.Link(path, filepath.Join(node.DataDir, "archive", filepath.Base(path))))
		}
	}
	f.startNodes(1, 2, 3, 4, 5)
	for index := 1; index <= 5; index++ {
		f.waitUntil(fmt.Sprintf("node %d has replaced its state", index), func() bool { return f.countQuarantined(index) == 2 })
	}
	f.waitUntilRepaired(1, 2, 3, 4, 5)
	f.checkVotersKeptTheirIDs(1, 2, 3, 4, 5)
	f.checkWithOnly(1, 2, 5)
}

// After the crash no state has applied the whole log, and the two other operators cannot sign a checkpoint.
func TestThreeLostIndexFilesCostNoEntry(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(20)
	f.waitUntilApplied()
	for index := 1; index <= 3; index++ {
		f.runVerify(index, 0, "No damage") // It saves the catalog, so that no start replays these entries' positions.
	}
	for index := 1; index <= 3; index++ {
		f.check(f.Kill(index))
		f.check(os.Remove(must(filepath.Glob(filepath.Join(f.nodes[index-1].DataDir, "store", "log", "*.index")))[0]))
	}
	f.startNodes(1, 2, 3)
	f.checkWithOnly(1, 2, 3)
	for index := 1; index <= 3; index++ {
		if count := f.countQuarantined(index); count != 0 {
			t.Errorf("node %d has quarantined %d directories, expected none", index, count)
		}
	}
}

// Node 1 came from a checkpoint, so it cannot replay its history, and only two other operators are up.
func TestScrubberReportsDamageUntilItIsRepaired(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: func(id cluster.NodeID, settings *config.Node) {
		enableArchiving(id, settings)
		settings.ScrubInterval = "1s"
	}})
	f.payMany(20)
	f.waitUntilArchived()
	f.wipeNode(1)
	f.check(os.RemoveAll(f.nodes[0].DataDir + "-archive"))
	f.startNodes(1)
	f.payMany(100)
	f.waitUntilArchived()
	f.check(errors.Join(f.Kill(4), f.Kill(5), f.Stop(1)))
	f.damageState(1, 0, "*.blob")
	f.check(f.Restart(1))
	f.waitForStatus(1, "reports the damage", func(status *api.NodeStatus) bool { return slices.Equal(status.DamagedShards, []int{0}) })
	f.runVerify(1, 1, "shard 0, state")
	f.startNodes(4, 5)
	f.waitUntilRepaired(1)

	archive := f.flipMiddleBit(f.nodes[1].DataDir + "-archive/*.archive")
	f.waitForStatus(2, "reports the archive", func(status *api.NodeStatus) bool { return status.DamagedArchiveCount == 1 })
	f.runCommand(2, "node 2.1 has damaged archive files", "status", "--dev", f.getPath("dev.json"))
	f.runVerify(2, 1, archive)
	f.flipMiddleBit(archive)
	f.runVerify(2, 0, "No damage")
	f.waitForStatus(2, "reports no archive", func(status *api.NodeStatus) bool { return status.DamagedArchiveCount == 0 })
	f.checkWithOnly(1, 2, 3)
}

// repairStore does to a stopped node's store what an interrupted apply can, or an earlier release's inspect.
func (f *fixture) repairStore(index int) {
	settings := must(config.Load(f.nodes[index-1].ConfigFile))
	options := storage.Options{DataDir: settings.DataDir, AnchorFile: settings.AnchorFile, Mode: storage.OpenAndRepair}
	f.check(must(node.OpenClusterStore(must(config.LoadManifest(f.Description().ManifestFile)), settings.GetHistoryURL(), options)).Close())
}

func TestNodeWithIncompleteLogsStartsOnlyAfterDiscardingThem(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(20)
	f.waitUntilApplied()
	f.check(f.Stop(5))
	f.damageLogEntry(5, "order-15")
	f.damageState(5, 3, "MANIFEST-*")
	f.runRecoveryStep(0, "is no voter", "inspect", 5, "--output", f.getPath("report-5.json"))
	f.repairStore(5)
	f.runCommand(1, "of shards [3]", "node", "--config", f.nodes[4].ConfigFile)

	discarding := exec.CommandContext(t.Context(), f.binary, "node", "--config", f.nodes[4].ConfigFile, "--discard-incomplete")
	f.check(discarding.Start())
	f.waitForStatus(5, "is ready", func(status *api.NodeStatus) bool { return status.IsReady })
	f.check(errors.Join(discarding.Process.Signal(syscall.SIGTERM), discarding.Wait()))
	f.startNodes(5)
	f.checkWithOnly(3, 4, 5)
}

func TestRecoveryReplaysTheArchivesOfADamagedSurvivor(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	f.payMany(20)
	f.waitUntilArchived()
	f.check(f.Stop(5))
	f.damageState(5, 3, "*.blob")
	for index := 1; index <= 4; index++ {
		f.wipeNode(index)
		f.check(os.Remove(f.nodes[index-1].AnchorFile))
	}
	approvals := f.approveRecovery("continue from the log of node 5.1", 5)
	f.runRecoveryStep(0, "4 continue their shard", "apply", 5, approvals...)
	f.runVerify(5, 0, "No damage")
	for index := 1; index <= 4; index++ {
		f.runRecoveryStep(0, "4 will rejoin", "apply", index, append([]string{"--copy-from", f.nodes[4].DataDir}, approvals...)...)
	}
	f.startNodes(1, 2, 3, 4, 5)
	f.reconcileBusinesses()
	f.liftFreezes()
}

// Only two operators have a usable state of shard 3, and no archive is left.
func TestRecoveryAfterThreeStatesWithoutArchivesAreLost(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	f.payMany(20)
	f.waitUntilArchived()
	for index := 1; index <= 5; index++ {
		if f.check(f.Stop(index)); index <= 3 {
			f.damageState(index, 3, "MANIFEST-*")
			f.check(os.RemoveAll(f.nodes[index-1].DataDir + "-archive"))
		}
	}
	var reports, approvals []string
	for i, logCount := range []int{3, 3, 3, 4, 4} {
		reports = append(reports, f.getPath(fmt.Sprintf("report-%d.json", i+1)))
		f.runRecoveryStep(0, fmt.Sprintf("with %d logs", logCount), "inspect", i+1, "--output", reports[i])
	}
	for i := range 3 {
		approvals = append(approvals, f.getPath(fmt.Sprintf("approval-%d.json", i+1)))
		f.runRecoveryStep(0, "the log of node", "approve", i+1, append([]string{"--output", approvals[i]}, reports...)...)
	}
	for index := 1; index <= 3; index++ {
		f.runRecoveryStep(0, "", "apply", index, append([]string{"--copy-from", f.nodes[3].DataDir}, approvals...)...)
	}
	f.runRecoveryStep(0, "3 are unchanged", "apply", 4, approvals...)
	f.runRecoveryStep(0, "3 are unchanged", "apply", 5, approvals...)
	f.startNodes(1, 2, 3, 4, 5)
	f.check(f.platform.ConfirmRestrictions(f.Context()))
	f.runAdminCommand(f.businesses[3], "is reconciled", "business", "reconcile", "--yes", f.writeLostPayments(nil))
	f.runAdminCommand(f.businesses[3], "", "unfreeze", "--all", "--yes")
	f.checkWithOnly(1, 2, 3)
}
