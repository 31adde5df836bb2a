package node

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/placement"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/core/work"
)

const (
	// maxBatchSize bounds the signatures or shares in one task. Larger batches are no cheaper for each item.
	maxBatchSize = 64
	// maxTurnSizePerCore bounds the items that a queue runs ahead of the other tasks. A replica that catches up has megabytes of
	// entries to prepare, and its peers' fork checks wait for its shards meanwhile.
	maxTurnSizePerCore = 8 * maxBatchSize
)

// scheduler drives a shard.Set with goroutines. There are three kinds of task: running a shard that
// has input, processing a batch of a work queue, and flushing the output of the tasks before it. Each
// shard, each queue and the flush wait in the worker pool at most once, and take all that has collected
// when their turn comes. So the parts of a block, which are queued together, share each batch and each flush.
type scheduler struct {
	// flush sends the queued peer messages and starts the sync of the queued log writes.
	flush func()
	// fail stops the node.
	fail func(error)
	// These must be set before start.
	cutBlock, routeCalls func()

	workers       *workerPool
	cpuMeter      *cpuMeter
	foreground    []*foregroundQueue
	isFlushQueued atomic.Bool
	background    work.Runner
	// backgroundWakeups holds up to one token for each background worker.
	backgroundWakeups chan struct{}

	stopped chan struct{}
	running sync.WaitGroup
}

type foregroundQueue struct {
	work.Runner
	// isScheduled says that runBatch waits in the worker pool.
	isScheduled atomic.Bool
	runBatch    func()
	// turnCount is the number of items that were queued when the current turn began, and are not taken
	// yet. Only the scheduled runBatch uses it, before it clears isScheduled.
	turnCount int
	// If isDeferrable is set, the items of the current turn are due at deadline, and later ones from nextDeadline on.
	isDeferrable           bool
	deadline, nextDeadline time.Time
}

// tryMarkScheduled reports whether the caller must add q.runBatch to the worker pool.
func (q *foregroundQueue) tryMarkScheduled() bool {
	return !q.isScheduled.Load() && q.Len() > 0 && q.isScheduled.CompareAndSwap(false, true)
}

func newScheduler(flush func(), fail func(error)) *scheduler {
	coreCount := runtime.GOMAXPROCS(0)
	return &scheduler{
		flush: flush, fail: fail, workers: newWorkerPool(coreCount), cpuMeter: newCPUMeter(coreCount), stopped: make(chan struct{}),
		backgroundWakeups: make(chan struct{}, max(1, coreCount/2)),
	}
}

// setQueues must be called before other goroutines use the scheduler.
func (s *scheduler) setQueues(queues shard.Queues) {
	s.background = queues.Background
	for _, runner := range queues.Foreground {
		queue := &foregroundQueue{Runner: runner, isDeferrable: slices.Contains(queues.Deferrable, runner)}
		queue.runBatch = func() { s.runBatch(queue) }
		s.foreground = append(s.foreground, queue)
	}
	s.ScheduleWork()
}

// ScheduleShard implements shard.Driver.
func (s *scheduler) ScheduleShard(scheduled *shard.Shard) {
	s.workers.push(func() {
		if err := scheduled.Run(); err != nil {
			s.fail(err)
		}
		s.scheduleFlush()
	})
}

// ScheduleBlock implements shard.Driver.
func (s *scheduler) ScheduleBlock(interval time.Duration) {
	if interval == 0 {
		s.workers.push(s.cutBlock)
	} else {
		time.AfterFunc(computeDelayToMultiple(interval), func() { s.workers.push(s.cutBlock) })
	}
}

func computeDelayToMultiple(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}

// MeasureCPU implements shard.Driver.
func (s *scheduler) MeasureCPU() placement.CPUSample {
	now := time.Now()
	return s.cpuMeter.measureCPU(now, readCPUTime(), s.workers.measureUtilization(now))
}

// HandleLeaderChange implements shard.Driver.
func (s *scheduler) HandleLeaderChange() { s.routeCalls() }

// ScheduleWork implements shard.Driver.
func (s *scheduler) ScheduleWork() {
	if s.background == nil {
		return // The set is still being built, and setQueues follows.
	}
	for _, queue := range s.foreground {
		switch {
		case !queue.tryMarkScheduled():
		case queue.isDeferrable:
			if queue.turnCount <= 0 {
				queue.deadline = time.Now().Add(coordinator.MaxDeferral)
			}
			s.workers.pushDeferred(queue.runBatch, queue.deadline)
		default:
			s.workers.push(queue.runBatch)
		}
	}
	s.wakeBackgroundWorkers()
}

func (s *scheduler) runBatch(queue *foregroundQueue) {
	if queue.turnCount <= 0 {
		queue.turnCount = min(queue.Len(), maxTurnSizePerCore*s.workers.coreCount)
		if queue.isDeferrable {
			queue.nextDeadline = time.Now().Add(coordinator.MaxDeferral)
		}
	}
	process, count := queue.Take(maxBatchSize)
	// Another core takes the rest of the turn at once. Later items wait behind the other tasks, or a queue
	// that never empties would keep the shards and the flush from running.
	push := s.workers.push
	if queue.turnCount = min(queue.turnCount-max(count, 1), queue.Len()); queue.turnCount > 0 {
		push = s.workers.pushOverdue
	} else {
		queue.deadline = queue.nextDeadline
	}
	if deadline := queue.deadline; queue.isDeferrable {
		push = func(run func()) { s.workers.pushDeferred(run, deadline) }
	}
	queue.isScheduled.Store(false)
	if queue.tryMarkScheduled() {
		push(queue.runBatch)
	}
	if count > 0 {
		process()
		s.scheduleFlush()
	}
}

// scheduleFlush lets the tasks that are queued now share one write to each peer, and one sync.
func (s *scheduler) scheduleFlush() {
	if !s.isFlushQueued.Load() && s.isFlushQueued.CompareAndSwap(false, true) {
		s.workers.push(func() {
			s.isFlushQueued.Store(false)
			s.flush()
		})
	}
}

// start runs the scheduled work, and calls tick every shard.TickInterval.
func (s *scheduler) start(tick func()) {
	s.workers.start()
	s.running.Go(func() { s.cpuMeter.probeStalls(s.stopped) })
	for range cap(s.backgroundWakeups) {
		s.running.Go(s.runBackgroundWorker)
	}
	s.running.Go(func() {
		time.Sleep(computeDelayToMultiple(shard.TickInterval)) // The ticks' messages then share the writes of a block.
		for ticks := time.Tick(shard.TickInterval); ; {
			tick()
			s.scheduleFlush() // Sleeping shards would leave the tick's messages queued.
			select {
			case <-ticks:
			case <-s.stopped:
				return
			}
		}
	})
}

// stop returns once nothing is running.
func (s *scheduler) stop() {
	close(s.stopped)
	s.workers.stop()
	s.running.Wait()
}
