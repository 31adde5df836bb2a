package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/ports"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/health"
)

// epochFiles runs the commands of one key epoch. The operators exchange their files in directory.
type epochFiles struct {
	*fixture
	directory                  string
	publicFiles, approvalFiles []string
}

func (f *fixture) beginEpoch() *epochFiles { return &epochFiles{fixture: f, directory: f.TempDir()} }

func (e *epochFiles) locateFile(format string, arguments ...any) string {
	return filepath.Join(e.directory, fmt.Sprintf(format, arguments...))
}

func (e *epochFiles) generateKey(operator int, keyFile string, arguments ...string) {
	e.Helper()
	e.publicFiles = append(e.publicFiles, e.locateFile("operator-%d.json", operator))
	e.runCommand(0, "Identity key", append([]string{
		"operator", "keygen", "--operator", fmt.Sprint(operator), "--name", "Example", "--key-file", keyFile, "--public-file", e.publicFiles[len(e.publicFiles)-1],
	}, arguments...)...)
}

// rotateKeys gives each operator a key file after its latest one, and a backup, and waits until its nodes have loaded it.
func (e *epochFiles) rotateKeys(operators ...int) {
	e.Helper()
	for _, operator := range operators {
		first := must(config.Load(e.nodes[operator-1].ConfigFile)).KeyFile
		existing := append([]string{first}, must(filepath.Glob(first+".[0-9]"))...)
		keyFile := fmt.Sprintf("%s.%d", first, len(existing)+1)
		e.generateKey(operator, keyFile, "--previous", existing[len(existing)-1])
		e.check(os.WriteFile(e.locateFile("backup-%d", operator), must(os.ReadFile(keyFile)), 0o600))
		for index := operator; index <= len(e.nodes); index += 5 {
			e.waitForStatus(index, "has loaded its key file", func(status *api.NodeStatus) bool { return len(status.IdentityKeys) > len(existing) })
		}
	}
}

func (e *epochFiles) runApprove(expectedCode int, expectedText string, operator int, arguments ...string) {
	e.Helper()
	path := e.locateFile("epoch-approval-%d.json", operator)
	if !slices.Contains(arguments, "--key-backup") {
		arguments = append(arguments, "--key-backup", e.locateFile("backup-%d", operator))
	}
	e.runCommand(expectedCode, expectedText, slices.Concat(
		[]string{"operator", "epoch", "approve", "--config", e.nodes[operator-1].ConfigFile, "--ca-file", e.Description().CAFile, "--output", path}, arguments, e.publicFiles)...)
	if expectedCode == 0 && !slices.Contains(e.approvalFiles, path) {
		e.approvalFiles = append(e.approvalFiles, path)
	}
}

func (e *epochFiles) runStart(expectedCode int, expectedText string, arguments ...string) {
	e.Helper()
	e.runCommand(expectedCode, expectedText, slices.Concat(
		[]string{"operator", "epoch", "start", "--url", e.nodes[1].URL, "--ca-file", e.Description().CAFile, "--output-dir", e.directory}, arguments, e.approvalFiles)...)
}

// approveAndStart has operators 2 to 4 approve with arguments, and the first platform key start the epoch.
func (e *epochFiles) approveAndStart(arguments ...string) {
	e.Helper()
	for operator := 2; operator <= 4; operator++ {
		e.runApprove(0, "Manifest hash", operator, arguments...)
	}
	e.runStart(0, "The epoch has started", "--key-file", e.Description().PlatformKeyFile)
}

func (f *fixture) waitForEpochProgress(description string, condition func(*health.EpochProgress) bool) {
	f.Helper()
	f.waitUntil(description, func() bool {
		report, err := health.Collect(f.Context(), f.platform)
		return err == nil && report.KeyEpoch != nil && condition(report.KeyEpoch)
	})
}

func (f *fixture) waitForRetirement(epoch api.KeyEpoch) {
	f.Helper()
	manifest := must(config.LoadManifest(f.Description().ManifestFile))
	f.waitForEpochProgress("all shards have retired the earlier epochs", func(p *health.EpochProgress) bool {
		return p.Epoch == epoch && p.RetiredShardCount == manifest.ShardCount
	})
}

// checkProofs requires each wallet's old address, and a receipt, under the newest keys.
func (f *fixture) checkProofs() {
	f.Helper()
	for shard, business := range f.businesses {
		reopened, err := f.agent.OpenWallet(f.Context(), business, walletID)
		if f.check(err); reopened.PayerAddress() != f.wallets[shard].PayerAddress() {
			f.Errorf("the address of %s has changed", business)
		}
		if _, err := reopened.Pay(f.Context(), rand.Text(), newIntent(501*api.Dollar), builder); err == nil || !strings.Contains(err.Error(), "per_payment_limit") {
			f.Errorf("a payment over the limit returned %v, expected a refusal", err)
		}
	}
}

func TestRefreshAndPlatformKeyRotationUnderLoad(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	stopLoad, e := f.startLoad(), f.beginEpoch()
	e.rotateKeys(2, 3)
	e.runApprove(1, "2 slots are rotated: expected at least 3", 2)
	e.rotateKeys(1, 4, 5)
	keyFile := must(config.Load(f.nodes[1].ConfigFile)).KeyFile
	e.runApprove(1, "is the file that the node uses", 2, "--key-backup", keyFile+".2")
	e.runApprove(1, "expected the new key", 2, "--key-backup", keyFile)
	e.runApprove(0, "valid for 24 hours", 2)
	e.runApprove(0, "valid for 24 hours", 3, "--platform-key", client.GenerateKey().Public().String())
	e.runStart(1, "all must pass the same files and options")
	e.runApprove(0, "valid for 24 hours", 3)
	e.runStart(1, "2 rotating operators approved", "--key-file", f.Description().PlatformKeyFile)
	e.approveAndStart()
	f.checkProofs()
	f.waitForRetirement(1)
	e.runStart(0, "The epoch has started")
	e.runApprove(1, "is already that of key epoch 1", 2)

	// Four operators replace a lost platform key, while the fifth is down.
	next, platformKey := f.beginEpoch(), client.GenerateKey()
	f.check(f.Kill(5))
	next.rotateKeys(1, 2, 3)
	for operator := 1; operator <= 4; operator++ {
		next.runApprove(0, "carried", operator, "--platform-key", platformKey.Public().String())
	}
	next.runStart(0, "The epoch has started")
	f.waitForEpochProgress("only operator 5 is missing", func(p *health.EpochProgress) bool {
		return p.Epoch == 2 && strings.Contains(p.NextStep, "operators [5]")
	})
	policy := api.BusinessPolicy{Version: 1, Admins: []api.Key{f.admin.PublicKey()}}
	if _, err := f.platform.PutBusiness(t.Context(), "late", policy); err == nil || !strings.Contains(err.Error(), "forbidden") {
		t.Errorf("the removed platform key's call returned %v", err)
	}
	f.platform = f.platform.WithKey(platformKey)
	f.startNodes(5)
	f.createBusiness("late")
	f.waitForRetirement(2)
	stopLoad()

	// The newest key file and the chain restore an empty disk.
	f.wipeNode(2)
	f.check(errors.Join(os.Remove(keyFile+".2"), os.Rename(keyFile+".3", keyFile)))
	f.startNodes(2)
	f.waitForEpochProgress("the erasure is due", func(p *health.EpochProgress) bool { return strings.Contains(p.NextStep, "epoch erase") })
	f.runCommand(0, "Next step: on each of the nodes [1.1 3.1 4.1 5.1]", "status", "--dev", f.getPath("dev.json"))
	f.checkWithOnly(2, 4, 5)
	f.checkProofs()
}

// startNewcomer runs a node for operator 1 at new addresses, and returns its URL.
func (e *epochFiles) startNewcomer() string {
	settings, reservations := must(config.Load(e.nodes[0].ConfigFile)), new(ports.Reservations)
	e.Cleanup(reservations.Release)
	settings.KeyFile, settings.AnchorFile, settings.DataDir = e.locateFile("operator.key"), e.locateFile("anchor"), e.locateFile("data")
	settings.APIListen, settings.PeerListen = must(reservations.ReserveFreeAddress()), must(reservations.ReserveFreeAddress())
	settings.APIURL, settings.PeerAddress, settings.MetricsListen = "https://"+settings.APIListen, settings.PeerListen, ""
	e.check(settings.Save(e.locateFile("node.toml")))
	var log strings.Builder
	node := exec.Command(e.binary, "node", "--config", e.locateFile("node.toml"))
	node.Stderr = &log
	e.check(node.Start())
	e.Cleanup(func() {
		if _, _ = node.Process.Kill(), node.Wait(); e.Failed() {
			e.Logf("the log of the newcomer ends with:\n%s", log.String()[max(0, log.Len()-2500):])
		}
	})
	return settings.APIURL
}

func TestReplaceARunningOperatorUnderLoad(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	stopLoad, e := f.startLoad(), f.beginEpoch()
	e.rotateKeys(2, 3, 4)
	e.generateKey(1, e.locateFile("operator.key"))
	e.runApprove(1, "pass --replace 1", 2)
	e.approveAndStart("--replace", "1")
	f.waitForEpochProgress("the newcomer is due", func(p *health.EpochProgress) bool { return strings.Contains(p.NextStep, "the new operator 1 starts") })
	f.checkProofs()
	newcomerURL := e.startNewcomer()
	f.waitForRetirement(1)

	f.check(f.Restart(1))
	f.waitUntil("the others refuse the removed key", func() bool {
		return strings.Contains(string(must(os.ReadFile(f.nodes[0].LogFile))), "refuses this node: its key is not in the newest manifest")
	})
	f.waitForStatus(1, "has no peer", func(status *api.NodeStatus) bool {
		return len(status.Peers) == 1 && strings.Contains(status.UnreadyReason, "not part of key epoch 1")
	})
	f.waitUntil("the newcomer is ready", func() bool {
		status, err := f.admin.GetStatus(t.Context(), newcomerURL)
		return err == nil && status.IsReady && len(status.Peers) == 5
	})
	stopLoad()
	f.checkWithOnly(4, 5)
	f.checkProofs()

	settings := must(config.Load(f.nodes[0].ConfigFile))
	settings.KeyFile = e.locateFile("operator.key")
	f.check(settings.Save(e.locateFile("inherited.toml")))
	f.runCommand(1, "use an empty data_dir", "node", "--config", e.locateFile("inherited.toml"))
}

func TestRecoveriesAfterALostKeyFile(t *testing.T) {
	t.Run("from a backup before the epoch", func(t *testing.T) { recoverAfterLostKeyFile(t, 2) })
	t.Run("from a backup of the newcomer", func(t *testing.T) { recoverAfterLostKeyFile(t, 5) })
}

// recoverAfterLostKeyFile replaces operator 5 with itself, loses all disks, and recovers from a backup of node source.
func recoverAfterLostKeyFile(t *testing.T, source int) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(2 * shardCount)
	f.checkPayments()
	f.waitUntilApplied()
	backup := f.runBackup(2, 0, "Wrote")[0]

	e, settings := f.beginEpoch(), must(config.Load(f.nodes[4].ConfigFile))
	f.wipeNode(5)
	f.check(errors.Join(os.Remove(settings.KeyFile), os.Remove(settings.AnchorFile)))
	e.generateKey(5, settings.KeyFile)
	e.rotateKeys(2, 3, 4)
	e.approveAndStart("--replace", "5")
	f.runCommand(1, "needs that epoch's chain.json", "node", "--config", f.nodes[4].ConfigFile)
	f.check(os.Rename(e.locateFile("chain.json"), filepath.Join(filepath.Dir(settings.KeyFile), "chain.json")))
	f.startNodes(5)

	f.waitForRetirement(1)

	if f.waitUntilApplied(); source == 5 {
		backup = f.runBackup(5, 0, fmt.Sprintf("(count %d)", len(f.wallets)), "--verify")[0]
	}
	f.recoverAllDisks(source, backup)
	f.checkWithOnly(1, 3, 5)
	f.checkProofs()
}

// recoverAllDisks loses all disks of key epoch 1, and recovers from a backup of node source.
func (f *fixture) recoverAllDisks(source int, backup string) {
	all := []int{1, 2, 3, 4, 5}
	for _, index := range all {
		if f.wipeNode(index); index != source {
			f.check(os.Remove(f.nodes[index-1].AnchorFile))
		}
	}
	f.restoreBackup(source, backup)
	f.runRecoveryStep(0, "4 continue their shard", "apply", source, f.approveRecovery("continue from the log of node", source)...)
	f.startNodes(all...)
	f.reconcileBusinesses()
	f.waitForRetirement(1)
	for _, business := range f.businesses {
		f.runAdminCommand(business, "is in force", "unfreeze", "--all", "--yes")
	}
}
