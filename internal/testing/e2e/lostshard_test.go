package e2e

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/operator/health"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestKeyEpochFinishesBesideALostShard(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{}), []int{1, 2, 3, 4, 5}
	f.waitUntilApplied()
	f.stopNodes(all...)
	for _, index := range all[:4] {
		f.wipeNode(index)
		f.check(os.Remove(f.nodes[index-1].AnchorFile))
	}
	options := storage.Options{DataDir: f.nodes[4].DataDir, AnchorFile: f.nodes[4].AnchorFile, Mode: storage.OpenExisting}
	store := must(node.OpenClusterStore(must(config.LoadManifest(f.Description().ManifestFile)), config.LocateDefaultHistory(options.DataDir), options))
	f.check(store.DeleteShard(1))
	f.check(store.Close())
	report := f.getPath("report.json")
	f.runRecoveryStep(0, "", "inspect", 5, "--output", report)
	approvals := []string{f.getPath("1.json"), f.getPath("2.json"), f.getPath("3.json")}
	for i, path := range approvals {
		f.runRecoveryStep(0, "No report has a log of shards [1]", "approve", i+1, "--output", path, report)
	}
	for _, index := range all {
		f.runRecoveryStep(0, "", "apply", index, approvals...)
	}
	f.startNodes(all...)

	f.runCommand(0, "", "profile", "set", "test", "--dev", f.getPath("dev.json"))
	f.runCommand(0, f.businesses[2], "business", "list", "--profile", "test")
	f.runCommand(5, "shards [1] of", "platform", "deny-payees", "add", payee.String(), "--profile", "test", "--timeout", "3s")
	if output := f.runCommand(9, "shards [1] of", "platform", "deny-payees", "list", "--profile", "test", "--timeout", "3s"); !strings.Contains(output, payee.String()) {
		t.Errorf("the list lacks the other shards' payee: %s", output)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	knownbug.ExpectFailure(t, f.platform.ConfirmRestrictions(ctx)) // It takes effect in the other shards.

	e := f.beginEpoch()
	e.rotateKeys(all...)
	e.approveAndStart()
	f.waitForEpochProgress("the erasure is due", func(p *health.EpochProgress) bool { return strings.Contains(p.NextStep, "epoch erase") })
	backup := f.runBackup(1, 0, "Wrote")[0]
	erase := []string{"operator", "epoch", "erase", "--config", f.nodes[0].ConfigFile, "--ca-file", f.Description().CAFile, "--backup", backup, "--key-backup", e.locateFile("backup-1")}
	f.runCommand(1, "--abandon-lost-shards", erase...)
	f.runCommand(0, "Erased the keys", append(erase, "--abandon-lost-shards")...)
}
