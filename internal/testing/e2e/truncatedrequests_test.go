package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

// The only survivor's state comes from before both payments, as after a crash. The later one's entries are intact.
func TestRecoveryKnowsTheRequestIDsAfterADamagedEntry(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.waitUntilApplied()
	states, backup := filepath.Join(f.nodes[4].DataDir, "store", "states"), f.getPath("states")
	f.check(errors.Join(f.Stop(5), os.CopyFS(backup, os.DirFS(states))))
	f.startNodes(5)
	for _, requestID := range []string{"damaged", "later"} {
		must(f.wallets[0].Pay(t.Context(), requestID, newIntent(api.Dollar), builder))
		f.waitUntilApplied()
	}
	f.check(errors.Join(f.Kill(5), os.RemoveAll(states), os.CopyFS(states, os.DirFS(backup))))
	for index := 1; index <= 4; index++ {
		f.wipeNode(index)
		f.check(os.Remove(f.nodes[index-1].AnchorFile))
	}
	f.damageLogEntry(5, "damaged")
	f.runRecoveryStep(0, "may have lost its last entries", "inspect", 5, "--output", f.getPath("report-5.json"))
	approvals := f.approveRecovery("continue from the log of node 5.1", 5)
	for index := 1; index <= 4; index++ {
		f.runRecoveryStep(0, "", "apply", index, append([]string{"--copy-from", f.nodes[4].DataDir}, approvals...)...)
	}
	f.runRecoveryStep(0, "continue their shard", "apply", 5, approvals...)
	f.startNodes(1, 2, 3, 4, 5)
	f.reconcileBusinesses()
	f.runAdminCommand(f.businesses[0], "", "unfreeze", "--all", "--yes")
	_, err := f.wallets[0].Pay(t.Context(), "later", newIntent(api.Dollar), builder)
	f.expectUnknownOutcome(0, err)
	if signed := must(f.admin.GetWallet(t.Context(), f.businesses[0], walletID)).Budget.Signed; signed != api.Dollar {
		t.Errorf("the wallet has signed %s, expected the later payment's dollar", signed)
	}
	f.runBackup(5, 0, "A recovery can import each of its shards", "--verify")
}
