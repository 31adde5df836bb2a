package e2e

import (
	"os"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

func TestThreeDamagedStatesAreReplayedFromAnotherOperatorsArchives(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: func(id cluster.NodeID, settings *config.Node) {
		enableArchiving(id, settings)
		settings.ScrubInterval = "1s"
	}})
	f.payMany(100)
	f.waitUntilArchived()
	for index := 1; index <= 3; index++ {
		f.check(f.Stop(index))
	}
	for index := 1; index <= 3; index++ {
		f.check(os.RemoveAll(f.nodes[index-1].DataDir + "-archive"))
		f.damageState(index, 0, "*.sst")
	}
	f.startNodes(1, 2, 3)
	for index := 1; index <= 3; index++ {
		f.waitUntilRepaired(index)
	}
	f.checkWithOnly(1, 2, 3)
}
