// Package storagetest holds the helpers that the tests of a store and of its parts share.
package storagetest

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// MustSucceed ends the test if err is not nil.
func MustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// FormatKey returns the ordinary key of index.
func FormatKey(index uint64) []byte { return fmt.Appendf(nil, "key-%06d", index) }

// FormatHashedKey returns the hashed key of index, whose value is FormatHashedValue(index).
func FormatHashedKey(index uint64) []byte {
	digest := sha256.Sum256(FormatKey(index))
	return append([]byte{disk.FirstHashedPrefix + byte(index%2)}, digest[:disk.HashedKeySize-1]...)
}

// FormatHashedValue returns the value of a hashed key.
func FormatHashedValue(index uint64) []byte { return binary.AppendUvarint(nil, index) }

// ListMatches returns the paths in directory whose names contain substring, in ascending order.
func ListMatches(t *testing.T, fileSystem vfs.FS, directory, substring string) (paths []string) {
	t.Helper()
	names, err := fileSystem.List(directory)
	MustSucceed(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, substring) {
			paths = append(paths, fileSystem.PathJoin(directory, name))
		}
	}
	return paths
}

// EditFile replaces the file at path with the result of edit.
func EditFile(t *testing.T, fileSystem vfs.FS, path string, edit func([]byte) []byte) {
	t.Helper()
	data, err := storefs.ReadFile(fileSystem, path)
	MustSucceed(t, err)
	MustSucceed(t, storefs.WriteFile(fileSystem, path, edit(data)))
}

// FlipMiddleBit is an edit for EditFile.
func FlipMiddleBit(data []byte) []byte {
	data[len(data)/2] ^= 1
	return data
}

// FlipBitAt returns an edit for EditFile.
func FlipBitAt(position uint64) func([]byte) []byte {
	return func(data []byte) []byte {
		data[position] ^= 1
		return data
	}
}
