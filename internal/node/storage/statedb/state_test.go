package statedb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

func TestFailedBlobReadIsAnError(t *testing.T) {
	keys := [][]byte{[]byte("key-1")}
	for number := range uint64(keysPerPage) {
		keys = append(keys, binary.BigEndian.AppendUint64([]byte{disk.SequencePrefix, 0, 0, 0, 1}, number))
	}
	for injected, isDamage := range map[error]bool{nil: true, syscall.EIO: true, syscall.ENOMEM: false} {
		for _, readKey := range keys[:2] {
			fileSystem := vfs.NewMem()
			state := mustCreate(t, fileSystem)
			batch := state.NewBatch()
			for _, key := range keys {
				batch.Set(key, bytes.Repeat(key, 30))
			}
			if mustSucceed(t, errors.Join(batch.Commit(), state.Close())); injected == nil {
				editFile(t, fileSystem, listMatches(t, fileSystem, testDirectory, blobSuffix)[0], flipBitAt(20))
			}

			state = mustOpen(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && filepath.Ext(operation.Path) == blobSuffix {
					return injected
				}
				return nil
			})))
			value, found, err := state.Get(readKey)
			if found || err == nil || errors.Is(err, disk.ErrCorrupt) != isDamage {
				t.Errorf("key %q, injected error %v: value = %q, found = %t, error = %v", readKey, injected, value, found, err)
			}
			if damage, err := state.GetDamage(), state.Close(); damage != nil != isDamage || err != nil == isDamage {
				t.Errorf("key %q, injected error %v: damage = %v, and Close returned %v", readKey, injected, damage, err)
			}
		}
	}
}
