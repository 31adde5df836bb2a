// Package affinity restricts threads and processes to some of the machine's cores. Lists of cores are ascending.
package affinity

import (
	"errors"
	"fmt"
	"syscall"
)

// maxPassCount bounds SetProcess if the kernel grants fewer cores than were requested.
const maxPassCount = 100

// SetProcess restricts all threads of a process to cores. It repeats, because a thread can start another meanwhile.
func SetProcess(pid int, cores []int) error {
	for range maxPassCount {
		threadIDs, err := ListOtherThreads(pid, cores)
		if err != nil || len(threadIDs) == 0 {
			return err
		}
		for _, threadID := range threadIDs {
			if err := SetThread(threadID, cores); err != nil && !errors.Is(err, syscall.ESRCH) {
				return err
			}
		}
	}
	return fmt.Errorf("process %d still has threads on other cores than %v", pid, cores)
}
