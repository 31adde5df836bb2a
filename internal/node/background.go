package node

import "time"

// backgroundTimeSlice is how long a background worker stays with one queue, so that none starves.
const backgroundTimeSlice = 2 * time.Millisecond

// wakeBackgroundWorkers wakes a worker for each queued task of key generation and ECDSA. There are
// workers for half of the cores.
func (s *scheduler) wakeBackgroundWorkers() {
	taskCount := 0
	for _, queue := range s.backgroundQueues {
		taskCount += queue.Len()
	}
	for range taskCount - len(s.backgroundWakeups) {
		select {
		case s.backgroundWakeups <- struct{}{}:
		default:
			return
		}
	}
}

func (s *scheduler) runBackgroundWorker() {
	lowerThreadPriority()
	for s.receive(s.backgroundWakeups) {
		for s.serveBackgroundQueues() {
			select {
			case <-s.stopped:
				return
			default:
			}
		}
	}
}

// serveBackgroundQueues gives each queue one time slice, and reports whether any had a task.
func (s *scheduler) serveBackgroundQueues() (hasRun bool) {
	for _, queue := range s.backgroundQueues {
		for start := time.Now(); queue.Len() > 0; {
			if process, count := queue.Take(1); count > 0 {
				process()
				s.itemCount.Add(1)        // so that the passes batch more when the cores are busy with ECDSA
				s.wakeBackgroundWorkers() // for the tasks that this one queued
			}
			if hasRun = true; time.Since(start) >= backgroundTimeSlice {
				break
			}
		}
		s.flush()
	}
	return hasRun
}
