//go:build amd64 || arm64

package wal

import (
	"cmp"
	"errors"
	"io"
	"os"
	"runtime"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// allocationSize is how far a file is allocated beyond a write that reaches its end.
	allocationSize = 1 << 20
	// opcodeWrite is IOCB_CMD_PWRITE.
	opcodeWrite = 1
)

// controlBlock is struct iocb of <linux/aio_abi.h> on a little-endian machine.
type controlBlock struct {
	_                    uint64
	_, writeFlags        uint32
	opcode, _            uint16
	descriptor           uint32
	buffer, size, offset uint64
	_                    [2]uint64
}

// completionEvent is struct io_event.
type completionEvent struct {
	_      [2]uint64
	result int64
	_      int64
}

// An asyncQueue is a context of Linux's asynchronous I/O, with which one thread has two direct writes in progress.
// The kernel holds the addresses of its fields, which is safe because it is on the heap.
type asyncQueue struct {
	context  uintptr
	requests [2]controlBlock
	pointers [2]*controlBlock
	events   [2]completionEvent
}

// openAsyncQueue returns nil if the kernel, a sandbox or fs.aio-max-nr refuses the context.
func openAsyncQueue() *asyncQueue {
	q := new(asyncQueue)
	q.pointers = [...]*controlBlock{&q.requests[0], &q.requests[1]}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(len(q.requests)), uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil
	}
	return q
}

// release returns at once. The kernel takes tens of milliseconds, and fails only for an unknown context.
func (q *asyncQueue) release() {
	if q != nil {
		go func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) }()
	}
}

// writeBoth is pwritev2 with writeFlags, on both files at the same time. No write is in progress when it returns.
func (q *asyncQueue) writeBoth(files filePair, blocks []byte, offset int64, writeFlags uint32) (err error) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(&blocks[0])
	for i, file := range files {
		q.requests[i] = controlBlock{
			writeFlags: writeFlags, opcode: opcodeWrite, descriptor: uint32(file.Fd()),
			buffer: uint64(uintptr(unsafe.Pointer(&blocks[0]))), size: uint64(len(blocks)), offset: uint64(offset),
		}
	}
	submittedCount := 0
	for submittedCount < len(files) && err == nil {
		count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(files)-submittedCount), uintptr(unsafe.Pointer(&q.pointers[submittedCount])))
		if errno != 0 {
			err = os.NewSyscallError("io_submit", errno)
		} else {
			submittedCount += int(count)
		}
	}
	err = cmp.Or(q.waitForWrites(submittedCount, len(blocks)), err)
	if errors.Is(err, io.ErrShortWrite) {
		// The kernel names the cause, such as a full disk, only for the rest of the write, which WriteAt attempts.
		for _, file := range files {
			if _, cause := file.WriteAt(blocks, offset); cause != nil {
				return cause
			}
		}
	}
	return err
}

// waitForWrites returns the first error of pendingCount writes, each of which has size bytes.
func (q *asyncQueue) waitForWrites(pendingCount, size int) (err error) {
	for pendingCount > 0 {
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, uintptr(pendingCount), uintptr(pendingCount), uintptr(unsafe.Pointer(&q.events)), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			return os.NewSyscallError("io_getevents", errno)
		}
		for _, event := range q.events[:count] {
			if event.result < 0 {
				err = cmp.Or(err, error(unix.Errno(-event.result)))
			} else if event.result != int64(size) {
				err = cmp.Or(err, io.ErrShortWrite)
			}
		}
		pendingCount -= int(count)
	}
	return err
}

// An asyncWriter is the copyWriter for a file system that really makes direct writes.
type asyncWriter struct {
	files filePair
	queue *asyncQueue
	// sharesFlush says that the file system overwrites blocks in place, and that each fdatasync flushes its only device's cache.
	sharesFlush bool
	// allocatedSize is the size that fallocate was last asked for.
	allocatedSize int64
}

// selectCopyWriter returns the fastest copyWriter for files, which are in one directory.
func selectCopyWriter(files filePair, queue *asyncQueue) copyWriter {
	var fileSystem unix.Statfs_t
	if queue == nil || !hasDirectWrites(files[0]) || !hasDirectWrites(files[1]) || unix.Fstatfs(int(files[0].Fd()), &fileSystem) != nil {
		return files
	}
	// Other file systems may copy a block that is overwritten, as XFS does after a reflink.
	return &asyncWriter{files: files, queue: queue, sharesFlush: fileSystem.Type == unix.EXT4_SUPER_MAGIC}
}

// hasDirectWrites is false before Linux 6.1. O_DIRECT alone proves nothing: ext4 ignores it with data=journal or encryption.
func hasDirectWrites(file vfs.File) bool {
	var status unix.Statx_t
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	return err == nil && flags&unix.O_DIRECT != 0 && unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) == nil &&
		status.Mask&unix.STATX_DIOALIGN != 0 && status.Dio_offset_align != 0 && status.Attributes&unix.STATX_ATTR_DAX == 0
}

func (w *asyncWriter) writeDurably(blocks []byte, offset int64, isOverwrite bool) error {
	//guard:require I8 TestOnlyAnOverwriteOnExt4SharesAFlush
	if isOverwrite && w.sharesFlush {
		// Both writes have reached the device, and changed no metadata that a read needs. So one flush makes both durable.
		if err := w.queue.writeBoth(w.files, blocks, offset, 0); err != nil {
			return err
		}
		return w.files[0].SyncData()
	}
	// A write that extends its file would complete within io_submit, before the other starts. So an error here costs only time.
	if end := offset + int64(len(blocks)); end > w.allocatedSize {
		w.allocatedSize = end + allocationSize
		for _, file := range w.files {
			_ = unix.Fallocate(int(file.Fd()), 0, offset, w.allocatedSize-offset)
		}
	}
	return w.queue.writeBoth(w.files, blocks, offset, unix.RWF_DSYNC)
}
