package node

// wakeBackgroundWorkers wakes workers for the queued tasks that no pass runs. Key generation and
// checkpoints have workers for half of the cores.
func (s *scheduler) wakeBackgroundWorkers() {
	s.ecdsaPool.wakeWorkers()
	for range s.queues.Background.Len() - len(s.backgroundWakeups) {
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
		if process, count := s.queues.Background.Take(1); count > 0 {
			process()
			s.flush()
			s.wakeBackgroundWorkers() // for the tasks that are left
		}
	}
}
