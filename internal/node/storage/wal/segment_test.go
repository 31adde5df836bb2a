package wal

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// TestSegmentHoldsRecordsAndThenZeros uses a real file, whose direct writes must be aligned, and reads
// it through the page cache after each append.
func TestSegmentHoldsRecordsAndThenZeros(t *testing.T) {
	const paddingSize = 4 * directBlockSize
	path := filepath.Join(t.TempDir(), "segment")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	storagetest.MustSucceed(t, err)
	defer file.Close()
	writer, source := newSegmentWriter(file, paddingSize), rand.NewChaCha8([32]byte{1})
	var expected []byte
	appendAndCheck := func(size int) (fileSize int) {
		records := make([]byte, size)
		_, _ = source.Read(records) // it never fails
		expected = append(expected, records...)
		storagetest.MustSucceed(t, writer.appendRecords(records))
		stored, err := storefs.ReadFile(vfs.Default, path)
		storagetest.MustSucceed(t, err)
		padding, hasRecords := bytes.CutPrefix(stored, expected)
		if !hasRecords || len(padding) >= paddingSize+directBlockSize || bytes.Count(padding, []byte{0}) != len(padding) {
			t.Fatalf("after an append of %d bytes, the file's %d bytes are not %d bytes of records and then the padding", size, len(stored), len(expected))
		}
		return len(stored)
	}
	if first, second := appendAndCheck(directBlockSize), appendAndCheck(paddingSize); first != second {
		t.Errorf("file grew from %d to %d bytes, expected the second append to overwrite the padding", first, second)
	}
	for random := rand.New(source); len(expected) < 400_000; {
		appendAndCheck(random.IntN(1 << random.IntN(17)))
	}
	appendAndCheck(4*maxGroupSize + 1)
	if appendAndCheck(1); cap(writer.buffer) > maxGroupSize {
		t.Errorf("buffer keeps %d bytes after a small append, expected at most %d", cap(writer.buffer), maxGroupSize)
	}
}
