package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/review"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile"
)

// expectEventsAfterLostCursor requires a cursor from before a recovery to get an error that leads to all events.
func (f *fixture) expectEventsAfterLostCursor() {
	f.Helper()
	const lostCursor = 1_000_000
	if _, _, err := f.admin.GetEvents(f.Context(), f.businesses[0], lostCursor, 0); !strings.Contains(fmt.Sprint(err), "continue with after=0,") {
		f.Fatalf("the events after %d have error %v, expected one that names after=0", lostCursor, err)
	}
	events, _, err := f.admin.GetEvents(f.Context(), f.businesses[0], 0, 0)
	if !slices.ContainsFunc(events, func(event api.Event) bool { return event.Change != nil && !event.Change.LostSince.IsZero() }) {
		f.Fatalf("the events are %v with error %v, expected the recovery's freeze among them", events, err)
	}
}

func TestRecoveryFromBackups(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{}), []int{1, 2, 3, 4, 5}
	f.payMany(shardCount)
	f.checkPayments()
	f.waitUntilApplied()
	for i, node := range f.nodes {
		f.check(errors.Join(f.Stop(i+1), os.CopyFS(f.getPath(fmt.Sprint("backup-", i)), os.DirFS(node.DataDir))))
	}
	f.startNodes(all...)
	for _, wallet := range f.wallets {
		must(wallet.Pay(t.Context(), "lost", newIntent(api.Dollar), builder))
	}
	for i, node := range f.nodes {
		f.wipeNode(i + 1)
		f.check(errors.Join(os.Rename(f.getPath(fmt.Sprint("backup-", i)), node.DataDir), os.Remove(node.AnchorFile)))
	}

	for _, index := range all {
		f.check(f.Restart(index))
	}
	f.waitUntil("/readyz asks for a recovery", func() bool { return strings.Contains(f.getReadiness(f.nodes[0].URL), "cuvane operator recover") })
	for _, index := range all {
		f.check(f.Stop(index))
	}
	approvals := f.approveRecovery("continue from the log of node", all...)
	for _, index := range all {
		f.runRecoveryStep(0, "0 were set aside", "apply", index, approvals...)
	}
	f.startNodes(all...)
	f.reconcileBusinesses()
	f.expectEventsAfterLostCursor()
}

// Node 4, which has the newer backup, neither approves nor applies the first recovery. No approver keeps its --output.
func TestRecoveryFromANewerBackupAccountsForALostRecovery(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{}), []int{1, 2, 3, 4, 5}
	saveBackup := func(index int) {
		f.waitUntilApplied()
		f.check(errors.Join(f.Stop(index), os.CopyFS(f.getPath(fmt.Sprint("backup-", index)), os.DirFS(f.nodes[index-1].DataDir))))
		f.startNodes(index)
	}
	restoreBackup := func(index int) {
		for i, node := range f.nodes {
			f.wipeNode(i + 1)
			f.check(os.Remove(node.AnchorFile))
		}
		f.check(os.Rename(f.getPath(fmt.Sprint("backup-", index)), f.nodes[index-1].DataDir))
	}
	saveBackup(5)
	must(f.admin.FreezeBusiness(f.Context(), f.businesses[0]))
	_, err := f.wallets[0].Pay(t.Context(), "repeated", newIntent(api.Dollar), builder)
	f.expectRefusal(err, api.ReasonBusinessFrozen)
	f.runAdminCommand(f.businesses[0], "is in force", "unfreeze", "--all", "--yes")
	saveBackup(4)

	restoreBackup(5)
	approvals := f.approveRecovery("continue from the log of node 5.1", 5)
	f.runRecoveryStep(0, "4 continue their shard", "apply", 5, approvals...)
	f.startNodes(all...)
	f.reconcileBusinesses()
	firstFreeze := must(review.FindRecoveryFreeze(f.Context(), f.admin, f.businesses[0]))
	f.runAdminCommand(f.businesses[0], "is in force", "unfreeze", "--all", "--yes")
	must(f.wallets[0].Pay(t.Context(), "repeated", newIntent(api.Dollar), builder))

	restoreBackup(4)
	report, previous := f.getPath("report-4.json"), f.getPath("previous.json")
	f.runRecoveryStep(0, "with 4 logs", "inspect", 4, "--output", report)
	for i, approval := range approvals {
		f.check(os.Rename(approval, previous))
		f.runRecoveryStep(1, "with --previous", "approve", i+1, "--output", approval, report)
		f.runRecoveryStep(0, "lack an earlier recovery", "approve", i+1, "--output", approval, "--previous", previous, report)
	}
	f.runRecoveryStep(0, "4 continue their shard", "apply", 4, approvals...)
	f.startNodes(all...)
	f.reconcileBusinesses()
	_, err = f.wallets[0].Pay(t.Context(), "repeated", newIntent(api.Dollar), builder)
	f.expectUnknownOutcome(0, err)
	if actual := must(review.FindRecoveryFreeze(f.Context(), f.admin, f.businesses[0])).LostSince; !actual.Equal(firstFreeze.LostSince) {
		t.Errorf("lost_since is %s, expected %s", actual, firstFreeze.LostSince)
	}
}

// Operators 1 to 3 get their disks back after a recovery, whose log is then lost.
func TestDisksFromBeforeAnAppliedRecoveryNeedAnotherRecovery(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{}), []int{1, 2, 3, 4, 5}
	renameDisks := func(oldSuffix, newSuffix string) {
		for _, index := range all {
			f.check(f.Kill(index))
		}
		for _, node := range f.nodes[:3] {
			f.check(errors.Join(os.RemoveAll(node.DataDir+newSuffix), os.Rename(node.DataDir+oldSuffix, node.DataDir+newSuffix),
				os.Rename(node.AnchorFile+oldSuffix, node.AnchorFile+newSuffix)))
		}
	}
	recoverShards := func(expectedText string, survivors ...int) {
		approvals := f.approveRecovery(expectedText, survivors...)
		for _, index := range all {
			f.runRecoveryStep(0, "", "apply", index, approvals...)
		}
		f.startNodes(all...)
		f.reconcileBusinesses()
	}
	f.waitUntilApplied()
	renameDisks("", ".detached")
	recoverShards("continue from the log", 4, 5)

	renameDisks(".detached", "")
	f.wipeNode(4)
	f.wipeNode(5)
	f.check(errors.Join(os.Remove(f.nodes[3].AnchorFile), os.Remove(f.nodes[4].AnchorFile), f.Restart(1), f.Restart(2), f.Restart(3)))
	for _, index := range all[:3] {
		f.waitForStatus(index, "reports the missing recovery", func(status *api.NodeStatus) bool {
			return strings.Contains(status.UnreadyReason, "lacks the recovery")
		})
	}
	f.check(errors.Join(f.Stop(1), f.Stop(2), f.Stop(3)))
	recoverShards("lack an earlier recovery", 1, 2, 3)
}

func (f *fixture) runBackup(index, expectedCode int, expectedText string, flags ...string) (backups []string) {
	f.Helper()
	directory := f.getPath(fmt.Sprint("backups-", index))
	f.runCommand(expectedCode, expectedText, append([]string{"operator", "backup", "--config", f.nodes[index-1].ConfigFile, directory}, flags...)...)
	return must(filepath.Glob(filepath.Join(directory, "*")))
}

func (f *fixture) restoreBackup(index int, path string) {
	f.Helper()
	f.wipeNode(index)
	f.check(errors.Join(os.CopyFS(f.nodes[index-1].DataDir, os.DirFS(path)), os.Remove(f.nodes[index-1].AnchorFile)))
}

func TestOnlineBackupsRestoreAllFiveDisks(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{}), []int{1, 2, 3, 4, 5}
	stopLoad := f.startLoad()
	f.payMany(20)
	first := f.runBackup(1, 0, fmt.Sprintf("(count %d)", len(f.wallets)), "--verify")[0]
	f.restoreBackup(1, first)
	f.startNodes(1)
	stopLoad()
	f.checkPayments()
	f.waitUntilApplied()

	var newest []string
	for _, index := range all {
		f.runBackup(index, 0, "Wrote")
		backups := f.runBackup(index, 0, "A recovery can import each of its shards", "--verify")
		f.check(os.RemoveAll(backups[len(backups)-2]))
		newest = append(newest, backups[len(backups)-1])
	}
	if f.scrapeMetrics(1)["cuvane_backup_timestamp_seconds"].Metric[0].GetGauge().GetValue() == 0 {
		t.Error("the metrics show no backup")
	}
	for _, index := range all {
		f.restoreBackup(index, newest[index-1])
	}
	approvals := f.approveRecovery("continue from the log of node", all...)
	for _, index := range all {
		f.runRecoveryStep(0, "0 were set aside", "apply", index, approvals...)
	}
	f.startNodes(all...)
	f.reconcileBusinesses()
	f.checkPayments()
}

func TestBackupVerificationRejectsDamageAndWrongKeys(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(20)
	f.runBackup(1, 1, "expected operator 1", "--key-backup", must(config.Load(f.nodes[1].ConfigFile)).KeyFile)
	keys := must(keyfile.Load(must(config.Load(f.nodes[0].ConfigFile)).KeyFile, ""))
	keys.Seeds, keys.ClusterID = nil, cluster.ID{} // A copy from before `operator init` lacks them.
	f.check(keyfile.Create(f.getPath("early.key"), "", keys))
	f.runBackup(1, 1, "do not give the mask seeds", "--key-backup", f.getPath("early.key"))
	f.check(f.Stop(1))
	first := f.runBackup(1, 0, " 0 shared", "--verify")[0]
	table := findLargestFile(filepath.Join(first, "store", "states", "*", "*.sst"))
	modifiedAt := must(os.Stat(table)).ModTime()
	f.check(os.Chtimes(f.flipMiddleBit(table), modifiedAt, modifiedAt))
	if backups := f.runBackup(1, 1, "the previous backup is damaged", "--verify"); len(backups) != 1 {
		t.Errorf("the directory holds %v, expected only the first backup", backups)
	}
	f.runVerify(1, 0, "No damage")

	abandoned := filepath.Join(f.nodes[0].DataDir, "backup-clone")
	f.check(os.Mkdir(abandoned, 0o700))
	f.startNodes(1)
	f.waitUntil("the abandoned clone is removed", func() bool { return len(must(filepath.Glob(abandoned))) == 0 })
}

func TestBackupIncludesAHistoryDirectoryInsideDataDir(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: func(_ cluster.NodeID, settings *config.Node) {
		settings.HistoryURL = filepath.Join(settings.DataDir, "old", "segments") + "/"
	}})
	name := filepath.Join("old", "segments", "object")
	path := filepath.Join(f.nodes[0].DataDir, name)
	f.check(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)))
	if _, err := os.Stat(filepath.Join(f.runBackup(1, 0, "Every checksum matches", "--verify")[0], name)); err != nil {
		t.Errorf("the backup lacks an object of history_url: %v", err)
	}
}

func TestBackupOfANodeWithoutReplicasFails(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.check(errors.Join(f.Kill(2), f.Kill(3), f.Kill(4), f.Kill(5)))
	f.wipeNode(1)
	f.check(f.Restart(1))
	f.waitForStatus(1, "answers", func(status *api.NodeStatus) bool { return status.UnreadyReason != "" })
	if backups := f.runBackup(1, 1, "holds no replica", "--verify"); len(backups) > 0 {
		t.Errorf("the directory holds %v, expected no backup", backups)
	}
}
