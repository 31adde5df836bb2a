package keyindex

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

func TestMergeThatDoesNotFitIsPostponed(t *testing.T) {
	const freeSize = 48 << 10
	for _, isChecked := range []bool{true, false} {
		f := newIndexFixture(t, 1<<20)
		var isFull atomic.Bool
		isFull.Store(true)
		f.directory.fileSystem = errorfs.Wrap(f.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileWrite || !isFull.Load() {
				return nil
			}
			if info, _ := f.fileSystem.Stat(operation.Path); info.Size() <= freeSize {
				return nil
			}
			if isChecked {
				t.Error("a merge has filled the disk")
			}
			return syscall.ENOSPC
		}))
		f.directory.CheckFreeSpace = func(pendingSize, _ uint64) error {
			if isChecked && isFull.Load() && pendingSize > freeSize {
				return disk.ErrNoSpace
			}
			return nil
		}
		for range 100 {
			f.fillBuffer()
			f.completeMerges()
		}
		for _, record := range f.records {
			f.checkLookup(record, true)
		}
		runCount := len(f.view.Load().runs)
		if err := f.ResumeMerges(); errors.Is(err, disk.ErrNoSpace) != isChecked || f.CountBuffers() != 1 || runCount < 4 || runCount > 30 {
			t.Fatalf("with isChecked = %t, there are %d buffers and %d runs, and the error is %v", isChecked, f.CountBuffers(), runCount, err)
		}
		isFull.Store(false)
		mustSucceed(t, f.ResumeMerges())
		for range 28 {
			f.fillBuffer()
			f.completeMerges()
		}
		if largest := f.view.Load().runs[0]; largest.RecordCount < 64*testBufferCapacity || f.directory.pendingSize.Load() != 0 {
			t.Errorf("with space, the first run has %d keys and %d bytes are reserved", largest.RecordCount, f.directory.pendingSize.Load())
		}
	}
}
