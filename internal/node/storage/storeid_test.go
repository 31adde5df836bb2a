package storage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// The original's log is longer than that of the restored store, so the anchor's position does not reveal it.
func TestAnchorRejectsTheOriginalOfARestoredStore(t *testing.T) {
	for _, trust := range []disk.Trust{disk.TrustRestored, disk.TrustUnproven} {
		t.Run(fmt.Sprint(trust), func(t *testing.T) {
			fileSystem := vfs.NewMem()
			store := mustOpen(t, fileSystem, "earlier boot")
			openReplica(t, store, 0).mustExtend(t, 1, 2)
			mustSucceed(t, store.Close())
			restore := backUp(t, fileSystem, testOptions.DataDir)
			mustSucceed(t, vfs.Copy(fileSystem, testOptions.AnchorFile, "/earlier-anchor"))
			writeEntries(t, fileSystem, 3, 20)
			_, err := vfs.Clone(fileSystem, fileSystem, testOptions.DataDir, "/original")
			mustSucceed(t, err)

			restore()
			mustSucceed(t, fileSystem.Remove(testOptions.AnchorFile))
			if trust == disk.TrustUnproven {
				mustSucceed(t, fileSystem.Rename("/earlier-anchor", testOptions.AnchorFile))
			}
			if store = mustOpen(t, fileSystem, "boot"); store.Trust() != trust {
				t.Fatalf("the restored store has trust %d, expected %d", store.Trust(), trust)
			}
			mustSucceed(t, store.ConfirmTrust())
			openReplica(t, store, 0).mustExtend(t, 3, 4)
			mustSucceed(t, errors.Join(store.Close(), fileSystem.RemoveAll(testOptions.DataDir)))

			_, err = vfs.Clone(fileSystem, fileSystem, "/original", testOptions.DataDir)
			mustSucceed(t, err)
			checkQuarantine(t, fileSystem)
		})
	}
}

func TestPowerLossDuringConfirmTrustKeepsTheStore(t *testing.T) {
	for _, hasAnchor := range []bool{false, true} {
		original := vfs.NewCrashableMem()
		writeEntries(t, original, 1, 10)
		if !hasAnchor {
			mustSucceed(t, original.Remove(testOptions.AnchorFile))
		}
		fileSystem, listCrashes := collectCrashes(original)
		store := mustOpen(t, fileSystem, "second boot")
		mustSucceed(t, errors.Join(store.ConfirmTrust(), store.Close()))
		for _, crashed := range listCrashes() {
			checkRecovery(t, crashed, [2]uint64{10})
		}
	}
}
