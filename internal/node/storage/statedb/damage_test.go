package statedb

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// createFiles returns a closed state with files of every kind, and its content.
func createFiles(t *testing.T) (*vfs.MemFS, map[string]string) {
	fileSystem := vfs.NewCrashableMem()
	state := mustCreate(t, fileSystem)
	for start := uint64(0); start < 300; start += 100 {
		commitHashedKeys(t, state, start, start+100, formatHashedKey)
		waitForMerger(t, state)
		mustSucceed(t, writeLargeValues(state, start, start+20))
	}
	content := disktest.ReadState(t, state)
	mustSucceed(t, errors.Join(state.PinBaseIndex(1), state.Close()))
	return fileSystem, content
}

func drawDamage(random *rand.Rand) func([]byte) []byte {
	return func(data []byte) []byte {
		switch offset := random.IntN(max(len(data), 1)); {
		case len(data) == 0:
		case random.IntN(8) == 0:
			return data[:offset]
		case random.IntN(8) == 0:
			clear(data[offset:min(offset+512, len(data))])
		default:
			data[offset] ^= 1 << random.IntN(8)
		}
		return data
	}
}

// A read returns the stored value or disk.ErrCorrupt, and Verify finds all damage that a read can meet.
func TestRandomDamageChangesNoResult(t *testing.T) {
	slowtest.SkipIfShort(t)
	original, expected := createFiles(t)
	foundCount := 0
	for seed := range uint64(400) {
		fileSystem, random := original.CrashClone(vfs.CrashCloneCfg{}), rand.New(rand.NewPCG(seed, 0))
		paths := listMatches(t, fileSystem, testDirectory, "")
		path := paths[random.IntN(len(paths))]
		if random.IntN(10) == 0 {
			mustSucceed(t, fileSystem.Remove(path))
		} else {
			editFile(t, fileSystem, path, drawDamage(random))
		}
		state, err := newEngine(fileSystem).Open(testLocation, 1)
		mustSucceed(t, err)
		mustSucceed(t, state.Verify(unpacedPass))
		isFound := state.GetDamage() != nil
		if isFound {
			foundCount++
		}
		isReported := func(err error) bool { return isFound && errors.Is(err, disk.ErrCorrupt) }
		for key, expectedValue := range expected {
			value, found, err := state.Get([]byte(key))
			if (!found || string(value) != expectedValue) && !isReported(err) {
				t.Fatalf("seed %d, %s, isFound = %t: Get(%q) = %x, %t, %v", seed, path, isFound, key, value, found, err)
			}
		}
		actual := map[string]string{}
		if err := state.Scan(nil, nil, seed%2 == 0, func(key, value []byte) bool {
			actual[string(key)] = string(value)
			return true
		}); !maps.Equal(actual, expected) && !isReported(err) {
			t.Fatalf("seed %d, %s, isFound = %t: Scan returned %d of %d keys and error %v", seed, path, isFound, len(actual), len(expected), err)
		}
		mustSucceed(t, state.Close())
	}
	if foundCount < 200 {
		t.Errorf("damage was found in %d runs, expected at least 200", foundCount)
	}
}

// The cache holds every block, so no read meets the damage.
func TestVerifyFindsDamageOfAnOpenStateAndARestartRemembersIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, kind := range []string{tableSuffix, blobSuffix, runSuffix, "/MANIFEST"} {
		fileSystem, _ := createFiles(t)
		state := mustOpen(t, fileSystem)
		disktest.ReadState(t, state)
		mustSucceed(t, errors.Join(state.Verify(unpacedPass), state.GetDamage()))
		for _, path := range listMatches(t, fileSystem, testDirectory, "") {
			if strings.Contains(path, kind) {
				editFile(t, fileSystem, path, flipBitAt(20))
			}
		}
		mustSucceed(t, errors.Join(state.Verify(unpacedPass), state.Close()))
		restarted := mustOpen(t, fileSystem)
		if !errors.Is(state.GetDamage(), disk.ErrCorrupt) || !errors.Is(restarted.GetDamage(), disk.ErrCorrupt) {
			t.Errorf("%s: damage = %v, and after a restart %v, expected disk.ErrCorrupt", kind, state.GetDamage(), restarted.GetDamage())
		}
		mustSucceed(t, restarted.Close())
	}
}

func TestWritesContinueAfterACompactionMeetsDamage(t *testing.T) {
	fileSystem, _ := createFiles(t)
	state := mustOpen(t, fileSystem)
	mustSucceed(t, errors.Join(writeLargeValues(state, 0, 2), state.Close()))
	editFile(t, fileSystem, slices.Max(listMatches(t, fileSystem, testDirectory, tableSuffix)), flipBitAt(20))
	state = mustOpen(t, fileSystem)
	mustSucceed(t, state.GetDamage())
	for range 150 { // Each flush adds a sublevel above the damaged table.
		mustSucceed(t, writeLargeValues(state, 0, 2))
	}
	waitUntil(t, "a failed compaction", func() bool { return errors.Is(state.GetDamage(), disk.ErrCorrupt) })
	if _, found, err := state.Get(formatKey(100)); !found {
		t.Errorf("a key in an intact table is absent, with error %v", err)
	}
	mustSucceed(t, state.Close())
}
