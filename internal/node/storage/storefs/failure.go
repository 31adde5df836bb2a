package storefs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// NewCorruptionError is fmt.Errorf with disk.ErrCorrupt.
func NewCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", disk.ErrCorrupt, fmt.Errorf(format, arguments...))
}

// IsDamage reports whether the error of a read shows that a required file is missing, short or unreadable on its medium.
// Linux reports a failed checksum of the file system as EIO or EBADMSG.
func IsDamage(err error) bool {
	return slices.ContainsFunc([]error{fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF, syscall.EIO, syscall.EBADMSG},
		func(target error) bool { return errors.Is(err, target) })
}

// ClassifyReadError adds path to err, and disk.ErrCorrupt if IsDamage holds.
func ClassifyReadError(path string, err error) error {
	if IsDamage(err) {
		return NewCorruptionError("read %s: %w", path, err)
	}
	return fmt.Errorf("read %s: %w", path, err)
}

// A FailureLatch holds the first disk error of a store. After a failed write or sync the contents
// of a file are unknown, so the store accepts no further write until it is opened again.
type FailureLatch struct {
	once      sync.Once
	failed    chan struct{}
	err       error
	onFailure func(error)
}

// NewFailureLatch returns a latch that passes its first error to onFailure.
func NewFailureLatch(onFailure func(error)) *FailureLatch {
	return &FailureLatch{failed: make(chan struct{}), onFailure: onFailure}
}

// Set records err unless it is nil or an earlier error is recorded, and returns err.
func (l *FailureLatch) Set(err error) error {
	if err != nil {
		l.once.Do(func() {
			l.err = err
			l.onFailure(err)
			close(l.failed)
		})
	}
	return err
}

// SetReadError is Set for the error of a read, unless the read only asked for data that the store has given up,
// or has met damage, which concerns one shard.
func (l *FailureLatch) SetReadError(err error) error {
	if errors.Is(err, disk.ErrClosed) || errors.Is(err, disk.ErrOutOfRange) || errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	return l.Set(err)
}

// Get returns the recorded error, or nil.
func (l *FailureLatch) Get() error {
	select {
	case <-l.failed:
		return l.err
	default:
		return nil
	}
}

// Halt records err and blocks the calling goroutine permanently. It stands in for the process exit
// that Pebble expects after a fatal error: were it to continue, it could delete a file that its
// manifest may refer to.
func (l *FailureLatch) Halt(err error) {
	_ = l.Set(err)
	select {}
}

// Run calls operation, which may Halt or wait for a halted goroutine, and returns as soon as either
// operation returns or the store fails.
func (l *FailureLatch) Run(operation func() error) error {
	if err := l.Get(); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-l.failed:
		return l.err
	}
}
