package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
)

func TestSignedRequestsShowTheirCluster(t *testing.T) {
	f := newFixture(t)
	f.check(f.Flush())
	for clusterID, expected := range map[cluster.ID]disk.Origin{testManifest.ComputeClusterID(): disk.OriginThisCluster, {1}: disk.OriginOtherCluster} {
		origin, err := inspect.FindStateOrigin(clusterID, f.state)
		f.check(err)
		expectEqual(t, "origin of the state", origin, expected)
		expectEqual(t, "origin of the first entry", inspect.FindEntryOrigin(clusterID, f.entries[0]), expected)
		expectEqual(t, "origin of an empty entry", inspect.FindEntryOrigin(clusterID, nil), disk.OriginUnknown)
	}
}
