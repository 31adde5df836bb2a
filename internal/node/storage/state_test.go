package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

func TestFailedBlobReadIsAnErrorThatFailsTheStore(t *testing.T) {
	keys := [][]byte{[]byte("key-1")}
	for number := range uint64(keysPerPage) {
		keys = append(keys, binary.BigEndian.AppendUint64([]byte{disk.SequencePrefix, 0, 0, 0, 1}, number))
	}
	for _, expected := range []error{ErrCorrupt, syscall.EIO} {
		for _, readKey := range keys[:2] {
			fileSystem := vfs.NewMem()
			store := mustOpen(t, fileSystem, "boot")
			batch := openReplica(t, store, 0).state.NewBatch()
			for _, key := range keys {
				batch.Set(key, bytes.Repeat(key, 30))
			}
			mustSucceed(t, errors.Join(batch.Commit(), store.Close()))
			editFile(t, fileSystem, listMatches(t, fileSystem, testStateDirectory, blobSuffix)[0], func(data []byte) []byte {
				data[20] ^= 1
				return data
			})

			var failsReads atomic.Bool
			var reported error
			options := testOptions
			options.OnFailure = func(err error) { reported = err }
			store, err := openStore(options, environment{errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if failsReads.Load() && operation.Kind == errorfs.OpFileReadAt && filepath.Ext(operation.Path) == blobSuffix {
					return syscall.EIO
				}
				return nil
			})), "boot", testSizes})
			mustSucceed(t, err)
			failsReads.Store(errors.Is(expected, syscall.EIO))
			value, found, err := openReplica(t, store, 0).state.Get(readKey)
			if found || !errors.Is(err, expected) || errors.Is(err, ErrCorrupt) == failsReads.Load() {
				t.Errorf("key %q: value = %q, found = %t, error = %v, expected %v", readKey, value, found, err, expected)
			}
			if err := store.Close(); !errors.Is(err, expected) || !errors.Is(reported, expected) {
				t.Errorf("key %q: Close returned %v and OnFailure received %v, expected %v", readKey, err, reported, expected)
			}
		}
	}
}
