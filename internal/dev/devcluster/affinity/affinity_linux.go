package affinity

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// GetThread returns the cores that a thread may use, in ascending order. ID 0 is the calling thread.
func GetThread(threadID int) (cores []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(threadID, &set); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// SetThread restricts a thread, and the threads and processes that it starts later, to cores.
func SetThread(threadID int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(threadID, &set); err != nil {
		return fmt.Errorf("sched_setaffinity to cores %v: %w", cores, err)
	}
	return nil
}

// ListOtherThreads returns the threads of a process that may not use exactly the given cores.
func ListOtherThreads(pid int, cores []int) (threadIDs []int, err error) {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return nil, err
	}
	for _, thread := range threads {
		switch actual, err := GetThread(thread.PID); {
		case errors.Is(err, unix.ESRCH): // It has exited.
		case err != nil:
			return nil, err
		case !slices.Equal(actual, cores):
			threadIDs = append(threadIDs, thread.PID)
		}
	}
	return threadIDs, nil
}
