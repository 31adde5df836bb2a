package statedb

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestGetReadsACommitThatIsNotInsertedYet(t *testing.T) {
	state := mustCreate(t, vfs.NewMem(), func(*Sizes) {})
	stored := state.NewBatch()
	for _, key := range []string{"A-kept", "A-deleted", "A-replaced"} {
		stored.Set([]byte(key), []byte("old"))
	}
	mustSucceed(t, stored.Commit())
	mustSucceed(t, state.awaitCommit())

	pending := state.NewBatch().(*batch)
	pending.Delete([]byte("A-deleted"))
	pending.Set([]byte("A-replaced"), []byte("first"))
	pending.SetShared([]byte("A-replaced"), []byte("second"))
	pending.Set(formatHashedKey(1), formatHashedValue(1))
	commit := newPendingCommit(pending)
	commit.keys.Add(hashKey([]byte("A-kept"))) // These two are false positives.
	commit.keys.Add(hashKey(formatHashedKey(2)))
	state.pending.Store(commit)

	for key, expected := range map[string]string{"A-kept": "old", "A-deleted": "", "A-replaced": "second"} {
		if value, found, err := state.Get([]byte(key)); string(value) != expected || found != (expected != "") || err != nil {
			t.Errorf("Get of %s = %q, %t, %v, expected %q", key, value, found, err, expected)
		}
	}
	checkHashedKey(t, state, formatHashedKey(1), 1, true)
	checkHashedKey(t, state, formatHashedKey(2), 2, false)
	state.pending.Store(nil)
	mustSucceed(t, state.Close())
}
