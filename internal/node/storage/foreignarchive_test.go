package storage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// An archive names no cluster. A leader sends the result of ReadArchivesFrom to a lagging replica, which applies it.
func TestArchivesOfAnotherClusterAreNotReadAsTheOwnLog(t *testing.T) {
	fileSystem := vfs.NewMem()
	openAsCluster := func(number byte) *Store {
		options := testOptions
		options.ClusterID, options.ArchiveDirectories = cluster.ID{number}, []string{testArchiveDirectory}
		options.DataDir, options.AnchorFile = fmt.Sprintf("/node/data-%d", number), fmt.Sprintf("/node/anchor-%d", number)
		store, err := openStore(options, environment{fileSystem, "boot", testSizes})
		mustSucceed(t, err)
		return store
	}
	other, rebuilt := openAsCluster(1), openAsCluster(2)
	replica := openReplica(t, other, 0)
	replica.mustExtend(t, 1, 20)
	_, err := other.ArchiveLog(replica.log, 20, testArchiveDirectory, readAppliedIndex)
	mustSucceed(t, errors.Join(err, other.Close(), installState(rebuilt, 0, 15)))
	var violation error
	for entry, err := range rebuilt.ReadArchivesFrom(0, 10) {
		if err == nil {
			violation = fmt.Errorf("read entry %d of another cluster", entry.Index)
		}
	}
	mustSucceed(t, rebuilt.Close())
	knownbug.ExpectFailure(t, violation)
}
