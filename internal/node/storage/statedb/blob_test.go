package statedb

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// writeLargeValues sets the keys in [start, end) to values that go to a new blob file.
func writeLargeValues(state *State, start, end uint64) error {
	batch, value := state.NewBatch(), make([]byte, 256)
	for index := start; index < end; index++ {
		_, _ = rand.NewChaCha8(sha256.Sum256(formatKey(index))).Read(value)
		batch.Set(formatKey(index), value)
	}
	return errors.Join(batch.Commit(), state.Flush())
}

// No read meets the damage here: Pebble finds it when it rewrites an old blob file that holds mostly garbage.
func TestRewriteOfADamagedBlobFileMarksTheState(t *testing.T) {
	flipBit := func(distanceFromEnd int) func([]byte) []byte {
		return func(data []byte) []byte {
			data[len(data)-distanceFromEnd] ^= 1
			return data
		}
	}
	for name, edit := range map[string]func([]byte) []byte{
		"intact": func(data []byte) []byte { return data }, "truncated": func(data []byte) []byte { return data[:10] },
		"footer": flipBit(20), "index": flipBit(48), "value": flipBit(1000), "missing": nil,
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			synctest.Test(t, func(t *testing.T) { // Its clock starts in 2000, so the file is old enough for a rewrite.
				state := mustCreate(t, fileSystem)
				mustSucceed(t, errors.Join(writeLargeValues(state, 0, 50), state.Close()))
			})
			path := listMatches(t, fileSystem, testDirectory, ".blob")[0]
			if edit != nil {
				editFile(t, fileSystem, path, edit)
			}

			state := mustOpen(t, fileSystem)
			if edit == nil { // Open would have found the file missing.
				mustSucceed(t, fileSystem.Remove(path))
			}
			mustSucceed(t, errors.Join(writeLargeValues(state, 0, 40), state.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
			waitUntil(t, "a rewrite", func() bool {
				return state.GetDamage() != nil || state.database.Metrics().Compact.BlobFileRewriteCount > 0
			})
			if damage := state.GetDamage(); errors.Is(damage, disk.ErrCorrupt) == (name == "intact") {
				t.Errorf("damage = %v", damage)
			}
			mustSucceed(t, errors.Join(writeLargeValues(state, 0, 40), state.Close()))
		})
	}
}
