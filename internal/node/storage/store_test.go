package storage

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
	"github.com/cuvane/cuvane/internal/node/storage/archive"
)

const testArchiveDirectory = "/archive"

func checkClosed(t *testing.T, replica testReplica) {
	t.Helper()
	_, getErr := readAppliedIndex(replica.state)
	_, snapshotErr := readAppliedIndex(replica.state.NewSnapshot())
	for i, err := range []error{getErr, snapshotErr, replica.appendEntry(1), replica.applyEntry(1)} {
		if !errors.Is(err, disk.ErrClosed) {
			t.Errorf("operation %d returned %v, expected disk.ErrClosed", i, err)
		}
	}
}

func TestDeleteAndQuarantineShard(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := mustOpen(t, fileSystem, "boot")
	var replicas [3]testReplica
	for shard := range replicas {
		replicas[shard] = openReplica(t, store, cluster.Shard(shard))
		replicas[shard].mustExtend(t, 1, 40)
	}
	mustSucceed(t, errors.Join(store.QuarantineShard(0), store.DeleteShard(1), store.DeleteShard(7), store.QuarantineShard(7)))
	checkClosed(t, replicas[0])
	checkClosed(t, replicas[1])
	if shards := store.ListShards(); !slices.Equal(shards, []cluster.Shard{2}) {
		t.Errorf("shards are %v, expected [2]", shards)
	}
	for shard, expected := range []uint64{0, 0, 40} {
		if state := openReplica(t, store, cluster.Shard(shard)).checkConsistent(t); state.LastIndex != expected {
			t.Errorf("shard %d has last index %d, expected %d", shard, state.LastIndex, expected)
		}
	}
	mustSucceed(t, store.Close())

	_, err := vfs.Clone(fileSystem, fileSystem, listMatches(t, fileSystem, testOptions.DataDir, "set-aside-shard-0")[0], "/copy/store")
	mustSucceed(t, err)
	kept, err := openStore(Options{DataDir: "/copy", AnchorFile: "/anchor"}, environment{fileSystem, "boot", testSizes})
	mustSucceed(t, err)
	if state := openReplica(t, kept, 0).checkConsistent(t); state.LastIndex != 40 {
		t.Errorf("the copy has last index %d, expected 40", state.LastIndex)
	}
	mustSucceed(t, kept.Close())
}

func TestInstallShard(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := mustOpen(t, fileSystem, "boot")
	old := openReplica(t, store, 0)
	old.mustExtend(t, 1, 5)

	unsorted, err := store.InstallShard(0)
	mustSucceed(t, errors.Join(err, unsorted.Set([]byte("b"), nil)))
	if unsorted.Set([]byte("b"), nil) == nil || unsorted.Commit(disk.LogState{}) == nil {
		t.Error("an installation with a repeated key succeeded")
	}
	aborted, err := store.InstallShard(0)
	mustSucceed(t, errors.Join(err, aborted.Set([]byte("a"), nil)))
	if aborted.Abort(); !errors.Is(aborted.Commit(disk.LogState{}), disk.ErrClosed) {
		t.Error("an aborted installation did not return disk.ErrClosed")
	}
	if files := listMatches(t, fileSystem, "/node/data/store/incoming", ""); old.checkConsistent(t).LastIndex != 5 || len(files) > 0 {
		t.Errorf("unfinished installations changed the shard or left the files %v", files)
	}

	const baseIndex = 3000 // several tables
	mustSucceed(t, installState(store, 0, baseIndex))
	checkClosed(t, old)
	openReplica(t, store, 0).mustExtend(t, baseIndex+1, baseIndex+2)
	restarted := mustOpen(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "boot")
	state := openReplica(t, restarted, 0).checkConsistent(t)
	if state.BaseIndex != baseIndex || state.LastIndex != baseIndex+2 || state.HardState.Term != 99 || string(state.Metadata) != "installed" {
		t.Errorf("log after a crash is %+v", state)
	}
	mustSucceed(t, errors.Join(store.Close(), restarted.Close()))
}

// readArchivedRange checks the archived entries of shard 0 from firstIndex and returns the last one's index.
func readArchivedRange(fileSystem vfs.FS, firstIndex uint64) (uint64, error) {
	lastIndex := firstIndex - 1
	for entry, err := range archive.ReadEntries(fileSystem, cluster.ID{}, 0, firstIndex, testArchiveDirectory) {
		if err != nil {
			return lastIndex, err
		}
		if lastIndex++; !disktest.AreEntriesEqual([]disk.Entry{entry}, []disk.Entry{newEntry(lastIndex)}) {
			return lastIndex, fmt.Errorf("archived entry %d is %v", lastIndex, entry)
		}
	}
	return lastIndex, nil
}

func TestArchiveLog(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := mustOpen(t, fileSystem, "boot")
	replica, neighbor := openReplica(t, store, 0), openReplica(t, store, 1)
	neighbor.mustExtend(t, 1, 1)
	replica.mustExtend(t, 1, 200)
	mustSucceed(t, replica.appendEntry(201))
	for _, step := range [][2]uint64{{50, 50}, {20, 50}, {120, 120}, {999, 200}} {
		baseIndex, err := store.ArchiveLog(store.shards[0].log, step[0], testArchiveDirectory, readAppliedIndex)
		if state := replica.checkConsistent(t); err != nil || baseIndex != step[1] || state.BaseIndex != step[1] {
			t.Fatalf("ArchiveLog(%d) = %d, %v with log %+v, expected base index %d", step[0], baseIndex, err, state, step[1])
		}
	}
	neighbor.checkConsistent(t)
	_, err := store.ArchiveLog(store.shards[1].log, 1, testArchiveDirectory, readAppliedIndex)
	mustSucceed(t, errors.Join(err, store.Close()))
	if segments := listMatches(t, fileSystem, testLogDirectory, segmentSuffix); len(segments) > 2 {
		t.Errorf("%d segments remain, expected at most 2", len(segments))
	}

	for _, firstIndex := range []uint64{1, 77, 201} {
		if lastIndex, err := readArchivedRange(fileSystem, firstIndex); err != nil || lastIndex != 200 {
			t.Errorf("archives from %d end at %d with error %v, expected 200", firstIndex, lastIndex, err)
		}
	}
	archives := listMatches(t, fileSystem, testArchiveDirectory, "shard-00000")
	editFile(t, fileSystem, archives[1], flipMiddleBit)
	if lastIndex, err := readArchivedRange(fileSystem, 1); !errors.Is(err, disk.ErrCorrupt) || lastIndex != 50 {
		t.Errorf("damaged archives end at %d with error %v, expected 50 and disk.ErrCorrupt", lastIndex, err)
	}
	mustSucceed(t, fileSystem.Remove(archives[1]))
	if lastIndex, err := readArchivedRange(fileSystem, 1); err == nil || lastIndex != 50 {
		t.Errorf("archives with a gap end at %d with error %v, expected 50 and an error", lastIndex, err)
	}
}
