//go:build amd64 || arm64

package wal

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/testing/bench/diskimage"
	"github.com/cuvane/cuvane/internal/testing/bench/subprocess"
	"github.com/cuvane/cuvane/internal/testing/prerequisite"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// mountTestDisk returns an ext4 file system on a device with a volatile write cache.
func mountTestDisk(t *testing.T) (_ *diskimage.Image, mountPoint string) {
	slowtest.SkipIfShort(t)
	directory := t.TempDir()
	settings := &config.Node{DataDir: filepath.Join(directory, "data"), AnchorFile: filepath.Join(directory, "anchor"), KeyFile: os.DevNull}
	image := diskimage.New(directory, 1)
	t.Cleanup(func() { storagetest.MustSucceed(t, image.Close()) })
	prerequisite.Require(t, "a loop device", image.CreateForNode(settings, diskimage.ModeWriteCache))
	return image, filepath.Dir(settings.DataDir)
}

func openAsyncSegment(t *testing.T, directory string, paddingSize int) (*segmentWriter, *asyncWriter) {
	writer := openTestSegment(t, directory, paddingSize)
	async, isAsync := writer.copies.(*asyncWriter)
	if !isAsync {
		prerequisite.Require(t, "asynchronous direct writes", errors.Join(errors.ErrUnsupported, writer.closeFiles()))
	}
	return writer, async
}

func TestAsyncAppendsSurviveAPowerLossInBothCopies(t *testing.T) {
	const paddingSize = 256 << 10
	image, directory := mountTestDisk(t)
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for round := range 16 {
		writer, async := openAsyncSegment(t, directory, paddingSize)
		if !async.sharesFlush {
			t.Fatal("the copies on ext4 share no flush")
		}
		async.sharesFlush = round%4 != 3 // as on other file systems
		var expected []byte
		for index := range round%2*64 + 1 + random.IntN(64) {
			records := make([]byte, drawAppendSize(random, index, paddingSize))
			_, _ = source.Read(records) // it never fails
			storagetest.MustSucceed(t, writer.appendRecords(records))
			expected = append(expected, records...)
		}
		storagetest.MustSucceed(t, errors.Join(writer.closeFiles(), image.DropUnsyncedWrites()))
		expectRecordsAndZeros(t, directory, expected)
	}
}

func TestAsyncAppendReportsAFullDisk(t *testing.T) {
	_, directory := mountTestDisk(t)
	writer, _ := openAsyncSegment(t, directory, 0)
	defer func() { storagetest.MustSucceed(t, writer.closeFiles()) }()
	_ = subprocess.Run("fallocate", "--length", "1T", filepath.Join(directory, "filler")) // It fails once it has filled the disk.
	var err error
	for i := 0; i < 64 && err == nil; i++ {
		err = writer.appendRecords(make([]byte, allocationSize))
	}
	if !errors.Is(err, unix.ENOSPC) {
		t.Errorf("error is %v, expected ENOSPC", err)
	}
}

// The flush of one file does not cover another's page cache.
func TestBufferedMirrorIsNotWrittenAsynchronously(t *testing.T) {
	_, directory := mountTestDisk(t)
	writer, async := openAsyncSegment(t, directory, 0)
	defer func() { storagetest.MustSucceed(t, writer.closeFiles()) }()
	_, err := unix.FcntlInt(writer.filePair[1].Fd(), unix.F_SETFL, 0)
	storagetest.MustSucceed(t, err)
	if _, isAsync := selectCopyWriter(writer.filePair, async.queue).(*asyncWriter); isAsync {
		t.Error("the writes are asynchronous, expected a sync of each copy")
	}
}

type syncCountingFile struct {
	vfs.File
	syncCount int
}

func (f *syncCountingFile) SyncData() error {
	f.syncCount++
	return f.File.SyncData()
}

// A power loss cannot show this on the test's disk, whose journal commits the metadata of both files together.
func TestOnlyAnOverwriteOnExt4SharesAFlush(t *testing.T) {
	_, directory := mountTestDisk(t)
	writer, async := openAsyncSegment(t, directory, 0)
	segment := &syncCountingFile{File: async.files[0]}
	async.files[0] = segment
	for i, test := range []struct {
		size              int
		sharesFlush       bool
		expectedSyncCount int
	}{{1, true, 0}, {1, true, 1}, {1, false, 0}, {directBlockSize, true, 0}} {
		async.sharesFlush, segment.syncCount = test.sharesFlush, 0
		if err := writer.appendRecords(make([]byte, test.size)); err != nil || segment.syncCount != test.expectedSyncCount {
			t.Errorf("append %d has error %v and %d shared flushes, expected %d", i, err, segment.syncCount, test.expectedSyncCount)
		}
	}
	storagetest.MustSucceed(t, writer.closeFiles())
}
