package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/health"
)

func TestBackupVerificationNeedsTheNewestKeyFile(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	e, keyFile := f.beginEpoch(), must(config.Load(f.nodes[1].ConfigFile)).KeyFile
	verifyWith := func(expectedCode int, expectedText string, paths ...string) {
		t.Helper()
		directory := t.TempDir()
		for _, path := range append(paths, e.locateFile(config.ChainFileName)) {
			f.check(os.WriteFile(filepath.Join(directory, filepath.Base(path)), must(os.ReadFile(path)), 0o600))
		}
		f.runBackup(2, expectedCode, expectedText, "--key-backup", filepath.Join(directory, filepath.Base(paths[0])))
	}
	success, missingKey := fmt.Sprintf("(count %d)", len(f.wallets)), "no key file has the key of operator 2 in key epoch 1"

	// While an operator is down, the old shares have the most holders.
	e.rotateKeys(2, 3, 4)
	f.check(f.Kill(5))
	e.approveAndStart()
	f.waitForEpochProgress("all shards have switched", func(p *health.EpochProgress) bool { return p.SwitchedShardCount == shardCount })
	verifyWith(1, missingKey, keyFile)
	verifyWith(0, success, keyFile, keyFile+".2")

	f.startNodes(5)
	f.waitForRetirement(1)
	f.waitUntilApplied()
	verifyWith(1, missingKey, keyFile)
	verifyWith(0, success, keyFile+".2")
	f.runBackup(2, 0, success, "--verify")
	f.check(os.Remove(keyFile + ".2"))
	if backups := f.runBackup(2, 1, missingKey, "--verify"); len(backups) != 3 {
		t.Errorf("the backups are %v, expected the 3 that passed", backups)
	}
}
