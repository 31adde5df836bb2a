package storage

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// expectDamage requires that VerifyShards finds damage in exactly these parts, all of shard 0.
func expectDamage(t *testing.T, store *Store, parts ...string) {
	t.Helper()
	found, err := store.VerifyShards(unpacedPass)
	if err != nil || !slices.EqualFunc(found, parts, func(damage Damage, part string) bool {
		return damage.Shard == 0 && damage.Part == part && errors.Is(damage.Cause, disk.ErrCorrupt)
	}) {
		t.Fatalf("VerifyShards returned %v and error %v, expected damage in %v of shard 0", found, err, parts)
	}
}

// damageEntry leaves no intact copy of the first stored entry that has index.
func damageEntry(t *testing.T, fileSystem vfs.FS, index uint64) {
	removeMirrors(t, fileSystem)
	for _, path := range listMatches(t, fileSystem, testLogDirectory, segmentSuffix) {
		data, err := storefs.ReadFile(fileSystem, path)
		mustSucceed(t, err)
		if offset := bytes.Index(data, newEntry(index).Data); offset >= 0 {
			editFile(t, fileSystem, path, flipBitAt(uint64(offset)))
			return
		}
	}
	t.Fatalf("no segment holds entry %d", index)
}

// stageState returns a state for shard 0 that has applied the entries up to lastIndex.
func stageState(store *Store, lastIndex uint64) (disk.StagedState, error) {
	staged, err := store.StageState(0)
	for index := uint64(1); index <= lastIndex && err == nil; index++ {
		err = testReplica{state: staged}.applyEntry(index)
	}
	return staged, err
}

func replaceState(store *Store, lastIndex uint64) error {
	staged, err := stageState(store, lastIndex)
	if err != nil {
		return err
	}
	return staged.Commit(lastIndex)
}

func TestStateThatDoesNotOpenCostsOnlyItself(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, vfs.FS){
		"state older than the log's base": func(t *testing.T, fileSystem vfs.FS) {
			restore := backUp(t, fileSystem, testStateDirectory)
			store := mustOpen(t, fileSystem, "boot")
			_, err := store.ArchiveLog(store.shards[0].log, 3, testArchiveDirectory, readAppliedIndex)
			mustSucceed(t, errors.Join(err, store.Close()))
			restore()
		},
		"missing format marker": func(t *testing.T, fileSystem vfs.FS) {
			mustSucceed(t, fileSystem.Remove(findLast(t, fileSystem, testStateDirectory, "marker.format-version")))
		},
		"missing blob file": func(t *testing.T, fileSystem vfs.FS) {
			mustSucceed(t, fileSystem.Remove(findLast(t, fileSystem, testStateDirectory, blobSuffix)))
		},
		"missing table": func(t *testing.T, fileSystem vfs.FS) {
			mustSucceed(t, fileSystem.Remove(findLast(t, fileSystem, testStateDirectory, ".sst")))
		},
		"truncated table": func(t *testing.T, fileSystem vfs.FS) {
			editFile(t, fileSystem, findLast(t, fileSystem, testStateDirectory, ".sst"), func(data []byte) []byte { return data[:len(data)/2] })
		},
		"damaged manifest": func(t *testing.T, fileSystem vfs.FS) {
			editFile(t, fileSystem, fileSystem.PathJoin(testStateDirectory, "MANIFEST-000001"), func(data []byte) []byte {
				data[10] ^= 1
				return data
			})
		},
		"missing state": func(t *testing.T, fileSystem vfs.FS) { mustSucceed(t, fileSystem.RemoveAll(testStateDirectory)) },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			store := mustOpen(t, fileSystem, "boot")
			openReplica(t, store, 0).mustExtend(t, 1, 5)
			openReplica(t, store, 1).mustExtend(t, 1, 5)
			mustSucceed(t, store.Close())
			damage(t, fileSystem)

			store = mustOpen(t, fileSystem, "boot")
			expectDamage(t, store, PartState)
			replica := openReplica(t, store, 0)
			for _, key := range [][]byte{formatKey(1), formatHashedKey(1)} {
				if _, _, err := replica.state.Get(key); !errors.Is(err, disk.ErrCorrupt) || store.Trust() != disk.TrustProven {
					t.Errorf("Get(%q) returned %v with trust %d, expected disk.ErrCorrupt and proven data", key, err, store.Trust())
				}
			}
			mustSucceed(t, errors.Join(replica.appendEntry(6), replaceState(store, 4)))
			expectDamage(t, store)
			if first, second := openReplica(t, store, 0).checkConsistent(t), openReplica(t, store, 1).checkConsistent(t); first.LastIndex != 6 || second.LastIndex != 5 {
				t.Errorf("the logs are %+v and %+v, expected last indexes 6 and 5", first, second)
			}
			mustSucceed(t, store.Close())
		})
	}
}

func TestStagedStateMustContinueWithTheLog(t *testing.T) {
	store := mustOpen(t, vfs.NewMem(), "boot")
	mustSucceed(t, installState(store, 0, 10))
	for _, index := range []uint64{9, 11} {
		if err := replaceState(store, index); !errors.Is(err, disk.ErrOutOfRange) {
			t.Errorf("a state at index %d: error = %v, expected disk.ErrOutOfRange", index, err)
		}
	}
	openReplica(t, store, 0).checkConsistent(t)
	mustSucceed(t, store.Close())
}

func TestDamageThatAReadFindsFailsNoWrite(t *testing.T) {
	damages := map[string]func([]byte) []byte{"flipped bit": flipBitAt(100), "truncated": func(data []byte) []byte { return data[:len(data)/2] }, "missing": nil}
	for suffix, directory := range map[string]string{
		segmentSuffix: testLogDirectory, indexSuffix: testLogDirectory, ".sst": testStateDirectory, blobSuffix: testStateDirectory,
	} {
		for name, damage := range damages {
			t.Run(name+suffix, func(t *testing.T) {
				fileSystem := vfs.NewMem()
				writeEntries(t, fileSystem, 1, 60)
				writeEntries(t, fileSystem, 61, 61)
				removeMirrors(t, fileSystem)
				if path := listMatches(t, fileSystem, directory, suffix)[0]; damage == nil {
					mustSucceed(t, fileSystem.Remove(path))
				} else {
					editFile(t, fileSystem, path, damage)
				}
				store := mustOpen(t, fileSystem, "boot")
				replica := openReplica(t, store, 0)
				_, logErr := replica.log.Entries(1, 61, 1<<20)
				readErr := errors.Join(logErr, replica.state.Scan(nil, nil, false, func(_, _ []byte) bool { return true }))
				if damage := errors.Join(replica.log.GetDamage(), replica.state.GetDamage()); !errors.Is(readErr, disk.ErrCorrupt) || damage == nil {
					t.Errorf("the reads returned %v and the damage is %v, expected disk.ErrCorrupt for both", readErr, damage)
				}
				openReplica(t, store, 1).mustExtend(t, 1, 30)
				mustSucceed(t, errors.Join(replica.appendEntry(62), store.Close()))
			})
		}
	}
}

// damageAndRestart flips a bit at position, and restarts and repairs shard 0 as a running node does.
func (f *repairFixture) damageAndRestart(position uint64) {
	f.stopAndDamage(false, flipBitAt(position+recordHeaderSize))
	mustSucceed(f, f.openStore(OpenOrReplace))
	expectDamage(f.T, f.store, PartLog)
	mustSucceed(f, errors.Join(f.store.RepairShard(0), f.store.Close(), f.openStore(OpenOrReplace)))
	if state := f.readLog(1); state.BaseIndex != 0 || state.LastIndex != 25 || len(listMatches(f.T, f.fileSystem, testOptions.DataDir, "set-aside-shard-0")) != 1 {
		f.Errorf("the other log is %+v, expected entries 1 to 25, and a copy of the damaged shard", state)
	}
}

func TestDamagedCommittedEntryKeepsTheVoter(t *testing.T) {
	for _, test := range []struct {
		damagedIndex, appliedIndex, baseIndex uint64
		damagedParts                          []string
	}{{1, 20, 2, nil}, {19, 20, 20, nil}, {25, 25, 25, nil}, {20, 20, 21, []string{PartState}}, {25, 5, 25, []string{PartState}}} {
		f := newRepairFixture(t)
		f.damageAndRestart(f.writeLogs(test.appliedIndex)[test.damagedIndex])
		expectDamage(t, f.store, test.damagedParts...)
		state, err := openReplica(t, f.store, 0).log.Load()
		if err != nil || state.BaseIndex != test.baseIndex || state.BaseTerm != newEntry(test.baseIndex).Term || state.LastIndex != 25 || state.HardState.Term != 3 {
			t.Errorf("%v: the log is %+v, with error %v", test, state, err)
		}
		mustSucceed(t, f.store.Close())
	}
}

func TestDamagedUncommittedEntryCostsOnlyItsReplica(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(25)
	f.damageAndRestart(f.appendEntry(0, newEntry(26), 25))
	if shards := f.store.ListShards(); !slices.Equal(shards, []cluster.Shard{1}) {
		t.Errorf("the shards are %v, expected [1]", shards)
	}
	mustSucceed(t, f.store.Close())
}

func TestDroppedRangesAreTheIntactCommittedEntries(t *testing.T) {
	for _, test := range []struct {
		// The last of damagedIndexes is the one that a read meets. Entries 26 and 27 are uncommitted.
		damagedIndexes []uint64
		expected       [][2]uint64
	}{
		{[]uint64{1}, [][2]uint64{{2, 2}}},
		{[]uint64{11, 10}, [][2]uint64{{1, 9}, {12, 12}}},
		{[]uint64{3, 25}, [][2]uint64{{1, 2}, {4, 24}}},
		{[]uint64{27}, [][2]uint64{{1, 25}}},
	} {
		f := newRepairFixture(t)
		positions := f.writeLogs(5)
		f.appendEntry(0, newEntry(26), 25)
		positions[27] = f.appendEntry(0, newEntry(27), 25)
		mustSucceed(t, f.store.Close())
		removeMirrors(t, f.fileSystem)
		for _, index := range test.damagedIndexes {
			editFile(t, f.fileSystem, listMatches(t, f.fileSystem, testLogDirectory, segmentSuffix)[0], flipBitAt(positions[index]+recordHeaderSize))
		}
		mustSucceed(t, f.openStore(OpenOrReplace))
		for _, index := range test.damagedIndexes {
			_, _ = f.store.shards[0].log.Entries(index, index+1, 0)
		}
		ranges, err := f.store.ListDroppedRanges(0)
		if err != nil || !slices.EqualFunc(ranges, test.expected, func(actual wal.EntryRange, expected [2]uint64) bool {
			return [2]uint64{actual.FirstIndex, actual.LastIndex} == expected
		}) {
			t.Errorf("%v: the ranges are %+v, with error %v", test, ranges, err)
		}
		mustSucceed(t, f.store.Close())
	}
}

func TestDamagedCatalogIsReplacedByItsCopy(t *testing.T) {
	fileSystem := vfs.NewMem()
	writeEntries(t, fileSystem, 1, 5)
	for _, path := range []string{testCatalogPath, testCatalogPath + ".copy"} {
		editFile(t, fileSystem, path, flipMiddleBit)
		store := mustOpen(t, fileSystem, "boot")
		expectDamage(t, store, PartCatalog)
		expectDamage(t, store)
		if state := openReplica(t, store, 0).checkConsistent(t); state.LastIndex != 5 {
			t.Errorf("after damage of %s the log is %+v, expected last index 5", path, state)
		}
		mustSucceed(t, store.Close())
	}
}

func TestVerificationIsPacedAndCanBeStopped(t *testing.T) {
	fileSystem := vfs.NewMem()
	writeEntries(t, fileSystem, 1, 60)
	store, errStopped := mustOpen(t, fileSystem, "boot"), errors.New("stopped")
	for limit, err := 0, errStopped; err != nil; limit += 500 {
		var found []Damage
		byteCount := 0
		found, err = store.VerifyShards(storefs.Pass{Pace: func(count int) error {
			if byteCount += count; byteCount > limit {
				return errStopped
			}
			return nil
		}})
		if len(found) > 0 || err == nil && byteCount < 60*len(newEntry(1).Data) || byteCount > limit != errors.Is(err, errStopped) {
			t.Fatalf("with a limit of %d bytes, VerifyShards read %d and returned %v and error %v", limit, byteCount, found, err)
		}
	}
	mustSucceed(t, store.Close())
}

// After a power loss, a record that the catalog does not cover could be any shard's, so its damage would cost all logs.
func TestCatalogCoversARecordSoonAfterItsAppend(t *testing.T) {
	for pause, entryCount := range map[time.Duration]uint64{3 * time.Second: 1, 500 * time.Millisecond: 23} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			f := &repairFixture{T: t, fileSystem: fileSystem}
			mustSucceed(t, f.openStore(OpenOrReplace))
			mustOpenShard(t, f.store, 0)
			synctest.Wait()
			for index := range entryCount {
				f.appendEntry(0, newEntry(index+1), index+1)
				time.Sleep(pause)
			}
			f.fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
			damageEntry(t, f.fileSystem, 1)
			mustSucceed(t, errors.Join(f.store.Close(), f.openStore(OpenOrReplace)))
			expectDamage(t, f.store, PartLog)
			mustSucceed(t, f.store.Close())
		})
	}
}

func TestAppendsLeaveASegmentThatWasLost(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(25)
	removeMirrors(t, f.fileSystem)
	mustSucceed(t, f.fileSystem.Remove(findLast(t, f.fileSystem, testLogDirectory, segmentSuffix)))
	_, err := f.store.VerifyShards(unpacedPass)
	mustSucceed(t, errors.Join(err, f.store.RepairShard(0), f.store.RepairShard(1)))
	f.appendEntry(0, newEntry(26), 26)
	mustSucceed(t, errors.Join(f.store.Close(), f.openStore(OpenOrReplace)))
	if first, second := f.readLog(0), f.readLog(1); first.LastIndex != 26 || second.LastIndex != 25 {
		t.Errorf("the logs are %+v and %+v, expected last indexes 26 and 25", first, second)
	}
	mustSucceed(t, f.store.Close())
}
