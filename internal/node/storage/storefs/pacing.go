package storefs

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

// A paced writer sleeps for pacingSleep after each pacingSlice of work.
const (
	pacingSlice = 2 * time.Millisecond
	pacingSleep = 3 * time.Millisecond
)

// A WritePacer slows each compaction or merge to 40% of a core. All replicas receive the same writes, so they
// compact at the same time, and a burst of it delays every payment (journal/storage.md). A write that waits for
// a slow disk earns only one sleep.
type WritePacer struct{ sleepers *semaphore.Weighted }

// NewWritePacer lets sleeperCount writers sleep at once, which limits all together to two thirds of as many cores.
func NewWritePacer(sleeperCount int64) WritePacer {
	return WritePacer{semaphore.NewWeighted(sleeperCount)}
}

// StartPacing returns a function that one writer calls between its steps. It stops sleeping when ctx ends.
func (p WritePacer) StartPacing(ctx context.Context) (pace func()) {
	sliceStart := time.Now()
	return func() {
		if time.Since(sliceStart) >= pacingSlice && p.sleepers.Acquire(ctx, 1) == nil {
			time.Sleep(pacingSleep)
			p.sleepers.Release(1)
			sliceStart = time.Now()
		}
	}
}

// PaceFile paces the writer of file until ctx ends.
func (p WritePacer) PaceFile(ctx context.Context, file vfs.File) vfs.File {
	return &pacedFile{file, p.StartPacing(ctx)}
}

type pacedFile struct {
	vfs.File
	pace func()
}

func (f *pacedFile) Write(data []byte) (int, error) {
	f.pace()
	return f.File.Write(data)
}

// A ReadPacer receives the size of each read of a verification, and may wait. An error ends the verification.
type ReadPacer func(byteCount int) error

// PaceReads returns a file system that calls pace before each ReadAt of an opened file.
func PaceReads(fileSystem vfs.FS, pace ReadPacer) vfs.FS {
	return readPacedFileSystem{fileSystem, pace}
}

type readPacedFileSystem struct {
	vfs.FS
	pace ReadPacer
}

func (f readPacedFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readPacedFile{file, f.pace}, nil
}

type readPacedFile struct {
	vfs.File
	pace ReadPacer
}

func (f readPacedFile) ReadAt(data []byte, offset int64) (int, error) {
	if err := f.pace(len(data)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(data, offset)
}
