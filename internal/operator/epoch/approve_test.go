package epoch

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/health"
)

func TestOfflineApprovalAcceptsALostDiskButNoUnmountedOne(t *testing.T) {
	first, directory := clustertest.NewFirstEpoch(), t.TempDir()
	options := &ApproveOptions{OwnNode: OwnNode{Node: &config.Node{
		ManifestFile: filepath.Join(directory, "manifest.json"), DataDir: filepath.Join(directory, "data"), AnchorFile: filepath.Join(directory, "anchor"),
	}}}
	expectError(t, os.WriteFile(options.Node.ManifestFile, first.Manifest.Encode(), 0o600), "")
	var output strings.Builder
	successor := first.DraftSuccessor("nrrrc").Manifest
	if expectError(t, options.checkStoppedNode(successor, &output), ""); !strings.Contains(output.String(), "nothing was checked") {
		t.Errorf("output = %q, expected a warning", output.String())
	}
	expectError(t, os.WriteFile(options.Node.AnchorFile, make([]byte, 61), 0o600), "")
	expectError(t, options.checkStoppedNode(successor, &output), "mount its volume")
}

// Operator 4 is down, and operator 5 departs.
func TestApprovalNeedsThreeContinuingSigners(t *testing.T) {
	successor := clustertest.NewFirstEpoch().DraftSuccessor("rrrcn").Manifest
	for _, test := range []struct {
		banned   []int
		expected string
	}{{[]int{5}, ""}, {[]int{2}, "bans keep the continuing operators [1 2 3]"}, {[]int{2, 5}, ""}} {
		report := &health.Report{ShardCount: 1}
		for i, keys := range &successor.Operators {
			status := &api.NodeStatus{IdentityKeys: []api.Key{keys.IdentityKey}, Replicas: []api.ReplicaStatus{{State: api.ReplicaVoter}}}
			report.Nodes = append(report.Nodes, health.Node{Node: api.Node{Operator: i + 1, Number: 1, URL: "https://node.example"}, Status: status})
		}
		report.Nodes[0].Status.BannedOperators, report.Nodes[2].Status.BannedOperators, report.Nodes[3].Status = test.banned, test.banned, nil
		_, err := checkNodes(report, 1, successor)
		expectError(t, err, test.expected)
	}
}
