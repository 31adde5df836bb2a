package node

import (
	"syscall"
	"testing"
)

// Base payments wait for the background tasks that set up an ECDSA channel, which restarts if they take too long.
func TestBackgroundTasksRunAtTheProcessPriority(t *testing.T) {
	readThreadPriority := func() int {
		priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
		if err != nil {
			t.Error(err)
		}
		return priority
	}
	expected, priorities := readThreadPriority(), make(chan int)
	_, _, background := startTestScheduler(t, func() {})
	background.Push(func() { priorities <- readThreadPriority() })
	if priority := <-priorities; priority != expected {
		t.Errorf("a background task ran at priority %d, expected %d", priority, expected)
	}
}
