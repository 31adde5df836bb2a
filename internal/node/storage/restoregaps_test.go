package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

var errInterruptedLink = errors.New("interrupted before the link")

// An interruptingFS links only remainingCount segments into the store's log directory, like a process that is then killed.
type interruptingFS struct {
	vfs.FS
	remainingCount int
}

func (f *interruptingFS) Link(source, target string) error {
	if filepath.Dir(target) == testLogDirectory && filepath.Ext(target) == segmentSuffix {
		if f.remainingCount == 0 {
			return errInterruptedLink
		}
		f.remainingCount--
	}
	return f.FS.Link(source, target)
}

func TestRepairRestoresAllSegmentsAfterAnInterruption(t *testing.T) {
	const lastIndex = 4
	f := newRepairFixture(t)
	mustSucceed(t, f.store.DeleteShard(1))
	for index := uint64(1); index <= lastIndex; index++ { // Each start begins a segment.
		f.appendEntry(0, newEntry(index), index)
		mustSucceed(t, f.store.Close())
		mustSucceed(t, f.openStore(OpenOrReplace))
	}
	mustSucceed(t, errors.Join(f.store.QuarantineDamagedShard(0), f.store.Close()))
	options := testOptions
	options.Mode = OpenAndRepair
	if _, err := openStore(options, environment{&interruptingFS{f.fileSystem, 1}, "boot", testSizes}); !errors.Is(err, errInterruptedLink) {
		t.Fatalf("the first repair returns %v, expected %v", err, errInterruptedLink)
	}
	mustSucceed(t, f.openStore(OpenAndRepair))
	if log := f.readLog(0); log.BaseIndex != 0 || log.LastIndex != lastIndex {
		t.Errorf("the log has base index %d and last index %d, expected 0 and %d", log.BaseIndex, log.LastIndex, lastIndex)
	}
	mustSucceed(t, f.store.Close())
}

// The operator has replaced the store directory with a backup of it, and has kept the quarantined copy.
func TestRepairPrefersAQuarantinedReplicaToAnOlderBackupOfIt(t *testing.T) {
	const backupDirectory = "/backup"
	f := newRepairFixture(t)
	f.appendEntry(0, newEntry(1), 1)
	mustSucceed(t, f.store.Clone(backupDirectory))
	f.appendEntry(0, newEntry(2), 2)
	mustSucceed(t, errors.Join(f.store.QuarantineDamagedShard(0), f.store.Close()))
	mustSucceed(t, errors.Join(f.fileSystem.RemoveAll(f.store.directory), f.fileSystem.Remove(testOptions.AnchorFile)))
	mustSucceed(t, f.fileSystem.Rename(filepath.Join(backupDirectory, storeDirectoryName), f.store.directory))
	mustSucceed(t, f.openStore(OpenAndRepair))
	var violation error
	if log := f.readLog(0); log.LastIndex != 2 {
		violation = fmt.Errorf("the last index is %d, expected the quarantined replica's 2", log.LastIndex)
	}
	mustSucceed(t, f.store.Close())
	knownbug.ExpectFailure(t, violation)
}
