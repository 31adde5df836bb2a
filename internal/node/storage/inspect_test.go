package storage

import (
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// readTree returns the content of each file under path.
func readTree(t *testing.T, fileSystem vfs.FS, path string) map[string]string {
	info, err := fileSystem.Stat(path)
	if mustSucceed(t, err); !info.IsDir() {
		data, err := storefs.ReadFile(fileSystem, path)
		mustSucceed(t, err)
		return map[string]string{path: string(data)}
	}
	files := map[string]string{}
	for _, child := range listMatches(t, fileSystem, path, "") {
		maps.Copy(files, readTree(t, fileSystem, child))
	}
	return files
}

// useAsCluster opens the store as the cluster with the given number, creates two shards and closes it.
// origins holds the result of FindOrigin for each shard.
func useAsCluster(t *testing.T, fileSystem vfs.FS, clusterNumber byte, origins ...disk.Origin) error {
	options := testOptions
	options.ClusterID = cluster.ID{clusterNumber}
	options.FindOrigin = func(shard cluster.Shard, _ disk.Log, _ disk.Reader) (disk.Origin, error) { return origins[shard], nil }
	store, err := openStore(options, environment{fileSystem, "boot", testSizes})
	if err != nil {
		return err
	}
	mustSucceed(t, errors.Join(installState(store, 0, 5), installState(store, 1, 5)))
	return store.Close()
}

func TestDataOfAnotherClusterIsRefusedUnchanged(t *testing.T) {
	for name, c := range map[string]struct {
		writer      byte
		createdFile string
		content     []byte
	}{
		"cluster ID":                      {1, testOptions.AnchorFile, nil},
		"cluster ID, different anchor":    {1, testOptions.AnchorFile, (&wal.Anchor{StoreID: wal.StoreID{1}}).Encode(nil)},
		"no cluster ID":                   {0, testOptions.AnchorFile, nil},
		"no cluster ID, different anchor": {0, testOptions.AnchorFile, (&wal.Anchor{StoreID: wal.StoreID{1}}).Encode(nil)},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			mustSucceed(t, useAsCluster(t, fileSystem, c.writer))
			file, err := fileSystem.Create(c.createdFile, vfs.WriteCategoryUnspecified)
			mustSucceed(t, err)
			_, err = file.Write(c.content)
			mustSucceed(t, errors.Join(err, file.Close()))

			expected := readTree(t, fileSystem, "/node")
			if err := useAsCluster(t, fileSystem, 2, disk.OriginUnknown, disk.OriginOtherCluster); !errors.Is(err, ErrOtherCluster) {
				t.Errorf("error = %v, expected ErrOtherCluster", err)
			}
			if !maps.Equal(readTree(t, fileSystem, "/node"), expected) {
				t.Error("a file has changed")
			}
		})
	}
}

func TestStoreWithoutClusterIDRecordsIt(t *testing.T) {
	for _, origins := range [][]disk.Origin{{disk.OriginUnknown, disk.OriginUnknown}, {disk.OriginOtherCluster, disk.OriginThisCluster}} {
		fileSystem := vfs.NewMem()
		mustSucceed(t, errors.Join(useAsCluster(t, fileSystem, 0), useAsCluster(t, fileSystem, 1, origins...), useAsCluster(t, fileSystem, 1)))
		if err := useAsCluster(t, fileSystem, 2, origins...); !errors.Is(err, ErrOtherCluster) {
			t.Errorf("origins %v: error = %v, expected ErrOtherCluster", origins, err)
		}
	}
}

func TestArchivedBackupOfUnknownOriginIsQuarantined(t *testing.T) {
	for origin, expectedCount := range map[disk.Origin]int{disk.OriginUnknown: 1, disk.OriginThisCluster: 0} {
		fileSystem := vfs.NewMem()
		mustSucceed(t, errors.Join(useAsCluster(t, fileSystem, 0), fileSystem.Remove(testOptions.AnchorFile)))
		mustSucceed(t, useAsCluster(t, fileSystem, 1, disk.OriginUnknown, origin))
		if paths := listMatches(t, fileSystem, testOptions.DataDir, "set-aside-store"); len(paths) != expectedCount {
			t.Errorf("origin %d: the quarantined stores are %v, expected %d", origin, paths, expectedCount)
		}
	}
}

func TestStoreWithoutClusterIDIsQuarantinedIfABlobFileIsDamaged(t *testing.T) {
	for name, edit := range map[string]func([]byte) []byte{
		"missing": nil, "truncated": func(data []byte) []byte { return data[:10] },
		"value": func(data []byte) []byte { clear(data[100:200]); return data },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, options := vfs.NewMem(), testOptions
			writeEntries(t, fileSystem, 1, 50)
			if path := listMatches(t, fileSystem, testStateDirectory, ".blob")[0]; edit == nil {
				mustSucceed(t, fileSystem.Remove(path))
			} else {
				editFile(t, fileSystem, path, edit)
			}
			options.ClusterID = cluster.ID{1}
			options.FindOrigin = func(_ cluster.Shard, _ disk.Log, state disk.Reader) (disk.Origin, error) {
				_, _, err := state.Get(formatKey(1))
				return disk.OriginThisCluster, err
			}
			store, err := openStore(options, environment{fileSystem, "boot", testSizes})
			if mustSucceed(t, err); len(store.ListShards()) != 0 || len(listMatches(t, fileSystem, testOptions.DataDir, "set-aside")) != 1 {
				t.Error("Open did not quarantine the damaged data")
			}
			mustSucceed(t, store.Close())
		})
	}
}
