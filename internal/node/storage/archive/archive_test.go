package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// archivedRange is the archive of the entries after baseIndex of a log whose entry i has terms[i-1].
type archivedRange struct {
	baseIndex uint64
	terms     []uint64
}

const testArchiveDirectory = "/archive"

var testClusterID = cluster.ID{1}

func openTestLocation(t *testing.T, fileSystem vfs.FS) Location {
	location, err := OpenLocation(fileSystem, testClusterID, testArchiveDirectory)
	storagetest.MustSucceed(t, err)
	return location
}

func verifyFiles(t *testing.T, fileSystem vfs.FS) error {
	files, err := openTestLocation(t, fileSystem).ListFiles("")
	for _, file := range files {
		_, fileErr := file.Verify(func(int) error { return nil })
		err = errors.Join(err, fileErr)
	}
	return err
}

// write adds the archive to testArchiveDirectory.
func (a archivedRange) write(t *testing.T, fileSystem vfs.FS) {
	stored, base := memorydisk.New(), disk.LogState{BaseIndex: a.baseIndex}
	for i, term := range a.terms {
		stored.Log().Append(disk.LogWrite{Entries: []disk.Entry{{Index: uint64(i + 1), Term: term}}}, func(err error) { storagetest.MustSucceed(t, err) })
		if uint64(i+1) == a.baseIndex {
			base.BaseTerm = term
		}
	}
	stored.Sync()
	location := openTestLocation(t, fileSystem)
	location.clusterTag = 0 // Some tests give the file a name of version 1.
	_, err := location.Write(0, stored.Log(), base, uint64(len(a.terms)), func(int) {})
	storagetest.MustSucceed(t, err)
}

func TestVerifyFileFindsEveryFlippedBitAndTruncation(t *testing.T) {
	plain, compressed := vfs.NewMem(), vfs.NewMem()
	archivedRange{0, []uint64{1, 2, 2}}.write(t, plain)
	writeEntries(t, compressed, makeRepetitiveEntries(1, 3))
	checkEveryFlipAndTruncation(t, plain)
	checkEveryFlipAndTruncation(t, compressed)
}

func checkEveryFlipAndTruncation(t *testing.T, fileSystem vfs.FS) {
	path := storagetest.ListMatches(t, fileSystem, testArchiveDirectory, ".archive")[0]
	intact, readErr := storefs.ReadFile(fileSystem, path)
	err := verifyFiles(t, fileSystem)
	storagetest.MustSucceed(t, errors.Join(readErr, err))
	for offset := range intact {
		for _, damaged := range [][]byte{intact[:offset], storagetest.FlipBitAt(uint64(offset))(slices.Clone(intact))} {
			storagetest.MustSucceed(t, storefs.WriteFile(fileSystem, path, damaged))
			if err := verifyFiles(t, fileSystem); !errors.Is(err, disk.ErrCorrupt) {
				t.Errorf("offset %d of %d bytes: error = %v, expected disk.ErrCorrupt", offset, len(damaged), err)
			}
		}
	}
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
			paths := storagetest.ListMatches(t, fileSystem, testArchiveDirectory, ".archive")
			if len(paths) != len(test.archives) {
				t.Fatalf("archives are %v, expected %d files", paths, len(test.archives))
			}
			for i := 0; i < len(paths) && test.hasV1Names; i++ {
				v1Name := fmt.Sprintf("shard-00000-%020d-%020d.archive", test.archives[i].baseIndex+1, len(test.archives[i].terms))
				storagetest.MustSucceed(t, fileSystem.Rename(paths[i], filepath.Join(testArchiveDirectory, v1Name)))
			}
			var last disk.Entry
			var lastErr error
			for entry, err := range ReadEntries(fileSystem, testClusterID, 0, 1, testArchiveDirectory) {
				last, lastErr = entry, err
			}
			if test.isOneLog && (lastErr != nil || last.Index != 5) || !test.isOneLog && !strings.Contains(fmt.Sprint(lastErr), "different logs") {
				t.Errorf("archives end at entry %d with error %v, and isOneLog is %t", last.Index, lastErr, test.isOneLog)
			}
		})
	}
}

func TestLongLogIsSplitIntoBoundedFiles(t *testing.T) {
	const entryCount = 70
	stored, fileSystem, data := memorydisk.New(), vfs.NewMem(), make([]byte, maxRecordSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // Compression would shrink the files below their measured size.
	for i := range uint64(entryCount) {
		stored.Log().Append(disk.LogWrite{Entries: []disk.Entry{{Index: i + 1, Term: i + 1, Data: data}}}, func(err error) { storagetest.MustSucceed(t, err) })
	}
	stored.Sync()
	var totalSize, maxSize, lastIndex uint64
	lastTerm, writeErr := openTestLocation(t, fileSystem).Write(0, stored.Log(), disk.LogState{}, entryCount, func(size int) {
		totalSize, maxSize = totalSize+uint64(size), max(maxSize, uint64(size))
	})
	measuredSize, measureErr := MeasureFiles(0, stored.Log(), disk.LogState{}, entryCount)
	storagetest.MustSucceed(t, errors.Join(writeErr, measureErr))
	for entry, err := range ReadEntries(fileSystem, testClusterID, 0, 1, testArchiveDirectory) {
		storagetest.MustSucceed(t, err)
		lastIndex = entry.Index
	}
	if lastTerm != entryCount || lastIndex != entryCount || measuredSize != totalSize || maxSize > maxFileSize+maxRecordSize {
		t.Errorf("the files end at term %d and index %d, have %d of %d measured bytes, and the largest has %d", lastTerm, lastIndex, totalSize, measuredSize, maxSize)
	}
}

func TestArchiveMustNameTheClusterOfItsName(t *testing.T) {
	for _, clusterTag := range []uint64{0, 1 << 56, 2 << 56} {
		for _, header := range [][]byte{encodeFileHeader(2 << 56), []byte(fileHeaderV1)} {
			fileSystem, name := vfs.NewMem(), fileName{firstIndex: 1, lastIndex: 2, clusterTag: clusterTag}
			data := appendPlainRecord(header, &wal.Record{Kind: wal.RecordAppend, Write: disk.LogWrite{Entries: makeRepetitiveEntries(1, 2)}})
			storagetest.MustSucceed(t, errors.Join(storefs.CreateDirectory(fileSystem, testArchiveDirectory), storefs.WriteFile(fileSystem, testArchiveDirectory+"/"+name.String(), data)))
			isValid := clusterTag == 0 && string(header) == fileHeaderV1 || string(header) == string(encodeFileHeader(clusterTag))
			if entries, err := collectEntries(fileSystem, 1); isValid && len(entries) != 2 || !isValid && !errors.Is(err, disk.ErrCorrupt) {
				t.Errorf("%s with the header %q gave %d entries and error %v", name, header, len(entries), err)
			}
		}
	}
}

func FuzzParseFileName(f *testing.F) {
	f.Add(fileName{1, 2, 3, 4, 5, 6}.String())
	f.Add(fileName{1, 2, 3, 4, 5, 0}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if name, ok := parseFileName(text); ok {
			if again, ok := parseFileName(name.String()); !ok || again != name {
				t.Errorf("%q gives %+v, and then %+v", text, name, again)
			}
		}
	})
}
