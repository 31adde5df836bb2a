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

var testCopyNames = [...]string{"segment", "mirror"}

// openTestSegment creates real files, whose direct writes must be aligned.
func openTestSegment(t *testing.T, directory string, paddingSize int) *segmentWriter {
	var files filePair
	for i, name := range testCopyNames {
		var err error
		files[i], err = vfs.Default.Create(filepath.Join(directory, name), vfs.WriteCategoryUnspecified)
		storagetest.MustSucceed(t, err)
	}
	storagetest.MustSucceed(t, storefs.SyncDirectory(vfs.Default, directory))
	queue := openAsyncQueue()
	t.Cleanup(queue.release)
	return newSegmentWriter(files, queue, paddingSize)
}

// expectRecordsAndZeros reads both copies through the page cache, and returns the larger number of zeros.
func expectRecordsAndZeros(t *testing.T, directory string, expected []byte) (zeroCount int) {
	t.Helper()
	for _, name := range testCopyNames {
		stored, err := storefs.ReadFile(vfs.Default, filepath.Join(directory, name))
		storagetest.MustSucceed(t, err)
		padding, hasRecords := bytes.CutPrefix(stored, expected)
		if !hasRecords || bytes.Count(padding, []byte{0}) != len(padding) {
			t.Fatalf("the %s's %d bytes are not %d bytes of records and then zeros", name, len(stored), len(expected))
		}
		zeroCount = max(zeroCount, len(padding))
	}
	return zeroCount
}

func TestSegmentHoldsRecordsAndThenZeros(t *testing.T) {
	const paddingSize = 4 * directBlockSize
	for _, isPortable := range []bool{true, false} {
		directory, maxZeroCount := t.TempDir(), paddingSize+directBlockSize
		writer, source := openTestSegment(t, directory, paddingSize), rand.NewChaCha8([32]byte{1})
		if isPortable {
			writer.copies = writer.filePair
		} else {
			maxZeroCount += 1 << 20 // These are only allocated.
		}
		var expected []byte
		appendAndCheck := func(size int) (writtenSize int64) {
			records := make([]byte, size)
			_, _ = source.Read(records) // it never fails
			expected = append(expected, records...)
			storagetest.MustSucceed(t, writer.appendRecords(records))
			if zeroCount := expectRecordsAndZeros(t, directory, expected); zeroCount >= maxZeroCount {
				t.Fatalf("%d zeros follow an append of %d bytes, expected fewer than %d", zeroCount, size, maxZeroCount)
			}
			return writer.writtenSize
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
		storagetest.MustSucceed(t, writer.closeFiles())
	}
}

// countingWriter is a copyWriter that stores nothing.
type countingWriter struct{ byteCount, overwriteCount int }

func (w *countingWriter) writeDurably(blocks []byte, _ int64, isOverwrite bool) error {
	if w.byteCount += len(blocks); isOverwrite {
		w.overwriteCount++
	}
	return nil
}

func TestOnlySmallAppendsGetPadding(t *testing.T) {
	const appendCount = 1000
	writer := &segmentWriter{paddingSize: 256 << 10}
	appendAll := func(sizes ...int) (counts *countingWriter) {
		counts = new(countingWriter)
		writer.copies = counts
		for i := range appendCount {
			storagetest.MustSucceed(t, writer.appendRecords(make([]byte, sizes[i%len(sizes)])))
		}
		return counts
	}
	if counts := appendAll(60_000, 1000); counts.byteCount > appendCount*(30_500+2*directBlockSize) {
		t.Errorf("appends of 30,500 bytes on average wrote %d each, expected no padding", counts.byteCount/appendCount)
	}
	if counts := appendAll(1000); counts.overwriteCount < appendCount*9/10 {
		t.Errorf("%d of %d small appends were overwrites, expected at least nine in ten", counts.overwriteCount, appendCount)
	}
}
