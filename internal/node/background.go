package node

import "time"

// solanaPriorityDuration is how long after a FROST round the node favors latency over ECDSA throughput.
const solanaPriorityDuration = 10 * time.Second

// solanaActivity tells from a count of FROST rounds whether the node takes part in Solana payments.
type solanaActivity struct {
	roundCount  uint64
	activeUntil time.Time
}

func (a *solanaActivity) isActive(roundCount uint64, now time.Time) bool {
	if roundCount != a.roundCount {
		a.roundCount, a.activeUntil = roundCount, now.Add(solanaPriorityDuration)
	}
	return now.Before(a.activeUntil)
}

// prioritizeChains runs on each tick. Beside Solana payments, ECDSA leaves one processor idle to poll the
// network. Otherwise it takes them all, and its tasks count toward the pace so that passes batch more,
// which raises its peak rate by about a third (journal/ecdsa-scheduling.md).
func (s *scheduler) prioritizeChains(isSolanaActive bool) {
	taskCount := s.ecdsaPool.taskCount.Swap(0)
	if isSolanaActive {
		s.ecdsaPool.reservedCount.Store(1)
	} else {
		s.ecdsaPool.reservedCount.Store(0)
		s.itemCount.Add(taskCount)
	}
}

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
