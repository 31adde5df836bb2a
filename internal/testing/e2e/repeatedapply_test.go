package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

// The source would lead the recovery's term a second time, beside the shard that it has started.
func TestSourceRefusesToApplyAPlanToItsBackupAgain(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{}), []int{1, 2, 3, 4, 5}
	f.waitUntilApplied()
	source := f.nodes[0]
	f.check(errors.Join(f.Stop(1), os.CopyFS(f.getPath("backup"), os.DirFS(source.DataDir))))
	for _, index := range all {
		f.wipeNode(index)
		f.check(os.RemoveAll(f.nodes[index-1].AnchorFile))
	}
	restoreBackup := func() {
		f.check(errors.Join(os.RemoveAll(source.DataDir), os.RemoveAll(source.AnchorFile), os.CopyFS(source.DataDir, os.DirFS(f.getPath("backup")))))
	}
	restoreBackup()
	approvals := f.approveRecovery("continue from the log of node", 1)
	for range 2 {
		f.runRecoveryStep(0, "0 were set aside", "apply", 1, approvals...)
	}
	restoreBackup()
	f.runRecoveryStep(1, "has already applied the plan", "apply", 1, approvals...)
}
