package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// compareLastIndex returns an error if the log of shard 0 ends before expected.
func (f *repairFixture) compareLastIndex(expected uint64) error {
	if lastIndex := f.store.findCatalogLog(0).LastIndex; lastIndex < expected {
		return fmt.Errorf("the log of shard 0 ends at index %d, expected %d", lastIndex, expected)
	}
	return nil
}

// The copy has entries 1 to 5. Its replacement has 1 to 6, of which the repair keeps 1 and 2.
func TestRepairPrefersAReplacedCopyToATruncatedLog(t *testing.T) {
	for _, test := range []struct{ isStoreQuarantined, isRebuildFinished bool }{{true, true}, {false, true}, {false, false}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newRepairFixture(t)
			f.createBackup()
			f.appendInTerms(1, 1, 1, 1, 1)
			mustSucceed(t, f.store.QuarantineDamagedShard(0))
			if f.obtainEntries(6); test.isRebuildFinished {
				f.finishRebuild()
			}
			mustSucceed(t, f.store.Close())
			if damageEntry(t, f.fileSystem, 3); test.isStoreQuarantined {
				mustSucceed(t, errors.Join(f.store.quarantineStore(disk.ErrCorrupt), f.openStore(OpenOrReplace)))
				f.restoreBackup(OpenAndRepair)
			} else {
				mustSucceed(t, f.openStore(OpenAndRepair))
			}
			if test.isStoreQuarantined && !test.isRebuildFinished { // No list has the copy, and the backup is not its successor.
				f.requireLastIndex(5)
			} else {
				knownbug.ExpectFailure(t, f.compareLastIndex(5))
			}
			mustSucceed(t, f.store.Close())
		})
	}
}

func TestRepairPrefersAQuarantinedReplicaToAnOlderStoreWithItsAnchor(t *testing.T) {
	f := newRepairFixture(t)
	f.appendInTerms(1)
	mustSucceed(t, f.store.Close())
	_, err := vfs.Clone(f.fileSystem, f.fileSystem, f.store.directory, filepath.Join(backupDirectory, storeDirectoryName))
	mustSucceed(t, errors.Join(err, vfs.Copy(f.fileSystem, testOptions.AnchorFile, "/anchor"), f.openStore(OpenOrReplace)))
	f.appendInTerms(1, 1)
	mustSucceed(t, f.store.QuarantineDamagedShard(0))
	f.removeStore()
	mustSucceed(t, f.fileSystem.Rename(filepath.Join(backupDirectory, storeDirectoryName), f.store.directory))
	mustSucceed(t, errors.Join(f.fileSystem.Rename("/anchor", testOptions.AnchorFile), f.openStore(OpenAndRepair)))
	knownbug.ExpectFailure(t, f.compareLastIndex(3))
	mustSucceed(t, f.store.Close())
}
