package statedb

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk/disktest"
)

// The first record of a manifest lists the tables without the last sequence number, which only later records have.
func TestDamagedManifestHidesNoKeyThatLaterWritesReveal(t *testing.T) {
	original := vfs.NewCrashableMem()
	writeKeys := func(state *State, start uint64) {
		batch := state.NewBatch()
		for i := range uint64(20) {
			batch.Set(formatKey(start+i), nil)
		}
		mustSucceed(t, batch.Commit())
	}
	for i, open := range []func() *State{func() *State { return mustCreate(t, original) }, func() *State { return mustOpen(t, original) }} {
		state := open()
		writeKeys(state, uint64(i)*100)
		mustSucceed(t, state.Close())
	}
	path := slices.Max(slices.DeleteFunc(listMatches(t, original, testDirectory, ""), func(path string) bool { return original.PathBase(path)[0] != 'M' }))
	info, err := original.Stat(path)
	mustSucceed(t, err)
	for offset := range uint64(info.Size()) {
		for _, damage := range []func([]byte) []byte{flipBitAt(offset), func(data []byte) []byte { return data[:offset] }} {
			fileSystem := original.CrashClone(vfs.CrashCloneCfg{})
			editFile(t, fileSystem, path, damage)
			state := mustOpen(t, fileSystem)
			if state.GetDamage() == nil {
				before := disktest.ReadState(t, state)
				writeKeys(state, 1000)
				if after := disktest.ReadState(t, state); len(after) != len(before)+20 {
					t.Fatalf("damage at offset %d: 20 new keys turn %d keys into %q", offset, len(before), slices.Sorted(maps.Keys(after)))
				}
			}
			mustSucceed(t, state.Close())
		}
	}
}
