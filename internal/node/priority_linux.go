package node

import (
	"runtime"
	"syscall"
)

// backgroundNiceness gives a thread about a tenth of the normal weight. A lower weight would let a busy
// machine stall the garbage collector, which has to wait for every thread.
const backgroundNiceness = 10

// lowerThreadPriority binds the calling goroutine to its thread permanently, and makes the kernel prefer
// other threads to that one. It matters when other processes compete for the node's cores.
func lowerThreadPriority() {
	runtime.LockOSThread()
	// On Linux this sets one thread's value. It fails only if the process already has a higher one.
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), backgroundNiceness)
}
