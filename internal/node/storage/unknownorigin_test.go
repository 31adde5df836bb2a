package storage

import (
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

func TestInitRefusesAnArchivedBackupOfUnknownOrigin(t *testing.T) {
	fileSystem, options := vfs.NewMem(), testOptions
	mustSucceed(t, errors.Join(useAsCluster(t, fileSystem, 0), fileSystem.Remove(testOptions.AnchorFile)))
	options.Mode, options.ClusterID = OpenOrCreate, cluster.ID{1}
	options.FindOrigin = func(cluster.Shard, disk.Log, disk.Reader) (disk.Origin, error) { return disk.OriginUnknown, nil }
	expected := readTree(t, fileSystem, "/node")
	if _, err := openStore(options, environment{fileSystem, "boot", testSizes}); !errors.Is(err, ErrOtherCluster) {
		t.Errorf("error = %v, expected ErrOtherCluster", err)
	}
	if !maps.Equal(readTree(t, fileSystem, "/node"), expected) {
		t.Error("a file has changed")
	}
}
