package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

func readLastSegment(t *testing.T, fileSystem vfs.FS) (path string, data []byte) {
	paths := listMatches(t, fileSystem, testLogDirectory, segmentSuffix)
	path = paths[len(paths)-1]
	data, err := storefs.ReadFile(fileSystem, path)
	mustSucceed(t, err)
	return path, data
}

// An append writes blocks that hold acknowledged records again, and a power loss may keep any subset of
// its sectors.
func TestTornAppendIsAtomicAndKeepsEarlierRecords(t *testing.T) {
	const sectorSize, entryCount, crashesPerAppend = 512, 16, 4
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	store := mustOpen(t, fileSystem, "boot")
	replica := openReplica(t, store, 0)
	for index := uint64(1); index <= entryCount; index++ {
		synced := fileSystem.CrashClone(vfs.CrashCloneCfg{})
		mustSucceed(t, replica.appendEntry(index))
		path, written := readLastSegment(t, fileSystem)
		for range crashesPerAppend {
			crashed, torn := synced.CrashClone(vfs.CrashCloneCfg{}), make([]byte, len(written))
			editFile(t, crashed, path, func(previous []byte) []byte {
				copy(torn, previous)
				for offset := 0; offset < len(written); offset += sectorSize {
					if random.IntN(2) == 0 {
						copy(torn[offset:], written[offset:][:sectorSize])
					}
				}
				return slices.Clone(torn) // with the race detector, MemFS overwrites the argument of Write
			})
			expectedIndex := index - 1
			if bytes.Equal(torn, written) {
				expectedIndex = index
			}
			restarted := mustOpen(t, crashed, "next boot")
			if lastIndex := openReplica(t, restarted, 0).checkConsistent(t).LastIndex; lastIndex != expectedIndex {
				t.Fatalf("last index after a power loss in append %d is %d, expected %d", index, lastIndex, expectedIndex)
			}
			mustSucceed(t, restarted.Close())
		}
	}
	mustSucceed(t, store.Close())
}

// A disk that loses synced appends leaves the padding in their place, so the file's size does not show it.
func TestRecordsThatRevertedToPaddingAreFound(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	writeEntries(t, fileSystem, 1, 60)
	removeMirrors(t, fileSystem)
	path, data := readLastSegment(t, fileSystem)
	keptSize := len(bytes.TrimRight(data, "\x00")) / 2
	editFile(t, fileSystem, path, func(data []byte) []byte { return slices.Concat(data[:keptSize], make([]byte, len(data)-keptSize)) })
	store := mustOpen(t, fileSystem, "boot")
	expectDamage(t, store, PartLog)
	mustSucceed(t, store.Close())
}
