package diskimage

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const syncProbeCount = 3

// A syncDelayer slows the device's flushes. Every way to make data durable ends in one: fsync, fdatasync,
// O_DSYNC, and RWF_DSYNC through any interface.
type syncDelayer struct {
	fuse.RawFileSystem
	delay atomic.Int64
}

func (s *syncDelayer) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	deadline := time.Now().Add(time.Duration(s.delay.Load()))
	status := s.RawFileSystem.Fsync(cancel, input)
	// time.Sleep can be a millisecond late.
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(remaining.Nanoseconds())))
	}
	return status
}

// SetSyncDelay makes each flush of a disk with ModeSyncDelay last at least delay. It returns the fastest of a few
// durable writes, and fails if that was faster.
func (d *Image) SetSyncDelay(delay time.Duration) (time.Duration, error) {
	d.delayer.delay.Store(int64(delay))
	fastest := time.Duration(math.MaxInt64)
	for _, flag := range []int{0, unix.O_DSYNC} {
		duration, err := measureDurableWrite(filepath.Join(d.getMountPoint(), "probe"), flag)
		if err != nil {
			return 0, err
		}
		fastest = min(fastest, duration)
	}
	if fastest < delay {
		return 0, fmt.Errorf("a durable write took %s, expected at least %s", fastest, delay)
	}
	return fastest, nil
}

// measureDurableWrite syncs each write, unless the file is opened with flag O_DSYNC.
func measureDurableWrite(path string, flag int) (fastest time.Duration, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
	if err != nil {
		return 0, err
	}
	fastest = math.MaxInt64
	for i := 0; i < syncProbeCount && err == nil; i++ {
		started := time.Now()
		if _, err = file.WriteAt(make([]byte, blockSize), 0); err == nil && flag != unix.O_DSYNC {
			err = file.Sync()
		}
		fastest = min(fastest, time.Since(started))
	}
	return fastest, errors.Join(err, file.Close())
}
