package e2e

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

// The only survivor has quarantined its store, and has restored an older one with that one's anchor.
func TestRecoveryContinuesFromAQuarantinedStore(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	survivor := f.nodes[4]
	store, backup := filepath.Join(survivor.DataDir, "store"), f.getPath("backup")
	f.check(errors.Join(f.Stop(5), os.CopyFS(backup, os.DirFS(store))))
	anchor := must(os.ReadFile(survivor.AnchorFile))
	f.startNodes(5)
	f.payMany(3 * shardCount)
	f.checkPayments()
	f.waitUntilApplied()
	f.waitUntilArchived()
	f.check(f.Kill(5))
	for index := 1; index <= 4; index++ {
		f.wipeNode(index)
		f.check(os.Remove(f.nodes[index-1].AnchorFile))
	}
	f.check(errors.Join(os.Rename(store, filepath.Join(survivor.DataDir, "set-aside-manual")), os.Rename(backup, store), os.WriteFile(survivor.AnchorFile, anchor, 0o600)))

	expected, report := f.describeTree(survivor.DataDir), f.getPath("report.json")
	f.runRecoveryStep(0, "5.1/set-aside-manual  quarantined", "inspect", 5, "--output", report)
	actual := f.describeTree(survivor.DataDir)
	if actual[survivor.DataDir] = expected[survivor.DataDir]; !maps.Equal(actual, expected) { // It has had a temporary directory.
		t.Fatalf("inspect has changed data_dir to %v, expected %v", actual, expected)
	}
	var approvals []string
	for index := 1; index <= 3; index++ {
		approvals = append(approvals, f.getPath(fmt.Sprintf("approval-%d.json", index)))
		f.runRecoveryStep(0, "Shards [0 1 2 3] continue from the log of node 5.1/set-aside-manual", "approve", index, "--output", approvals[index-1], report)
	}
	importCopy := func(index int) {
		f.runRecoveryStep(0, "4 will rejoin", "apply", index, append([]string{"--copy-from", survivor.DataDir}, approvals...)...)
	}
	importCopy(1)
	importCopy(2)
	f.runRecoveryStep(0, "4 continue their shard", "apply", 5, approvals...)
	f.runRecoveryStep(0, "4 are unchanged", "apply", 5, approvals...)
	importCopy(3)
	importCopy(4)
	f.startNodes(1, 2, 3, 4, 5)
	f.reconcileBusinesses()
	f.liftFreezes()
}
