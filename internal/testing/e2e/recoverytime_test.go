package e2e

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

func TestMachinesFromBeforeARecoverySignNothingForItsClients(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{}), []int{1, 2, 3, 4, 5}
	f.waitUntilApplied()
	for _, index := range all {
		f.check(f.Kill(index))
	}
	for _, node := range f.nodes[:3] {
		f.check(errors.Join(os.Rename(node.DataDir, node.DataDir+".detached"), os.Rename(node.AnchorFile, node.AnchorFile+".detached")))
	}
	approvals := f.approveRecovery("continue from the log", 4, 5)
	for _, index := range all {
		f.runRecoveryStep(0, "", "apply", index, approvals...)
	}
	f.startNodes(all...)
	f.reconcileBusinesses()
	f.liftFreezes()
	must(f.wallets[0].Pay(t.Context(), "order", newIntent(api.Dollar), builder))

	for _, index := range all {
		f.check(f.Kill(index))
	}
	for _, node := range f.nodes[:3] {
		f.check(errors.Join(os.RemoveAll(node.DataDir), os.Rename(node.DataDir+".detached", node.DataDir), os.Rename(node.AnchorFile+".detached", node.AnchorFile)))
	}
	f.removeStoredApprovals()
	f.startNodes(1, 2, 3)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := f.wallets[0].Pay(ctx, "order", newIntent(api.Dollar), builder); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("the retry returned %v, expected an unknown outcome", err)
	}
	keyFile := f.getPath("admin.pem")
	f.check(f.adminKey.Save(keyFile))
	f.runCommand(5, "outcome unknown", "freeze", "--all", "--timeout", "3s", "--profile", "test", "--key", keyFile, "--business", f.businesses[0])

	// A client that has never seen the recovered log shows that the machines serve, and have run neither call.
	f.runCommand(0, "", "profile", "remove", "test")
	if output := f.runAdminCommand(f.businesses[0], "", "list", "--json") + f.runAdminCommand(f.businesses[0], "", "policy", "show", "--json"); strings.Contains(output, "order") || strings.Contains(output, "freeze_id") {
		t.Errorf("the earlier log has the payment or the freeze: %s", output)
	}
}

func (f *fixture) removeStoredApprovals() {
	f.check(filepath.WalkDir(f.directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.Contains(filepath.Base(path), "applied-") {
			return os.Remove(path)
		}
		return err
	}))
}
