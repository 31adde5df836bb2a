package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// damageOneCopy damages the entry with index in its segment or in that segment's mirror, without replacing an open file.
// It does nothing unless the mirror exists or isRequired is set.
func damageOneCopy(t *testing.T, fileSystem vfs.FS, index uint64, isRequired bool, random *rand.Rand) bool {
	for _, path := range listMatches(t, fileSystem, testLogDirectory, segmentSuffix) {
		data, err := storefs.ReadFile(fileSystem, path)
		mustSucceed(t, err)
		offset, mirrorPath := bytes.Index(data, newEntry(index).Data), strings.TrimSuffix(path, segmentSuffix)+mirrorSuffix
		if offset < 0 {
			continue
		}
		if _, err := fileSystem.Stat(mirrorPath); err != nil && !isRequired {
			return false
		} else if err == nil && random.IntN(4) == 0 {
			path = mirrorPath
		}
		if random.IntN(4) == 0 {
			mustSucceed(t, fileSystem.Remove(path))
			return true
		}
		file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		mustSucceed(t, err)
		_, err = file.WriteAt(make([]byte, []int{1, len(data) - offset}[random.IntN(2)]), int64(offset))
		mustSucceed(t, errors.Join(err, file.Sync(), file.Close()))
		return true
	}
	t.Fatalf("no segment holds entry %d", index)
	return false
}

// The damaged entry is any that still has a mirror, or that a start would have to apply again.
func TestDamageInOneCopyAtAnyMomentCostsNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { runMirrorSchedule(t, seed) }) })
	}
}

func runMirrorSchedule(t *testing.T, seed uint64) {
	random, fileSystem := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
	store := mustOpen(t, fileSystem, "boot")
	defer func() { mustSucceed(t, store.Close()) }()
	replica, lastIndex, isDamaged := openReplica(t, store, 0), uint64(0), false
	crashStore := func() {
		synctest.Wait()
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random})
		mustSucceed(t, store.Close())
		fileSystem, store = crashed, mustOpen(t, crashed, fmt.Sprint("boot ", random.IntN(2)))
		replica = openReplica(t, store, 0)
		if state := replica.checkConsistent(t); state.BaseIndex != 0 || state.LastIndex != lastIndex {
			t.Fatalf("the log is %+v, expected entries 1 to %d", state, lastIndex)
		}
	}
	for step, damageStep := 0, random.IntN(20); step < 25; step++ {
		appliedIndex, err := readAppliedIndex(replica.state)
		mustSucceed(t, err)
		switch random.IntN(8) {
		case 0:
			for index := appliedIndex + 1; index <= lastIndex; index++ {
				mustSucceed(t, replica.applyEntry(index))
			}
		case 1:
			mustSucceed(t, store.shards[0].state.Flush())
		case 2:
			crashStore()
		case 3, 4:
			time.Sleep(3 * time.Second) // The catalog is saved, and mirrors are removed.
		default:
			for range 1 + random.IntN(15) {
				lastIndex++
				mustSucceed(t, replica.appendEntry(lastIndex))
			}
		}
		if synctest.Wait(); !isDamaged && step >= damageStep && lastIndex > 0 {
			crashed := mustOpen(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "next boot")
			durableIndex, err := readAppliedIndex(openReplica(t, crashed, 0).state)
			mustSucceed(t, errors.Join(err, crashed.Close()))
			index := 1 + random.Uint64N(lastIndex)
			isDamaged = damageOneCopy(t, fileSystem, index, index > durableIndex, random)
		}
	}
	replica.checkConsistent(t)
	crashStore()
	if found, err := store.VerifyShards(unpacedPass); err != nil || len(found) > 1 || len(found) == 1 && (found[0].Part != PartSegment || !isDamaged) {
		t.Fatalf("VerifyShards returned %v and error %v, expected at most a replaced segment", found, err)
	}
	expectDamage(t, store)
}

func TestMirrorsRemainUntilTheStateIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		store := mustOpen(t, fileSystem, "boot")
		defer func() { mustSucceed(t, store.Close()) }()
		expectMirrorCount := func(expected int) {
			t.Helper()
			time.Sleep(3 * time.Second)
			if paths := listMatches(t, fileSystem, testLogDirectory, mirrorSuffix); len(paths) != expected {
				t.Errorf("the mirrors are %v, expected %d", paths, expected)
			}
		}
		mustSucceed(t, openReplica(t, store, 1).appendEntry(1))
		replica := openReplica(t, store, 0)
		for index := range uint64(80) {
			mustSucceed(t, replica.appendEntry(index+1))
		}
		mustSucceed(t, replica.applyEntry(80))
		expectMirrorCount(len(listMatches(t, fileSystem, testLogDirectory, segmentSuffix)))
		// Shard 1's unapplied entry keeps only its own segment's mirror.
		mustSucceed(t, store.shards[0].state.Flush())
		expectMirrorCount(2)
		mustSucceed(t, errors.Join(openReplica(t, store, 1).applyEntry(1), store.shards[1].state.Flush()))
		expectMirrorCount(1)
	})
}

func TestCloneReadsADamagedRecordFromTheMirror(t *testing.T) {
	f := newRepairFixture(t)
	position := f.writeLogs(20)[22]
	editFile(t, f.fileSystem, findLast(t, f.fileSystem, testLogDirectory, segmentSuffix), flipBitAt(position+recordHeaderSize))
	mustSucceed(t, errors.Join(f.store.Clone("/backup"), f.store.Close()))
	options := testOptions
	options.DataDir, options.AnchorFile = "/backup", "/backup-anchor"
	clone, err := openStore(options, environment{f.fileSystem, "boot", testSizes})
	mustSucceed(t, err)
	if state := openReplica(t, clone, 0).checkConsistent(t); state.LastIndex != 25 {
		t.Errorf("the clone's log is %+v, expected last index 25", state)
	}
	mustSucceed(t, clone.Close())
}

// The first entry is in a full segment, and the second in the one that receives the appends.
func TestVerifyReportsAndRepairsASegmentThatItsMirrorCovers(t *testing.T) {
	for _, damagedIndex := range []uint64{2, 80} {
		fileSystem := vfs.NewMem()
		store := mustOpen(t, fileSystem, "boot")
		replica := openReplica(t, store, 0)
		for index := range uint64(80) {
			mustSucceed(t, replica.appendEntry(index+1))
		}
		for _, path := range listMatches(t, fileSystem, testLogDirectory, segmentSuffix) {
			data, err := storefs.ReadFile(fileSystem, path)
			if offset := bytes.Index(data, newEntry(damagedIndex).Data); err == nil && offset >= 0 {
				editFile(t, fileSystem, path, flipBitAt(uint64(offset)))
			}
		}
		expectDamage(t, store, PartSegment)
		mustSucceed(t, errors.Join(replica.appendEntry(81), store.Close()))
		removeMirrors(t, fileSystem)
		store = mustOpen(t, fileSystem, "boot")
		expectDamage(t, store)
		if state := openReplica(t, store, 0).checkConsistent(t); state.BaseIndex != 0 || state.LastIndex != 81 {
			t.Errorf("damage at index %d: the log is %+v, expected entries 1 to 81", damagedIndex, state)
		}
		mustSucceed(t, store.Close())
	}
}
