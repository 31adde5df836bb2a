package e2e

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

func TestNodeStartsAndSignsWithoutItsArchiveDirectory(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	directory := f.nodes[0].DataDir + "-archive"
	f.check(errors.Join(f.Stop(1), os.RemoveAll(directory), os.Symlink(directory, directory)))
	f.startNodes(1)
	f.payMany(8)
	f.waitForStatus(1, "the failure is reported", func(status *api.NodeStatus) bool { return slices.Contains(status.FailingTasks, "archive_dir") })
	f.check(os.Remove(directory))
	f.waitForStatus(1, "no task fails", func(status *api.NodeStatus) bool { return len(status.FailingTasks) == 0 })
	f.waitUntilArchived()
}
