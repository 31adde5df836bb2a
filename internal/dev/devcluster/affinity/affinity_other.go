//go:build !linux

package affinity

import "errors"

var errUnsupported = errors.New("CPU affinity needs Linux")

// GetThread fails on this system.
func GetThread(int) ([]int, error) { return nil, errUnsupported }

// SetThread fails on this system.
func SetThread(int, []int) error { return errUnsupported }

// ListOtherThreads fails on this system.
func ListOtherThreads(int, []int) ([]int, error) { return nil, errUnsupported }
