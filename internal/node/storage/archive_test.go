package storage

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// archivedRange is the archive of the entries after baseIndex of a log whose entry i has terms[i-1].
type archivedRange struct {
	baseIndex uint64
	terms     []uint64
}

// write adds the archive to testArchiveDirectory, from a new store.
func (a archivedRange) write(t *testing.T, fileSystem vfs.FS) {
	mustSucceed(t, fileSystem.RemoveAll(testOptions.DataDir))
	store := mustOpen(t, fileSystem, "boot")
	replica, appended := openReplica(t, store, 0), make(chan error, 1)
	var write disk.LogWrite
	for i, term := range a.terms {
		write.Entries = append(write.Entries, disk.Entry{Index: uint64(i + 1), Term: term})
	}
	replica.log.Append(write, func(err error) { appended <- err })
	mustSucceed(t, <-appended)
	lastIndex := uint64(len(a.terms))
	mustSucceed(t, replica.applyEntry(lastIndex))
	_, err := store.ArchiveLog(store.shards[0].log, a.baseIndex, "/other-archive", readAppliedIndex)
	mustSucceed(t, err)
	_, err = store.ArchiveLog(store.shards[0].log, lastIndex, testArchiveDirectory, readAppliedIndex)
	mustSucceed(t, err)
	mustSucceed(t, store.Close())
}

func TestArchivesOfDifferentLogsAreKeptAndNotJoined(t *testing.T) {
	lost, recovered := []uint64{1, 2, 2, 2, 2}, []uint64{1, 2, 9, 9, 9}
	for name, test := range map[string]struct {
		archives             []archivedRange
		hasV1Names, isOneLog bool
	}{
		"same range":               {archives: []archivedRange{{0, lost}, {0, recovered}}},
		"overlap":                  {archives: []archivedRange{{0, lost[:4]}, {1, recovered}}},
		"contained":                {archives: []archivedRange{{0, lost}, {2, recovered[:3]}}},
		"recovered after lost":     {archives: []archivedRange{{0, lost[:3]}, {3, recovered}}},
		"lost after recovered":     {archives: []archivedRange{{0, recovered[:3]}, {3, lost}}, hasV1Names: true},
		"one log":                  {archives: []archivedRange{{0, lost[:2]}, {1, recovered[:4]}, {2, recovered}}, isOneLog: true},
		"one log, version 1 names": {archives: []archivedRange{{0, lost[:2]}, {2, recovered}}, hasV1Names: true, isOneLog: true},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			for _, archive := range test.archives {
				archive.write(t, fileSystem)
			}
			paths := listMatches(t, fileSystem, testArchiveDirectory, ".archive")
			if len(paths) != len(test.archives) {
				t.Fatalf("archives are %v, expected %d files", paths, len(test.archives))
			}
			for i := 0; i < len(paths) && test.hasV1Names; i++ {
				v1Name := fmt.Sprintf("shard-00000-%020d-%020d.archive", test.archives[i].baseIndex+1, len(test.archives[i].terms))
				mustSucceed(t, fileSystem.Rename(paths[i], filepath.Join(testArchiveDirectory, v1Name)))
			}
			var last disk.Entry
			var lastErr error
			for entry, err := range readArchives(fileSystem, testArchiveDirectory, 0, 1) {
				last, lastErr = entry, err
			}
			if test.isOneLog && (lastErr != nil || last.Index != 5) || !test.isOneLog && !strings.Contains(fmt.Sprint(lastErr), "different logs") {
				t.Errorf("archives end at entry %d with error %v, and isOneLog is %t", last.Index, lastErr, test.isOneLog)
			}
		})
	}
}
