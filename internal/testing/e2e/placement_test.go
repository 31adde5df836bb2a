package e2e

import (
	"os"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

func holdsVoter(status *api.NodeStatus) bool {
	return status.IsReady && len(status.Replicas) > 0 && status.Replicas[0].State == api.ReplicaVoter
}

func TestAddAndDrainNodeUnderLoad(t *testing.T) {
	const first, second = 1, 6 // nodes 1.1 and 1.2
	f := startFixture(t, devcluster.Options{NodesPerOperator: 2})
	firstConfig, secondConfig := f.nodes[first-1].ConfigFile, f.nodes[second-1].ConfigFile
	stopLoad := f.startLoad()

	f.waitForStatus(second, "holds a voter", holdsVoter)
	f.runCommand(0, "Node 1.2 is drained", "operator", "drain", "--config", secondConfig)
	f.runCommand(0, "(count 0)", "operator", "backup", "--verify", "--config", secondConfig, f.getPath("drained-backups"))
	f.startNodes(second)
	f.waitForStatus(second, "is still drained", (*api.NodeStatus).IsDrained)
	f.runCommand(1, "drain --cancel", "operator", "drain", "--config", firstConfig)
	f.check(f.Stop(second))
	f.waitForStatus(first, "has no sibling", func(status *api.NodeStatus) bool { return len(status.Peers) == len(f.nodes)-1 })
	f.runCommand(1, "only running node of operator 1", "operator", "drain", "--config", firstConfig)
	f.runCommand(1, "must be running", "operator", "drain", "--config", secondConfig)

	// The operator adds an empty node, and then replaces its first one.
	f.runCommand(0, "takes replicas again", "operator", "drain", "--cancel", "--config", secondConfig)
	f.check(os.RemoveAll(f.nodes[second-1].DataDir))
	f.startNodes(second)
	f.waitForStatus(second, "holds a voter", holdsVoter)
	f.runCommand(0, "Node 1.1 is drained", "operator", "drain", "--config", firstConfig)
	f.runCommand(0, "Node 2.2 is drained", "operator", "drain", "--config", f.nodes[6].ConfigFile)
	f.runCommand(0, "Node 3.2 is drained", "operator", "drain", "--config", f.nodes[7].ConfigFile)
	stopLoad()
	f.checkWithOnly(second, 2, 3)
}

func TestDrainStartsRightAfterTheSiblingsDrainIsCanceled(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodesPerOperator: 2})
	firstConfig, secondConfig := f.nodes[0].ConfigFile, f.nodes[5].ConfigFile
	f.runCommand(0, "Node 1.2 is drained", "operator", "drain", "--config", secondConfig)
	f.runCommand(0, "takes replicas again", "operator", "drain", "--cancel", "--config", secondConfig)
	f.runCommand(0, "Node 1.1 is drained", "operator", "drain", "--config", firstConfig)
}
