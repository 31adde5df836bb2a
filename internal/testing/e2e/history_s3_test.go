//go:build s3

package e2e

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/s3test"
)

// Operator 5 keeps its segments in a directory, and is the only source while the server hangs.
func TestS3BucketsHoldTheHistory(t *testing.T) {
	server := s3test.StartServer(t)
	f := startFixture(t, devcluster.Options{EditConfig: func(id cluster.NodeID, settings *config.Node) {
		if settings.HistoryCacheSize = "1MiB"; id.Operator() != 5 {
			settings.HistoryURL = server.FormatURL(id.String())
		}
	}})
	f.payMany(10 * shardCount)
	f.waitForSegments(f.fillSegment(0))
	f.checkLossOfSegments(f.checkPayments)

	f.check(server.Process.Signal(syscall.SIGSTOP))
	for _, index := range []int{1, 2, 3, 4, 5} { // This empties the caches, and leaves node 5 without a leadership.
		f.check(f.Stop(index))
		f.startNodes(index)
	}
	f.payMany(shardCount)
	f.checkPayments()
	f.waitForStatus(1, "reports its bucket", func(status *api.NodeStatus) bool { return slices.Contains(status.FailingTasks, "history") })
	f.check(server.Process.Signal(syscall.SIGCONT))
	f.waitForStatus(1, "uses its bucket again", func(status *api.NodeStatus) bool { return len(status.FailingTasks) == 0 })
}
