package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

func TestRecoveryReplacesTheOperatorThatForkedAllShards(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	e := f.beginEpoch()
	e.rotateKeys(2, 3, 4)
	e.generateKey(1, e.locateFile("operator.key"))
	e.runApprove(1, "needs the data of the stopped node", 2, "--offline", "--replace", "1")
	f.forkShards([]int{1}, []int{2, 3}, []int{4, 5}, func() {
		for _, wallet := range f.wallets {
			must(wallet.Pay(f.Context(), "dropped", newIntent(api.Dollar), builder))
		}
	}, func() { f.payMany(10 * shardCount) })

	for operator := 2; operator <= 4; operator++ {
		e.runApprove(0, "Manifest hash", operator, "--offline", "--replace", "1")
	}
	e.runApprove(1, "a second attestation could give two certificates", 2, "--offline", "--replace", "1", "--abandon-unconfirmed")
	start := []string{"operator", "epoch", "start", "--output-dir", e.directory, "--key-file", f.Description().PlatformKeyFile}
	f.runCommand(1, "2 rotating operators approved", append(start, e.approvalFiles[:2]...)...)
	f.runCommand(0, "The epoch is certified", append(start, e.approvalFiles...)...)
	for _, node := range f.nodes[1:] {
		path := filepath.Join(filepath.Dir(must(config.Load(node.ConfigFile)).KeyFile), config.ChainFileName)
		f.check(os.WriteFile(path, must(os.ReadFile(e.locateFile(config.ChainFileName))), 0o600))
	}
	approvals := f.approveForkRecovery("4.1,5.1", "includes the copies [4.1 5.1]")
	for index := 2; index <= 5; index++ {
		f.runRecoveryStep(0, "were set aside", "apply", index, approvals...)
	}
	f.startNodes(2, 3, 4, 5)
	e.startNewcomer()
	f.waitForRetirement(1)
	f.waitForStatus(2, "has not banned the newcomer", func(status *api.NodeStatus) bool { return fmt.Sprint(status.BannedOperators) == "[]" })
	f.reconcileBusinesses()
	for _, business := range f.businesses {
		f.runAdminCommand(business, "is in force", "unfreeze", "--all", "--yes")
	}
	f.expectLostPaymentsFailed("dropped")
	f.checkWithOnly(4, 5)
}
