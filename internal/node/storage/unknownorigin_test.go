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

// `operator vouch` opens the store with OpenExisting.
func TestAnchoredStoreOfAnotherClusterWithoutBusinessesIsRefused(t *testing.T) {
	for name, write := range map[string]func(vfs.FS){
		"archived log": func(fileSystem vfs.FS) { mustSucceed(t, useAsCluster(t, fileSystem, 0)) },
		"whole log":    func(fileSystem vfs.FS) { writeEntries(t, fileSystem, 1, 2) },
	} {
		fileSystem, options := vfs.NewMem(), testOptions
		write(fileSystem)
		expected := readTree(t, fileSystem, "/node")
		if err := useAsCluster(t, fileSystem, 1, disk.OriginUnknown, disk.OriginUnknown); !errors.Is(err, ErrOtherCluster) {
			t.Errorf("%s: error = %v, expected ErrOtherCluster", name, err)
		}
		if !maps.Equal(readTree(t, fileSystem, "/node"), expected) {
			t.Errorf("%s: a file has changed", name)
		}
		options.Mode, options.ClusterID = OpenExisting, cluster.ID{1}
		options.FindOrigin = func(cluster.Shard, disk.Log, disk.Reader) (disk.Origin, error) { return disk.OriginUnknown, nil }
		store, err := openStore(options, environment{fileSystem, "boot", testSizes})
		mustSucceed(t, err)
		mustSucceed(t, errors.Join(store.ConfirmTrust(), store.Close(), useAsCluster(t, fileSystem, 1)))
	}
}
