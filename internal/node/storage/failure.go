package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/core/disk"
)

var (
	// ErrCorrupt reports stored bytes that fail a checksum or are missing. An error from the
	// operating system, such as a full disk, is never reported as ErrCorrupt.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrClosed reports the use of a closed store, or of a shard that was deleted or replaced.
	ErrClosed = errors.New("store or shard is closed")
	// ErrOtherCluster reports a data directory that another cluster has written.
	ErrOtherCluster = errors.New("the data belongs to another cluster")
)

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, arguments...))
}

// classifyError adds ErrCorrupt to an error that Pebble marked as corruption.
func classifyError(err error) error {
	if err != nil && pebble.IsCorruptionError(err) {
		return newCorruptionError("%w", err)
	}
	return err
}

// classifyReadError adds ErrCorrupt to an error which shows that a required file is missing or short.
func classifyReadError(path string, err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return newCorruptionError("read %s: %w", path, err)
	}
	return fmt.Errorf("read %s: %w", path, err)
}

// A failureLatch holds the first disk error of a store. After a failed write or sync the contents
// of a file are unknown, so the store accepts no further write until it is opened again.
type failureLatch struct {
	once      sync.Once
	failed    chan struct{}
	err       error
	onFailure func(error)
}

func newFailureLatch(onFailure func(error)) *failureLatch {
	return &failureLatch{failed: make(chan struct{}), onFailure: onFailure}
}

// set records err unless it is nil or an earlier error is recorded, and returns err.
func (l *failureLatch) set(err error) error {
	if err != nil {
		l.once.Do(func() {
			l.err = err
			l.onFailure(err)
			close(l.failed)
		})
	}
	return err
}

// setReadError is set for the error of a read, unless the read only asked for data that the store has given up.
func (l *failureLatch) setReadError(err error) error {
	if errors.Is(err, ErrClosed) || errors.Is(err, disk.ErrOutOfRange) {
		return err
	}
	return l.set(err)
}

// get returns the recorded error, or nil.
func (l *failureLatch) get() error {
	select {
	case <-l.failed:
		return l.err
	default:
		return nil
	}
}

// halt records err and blocks the calling goroutine permanently. It stands in for the process exit
// that Pebble expects after a fatal error: were it to continue, it could delete a file that its
// manifest may refer to.
func (l *failureLatch) halt(err error) {
	_ = l.set(err)
	select {}
}

// run calls operation, which may halt or wait for a halted goroutine, and returns as soon as either
// operation returns or the store fails.
func (l *failureLatch) run(operation func() error) error {
	if err := l.get(); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return classifyError(err)
	case <-l.failed:
		return l.err
	}
}

// A closeGuard counts the operations that use a resource, so that it is released only after they end.
type closeGuard struct{ mutex sync.RWMutex }

// enter returns false once close has been called. Otherwise the caller must call leave.
func (g *closeGuard) enter() bool { return g.mutex.TryRLock() }

func (g *closeGuard) leave() { g.mutex.RUnlock() }

// close waits for the running operations. It must be called at most once.
func (g *closeGuard) close() { g.mutex.Lock() }
