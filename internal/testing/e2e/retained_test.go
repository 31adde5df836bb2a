package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

// Operator 5 lacks more entries of shard 0 than a checkpoint includes.
func TestLaggingOperatorInstallsTheCheckpointThatARebuiltOneRetains(t *testing.T) {
	runReturnToRebuiltOperators(t, func(*fixture) {})
}

func TestLaggingOperatorInstallsACheckpointThatWasRenewedAfterAKeyEpoch(t *testing.T) {
	runReturnToRebuiltOperators(t, func(f *fixture) {
		listHeaders := func() (headers []string) {
			for _, node := range f.nodes[:2] {
				for _, path := range must(filepath.Glob(filepath.Join(node.DataDir, "store", "checkpoints", "*", "0"))) {
					if header, err := os.ReadFile(path); err == nil { // A renewal may be replacing it.
						headers = append(headers, string(header))
					}
				}
			}
			return headers
		}
		obsolete, e := listHeaders(), f.beginEpoch()
		e.rotateKeys(1, 2, 3, 4)
		e.runApprove(0, "Manifest hash", 1)
		e.approveAndStart()
		f.waitUntil("each retained checkpoint is renewed", func() bool {
			current := listHeaders()
			return len(current) == len(obsolete) && !slices.ContainsFunc(current, func(header string) bool { return slices.Contains(obsolete, header) })
		})
	})
}

// runReturnToRebuiltOperators rebuilds operators 1 and 2 while 5 is down, calls duringOutage, and lets 5 return to only those two.
func runReturnToRebuiltOperators(t *testing.T, duringOutage func(*fixture)) {
	t.Helper()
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
	duringOutage(f)
	f.check(f.Kill(3))
	f.check(f.Kill(4))
	f.startNodes(5)
	f.checkWithOnly(1, 2, 5)
	f.startNodes(3, 4)
	f.waitUntil("node 1.1 has removed its retained checkpoints", func() bool {
		return len(must(os.ReadDir(filepath.Join(f.nodes[0].DataDir, "store", "checkpoints")))) == 0
	})
}
