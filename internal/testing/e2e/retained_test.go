package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

// Operator 5 lacks more entries of shard 0 than a checkpoint includes.
func TestLaggingOperatorInstallsTheCheckpointThatARebuiltOneRetains(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	f.payMany(20)
	f.waitUntilArchived()
	f.check(f.Kill(5))
	f.fillSegment(0)
	for index := 1; index <= 2; index++ {
		f.payMany(20)
		f.wipeNode(index)
		f.startNodes(index)
		f.check(f.Kill(index))
		f.startNodes(index)
	}
	f.check(f.Kill(3))
	f.check(f.Kill(4))
	f.startNodes(5)
	f.checkWithOnly(1, 2, 5)
	f.startNodes(3, 4)
	f.waitUntil("node 1.1 has removed its retained checkpoints", func() bool {
		return len(must(os.ReadDir(filepath.Join(f.nodes[0].DataDir, "store", "checkpoints")))) == 0
	})
}
