package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

// Node 1 has data from before a recovery, and its history_url is unreadable while it starts.
func TestNodeStopsWhenHistoryURLRevealsARecovery(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.waitUntilApplied()
	f.stopNodes(1, 2, 3, 4, 5)
	bucket := f.getPath("bucket")
	for _, index := range []int{1, 5} {
		f.rewriteConfig(index, func(settings *config.Node) { settings.HistoryURL = bucket })
	}
	f.runRecoveryStep(0, "", "apply", 5, f.approveRecovery("continue from the log", 5)...)
	approvals := must(filepath.Glob(filepath.Join(bucket, "*", "approvals")))[0]
	f.check(errors.Join(os.Rename(approvals, approvals+".hidden"), os.Symlink(approvals, approvals), f.Restart(1)))
	f.waitForLogText(1, "cannot read the applied approvals")

	f.check(errors.Join(os.Remove(approvals), os.Rename(approvals+".hidden", approvals)))
	f.waitForLogText(1, "has the approval of a recovery that shard")
	f.check(errors.Join(f.Kill(1), f.Restart(1), f.Restart(2), f.Restart(3)))
	f.waitForStatus(1, "reports the missing recovery", func(status *api.NodeStatus) bool {
		return strings.Contains(status.UnreadyReason, "lacks the recovery")
	})
}
