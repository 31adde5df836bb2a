package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The current segment is empty then, and the copy has a link to it.
func TestShardQuarantinedRightAfterOpenIsInTheCopy(t *testing.T) {
	directory := t.TempDir()
	openAt := func(name string) *Store {
		store, err := Open(Options{DataDir: directory + "/" + name, AnchorFile: directory + "/" + name + ".anchor"})
		mustSucceed(t, err)
		return store
	}
	store := openAt("data")
	openReplica(t, store, 0).mustExtend(t, 1, 5)
	mustSucceed(t, store.Close())
	store = openAt("data")
	mustSucceed(t, errors.Join(store.QuarantineShard(0), store.Close()))

	_, err := vfs.Clone(vfs.Default, vfs.Default, listMatches(t, vfs.Default, directory+"/data", "set-aside")[0], directory+"/copy/store")
	mustSucceed(t, err)
	store = openAt("copy")
	if state := openReplica(t, store, 0).checkConsistent(t); state.LastIndex != 5 {
		t.Errorf("the copy's log ends at index %d, expected 5", state.LastIndex)
	}
	mustSucceed(t, store.Close())
}
