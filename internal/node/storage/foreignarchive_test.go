package storage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// readForeignArchives lets cluster 2 read the directory in which otherID has archived its log. A leader sends the result of
// ReadArchivesFrom to a lagging replica, which applies it.
func readForeignArchives(t *testing.T, otherID cluster.ID) (violation error) {
	fileSystem := vfs.NewMem()
	openAsCluster := func(id cluster.ID) *Store {
		options := testOptions
		options.ClusterID, options.ArchiveDirectories = id, []string{testArchiveDirectory}
		options.DataDir, options.AnchorFile = fmt.Sprintf("/node/data-%d", id[0]), fmt.Sprintf("/node/anchor-%d", id[0])
		store, err := openStore(options, environment{fileSystem, "boot", testSizes})
		mustSucceed(t, err)
		return store
	}
	other, rebuilt := openAsCluster(otherID), openAsCluster(cluster.ID{2})
	replica := openReplica(t, other, 0)
	replica.mustExtend(t, 1, 20)
	_, err := other.ArchiveLog(replica.log, 20, testArchiveDirectory, readAppliedIndex)
	mustSucceed(t, errors.Join(err, installState(rebuilt, 0, 15)))
	ownCount := 0
	for _, err := range other.ReadArchives(0) {
		mustSucceed(t, err)
		ownCount++
	}
	if ownCount != 20 {
		t.Errorf("the writer reads %d entries, expected 20", ownCount)
	}
	for entry, err := range rebuilt.ReadArchivesFrom(0, 10) {
		if err == nil {
			violation = fmt.Errorf("read entry %d of another cluster", entry.Index)
		}
	}
	mustSucceed(t, errors.Join(other.Close(), rebuilt.Close()))
	return violation
}

func TestArchivesOfAnotherClusterAreNotReadAsTheOwnLog(t *testing.T) {
	mustSucceed(t, readForeignArchives(t, cluster.ID{1}))
}

// The archives of earlier releases name no cluster, like those of a store without an ID.
func TestUntaggedArchivesOfAnotherClusterAreNotReadAsTheOwnLog(t *testing.T) {
	knownbug.ExpectFailure(t, readForeignArchives(t, cluster.ID{}))
}
