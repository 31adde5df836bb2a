package node

import (
	"time"

	"github.com/cuvane/cuvane/internal/work"
)

const (
	// backgroundTimeSlice is how long a background worker stays with one queue, so that none starves.
	backgroundTimeSlice = 2 * time.Millisecond
	// ecdsaReservationDuration is how long after an ECDSA task half of the workers take no other kind.
	// A task for keys or checkpoints can last many time slices, and a Base payment waits for several
	// ECDSA tasks in sequence on each signer (journal/independent-check.md).
	ecdsaReservationDuration = time.Second
)

// wakeBackgroundWorkers wakes a worker for each queued task of key generation and ECDSA. There are
// workers for half of the cores.
func (s *scheduler) wakeBackgroundWorkers() {
	taskCount := s.queues.ECDSAOpenings.Len() + s.queues.ECDSASteps.Len() + s.queues.Background.Len()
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

// serveBackgroundQueues gives each queue one time slice, and reports whether it ran any task.
func (s *scheduler) serveBackgroundQueues() (hasRun bool) {
	for _, queue := range [...]work.Runner{s.queues.ECDSAOpenings, s.queues.ECDSASteps} {
		if queue.Len() > 0 {
			s.ecdsaReservedUntil.Store(int64(time.Since(s.createdAt) + ecdsaReservationDuration))
			s.serveQueue(queue)
			hasRun = true
		}
	}
	if s.queues.Background.Len() == 0 || !s.admitLongTaskWorker() {
		return hasRun
	}
	s.serveQueue(s.queues.Background)
	s.longTaskWorkerCount.Add(-1)
	return true
}

// admitLongTaskWorker increments longTaskWorkerCount unless it is at its limit. A rejection loses no
// task, because each admitted worker returns to the queue.
func (s *scheduler) admitLongTaskWorker() bool {
	limit := int32(cap(s.backgroundWakeups))
	if time.Since(s.createdAt) < time.Duration(s.ecdsaReservedUntil.Load()) {
		limit -= limit / 2
	}
	for count := s.longTaskWorkerCount.Load(); count < limit; count = s.longTaskWorkerCount.Load() {
		if s.longTaskWorkerCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// serveQueue runs tasks until queue is empty or backgroundTimeSlice has passed.
func (s *scheduler) serveQueue(queue work.Runner) {
	for start := time.Now(); queue.Len() > 0 && time.Since(start) < backgroundTimeSlice; {
		if process, count := queue.Take(1); count > 0 {
			process()
			s.itemCount.Add(1)        // so that the passes batch more when the cores are busy with ECDSA
			s.wakeBackgroundWorkers() // for the tasks that this one queued
		}
	}
	s.flush()
}
