package node

// wakeBackgroundWorkers wakes a worker for each queued task of key generation, of a checkpoint or of an ECDSA
// channel's setup. These tasks have workers for half of the cores. Calls wait for them, so their threads keep the
// normal priority: a lower one would let other processes starve them.
func (s *scheduler) wakeBackgroundWorkers() {
	for range s.background.Len() - len(s.backgroundWakeups) {
		select {
		case s.backgroundWakeups <- struct{}{}:
		default:
			return
		}
	}
}

func (s *scheduler) runBackgroundWorker() {
	for {
		select {
		case <-s.backgroundWakeups:
		case <-s.stopped:
			return
		}
		if process, count := s.background.Take(1); count > 0 {
			s.wakeBackgroundWorkers() // for the tasks that are left
			process()
			s.scheduleFlush()
		}
	}
}
