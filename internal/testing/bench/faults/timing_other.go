//go:build !linux

package faults

// startPreciseTimers has nothing to do, because the timeout of kqueue counts nanoseconds.
func startPreciseTimers() (stop func(), err error) { return func() {}, nil }

func shortenTimeSlice() {}
