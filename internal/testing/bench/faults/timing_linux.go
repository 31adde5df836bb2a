package faults

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	timerResolution = 200 * time.Microsecond
	// shortTimeSlice is the least that the kernel allows.
	shortTimeSlice = 100 * time.Microsecond
)

// startPreciseTimers makes this process's timers fire within timerResolution. An idle Go runtime waits in epoll_wait,
// whose timeout counts whole milliseconds, so a periodic timerfd wakes it.
func startPreciseTimers() (stop func(), err error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	ticks, period := os.NewFile(uintptr(descriptor), "timerfd"), unix.NsecToTimespec(timerResolution.Nanoseconds())
	stop = func() { _ = ticks.Close() }
	if err := unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil); err != nil {
		stop()
		return nil, os.NewSyscallError("timerfd_settime", err)
	}
	go func() {
		for expirationCount := make([]byte, 8); ; {
			if _, err := ticks.Read(expirationCount); err != nil {
				return
			}
		}
	}()
	return stop, nil
}

// shortenTimeSlice lets the calling thread preempt others when it wakes, since Linux 6.12 and without privileges.
// A failure shows in NetworkStatistics.Lateness.
func shortenTimeSlice() {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Runtime = uint64(shortTimeSlice.Nanoseconds())
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}
