package storage

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errInterruptedLink = errors.New("interrupted before the link")

// An interruptingFS links only remainingCount files with suffixes into the store's log directory, like a process that is then killed.
type interruptingFS struct {
	vfs.FS
	remainingCount int
	suffixes       []string
}

func (f *interruptingFS) Link(source, target string) error {
	if filepath.Dir(target) == testLogDirectory && slices.Contains(f.suffixes, filepath.Ext(target)) {
		if f.remainingCount == 0 {
			return errInterruptedLink
		}
		f.remainingCount--
	}
	return f.FS.Link(source, target)
}

// quarantineSegments gives each entry of shard 0 a segment that only its quarantined copy has, and closes the store.
func (f *repairFixture) quarantineSegments(lastIndex uint64) {
	mustSucceed(f, f.store.DeleteShard(1))
	for index := uint64(1); index <= lastIndex; index++ { // Each start begins a segment.
		f.appendEntry(0, newEntry(index), index)
		mustSucceed(f, f.store.Close())
		mustSucceed(f, f.openStore(OpenOrReplace))
	}
	mustSucceed(f, errors.Join(f.store.QuarantineDamagedShard(0), f.store.Close()))
}

func (f *repairFixture) interruptRepair(linkCount int, suffixes ...string) {
	options := testOptions
	options.Mode = OpenAndRepair
	if _, err := openStore(options, environment{&interruptingFS{f.fileSystem, linkCount, suffixes}, "boot", testSizes}); !errors.Is(err, errInterruptedLink) {
		f.Fatalf("the first repair returns %v, expected %v", err, errInterruptedLink)
	}
}

func TestRepairRestoresAllSegmentsAfterAnInterruption(t *testing.T) {
	const lastIndex = 4
	f := newRepairFixture(t)
	f.quarantineSegments(lastIndex)
	f.interruptRepair(1, segmentSuffix)
	mustSucceed(t, f.openStore(OpenAndRepair))
	if log := f.readLog(0); log.BaseIndex != 0 || log.LastIndex != lastIndex {
		t.Errorf("the log has base index %d and last index %d, expected 0 and %d", log.BaseIndex, log.LastIndex, lastIndex)
	}
	mustSucceed(t, f.store.Close())
}

// The quarantined copy has each entry only in its segment, or only in that segment's mirror.
func TestRepairRestoresBothCopiesOfEachSegmentAfterAnInterruption(t *testing.T) {
	const lastIndex = 3
	for linkCount := range 2 * lastIndex {
		for _, damagedSuffix := range []string{segmentSuffix, mirrorSuffix} {
			f := newRepairFixture(t)
			f.quarantineSegments(lastIndex)
			copyDirectory := filepath.Join(listMatches(t, f.fileSystem, testOptions.DataDir, "set-aside-shard-0")[0], logDirectoryName)
			for _, path := range listMatches(t, f.fileSystem, copyDirectory, damagedSuffix)[:lastIndex] {
				editFile(t, f.fileSystem, path, func(data []byte) []byte { return make([]byte, len(data)) })
			}
			f.interruptRepair(linkCount, segmentSuffix, mirrorSuffix)
			mustSucceed(t, f.openStore(OpenAndRepair))
			if log := f.readLog(0); log.BaseIndex != 0 || log.LastIndex != lastIndex {
				t.Errorf("%d links, damage in each %s: the log is %+v, expected entries 1 to %d", linkCount, damagedSuffix, log, lastIndex)
			}
			mustSucceed(t, f.store.Close())
		}
	}
}
