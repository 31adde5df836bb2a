//go:build !linux

package node

// lowerThreadPriority does nothing, because only Linux has a niceness for each thread.
func lowerThreadPriority() {}
