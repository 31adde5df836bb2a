package node

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/core/work"
)

// waitTimeout is far above what any step takes, so that no test asserts a timing.
const waitTimeout = 20 * time.Second

func waitForGroup(t *testing.T, description string, group *sync.WaitGroup) {
	t.Helper()
	finished := make(chan struct{})
	go func() {
		group.Wait()
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(waitTimeout):
		t.Fatalf("timeout while waiting until %s", description)
	}
}

// startTestScheduler returns a scheduler without ticks, its foreground queues and its background queue.
func startTestScheduler(t *testing.T, flush func()) (s *scheduler, foreground []*work.Queue[func()], background *work.Queue[func()]) {
	s = newScheduler(flush, func(err error) { t.Error(err) })
	background = work.NewTaskQueue(1<<20, s.ScheduleWork)
	queues := shard.Queues{Background: background}
	for range 3 {
		queue := work.NewQueue(1<<20, s.ScheduleWork, func(tasks []func()) {
			for _, task := range tasks {
				task()
			}
		})
		foreground, queues.Foreground = append(foreground, queue), append(queues.Foreground, queue)
	}
	s.setQueues(queues)
	s.start(func() {})
	t.Cleanup(s.stop)
	return s, foreground, background
}

// No tick runs here, so a lost wake-up leaves its task queued permanently.
func TestEveryQueuedTaskRunsOnce(t *testing.T) {
	const producerCount, burstCount = 4, 100
	_, queues, background := startTestScheduler(t, func() {})
	queues = append(queues, background)
	var producers sync.WaitGroup
	for seed := range uint64(producerCount) {
		producers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range burstCount {
				var burst sync.WaitGroup // It panics if a task runs twice.
				for range 1 + random.IntN(2*maxBatchSize) {
					burst.Add(1)
					queues[random.IntN(len(queues))].Push(burst.Done)
				}
				burst.Wait()
			}
		})
	}
	waitForGroup(t, "all tasks have run", &producers)
}

// Neither a tick nor another task arrives here to start more workers.
func TestBlockedTasksDoNotStopLaterOnes(t *testing.T) {
	s, _, _ := startTestScheduler(t, func() {})
	for range s.workers.coreCount + 2 {
		s.workers.push(func() { <-s.stopped })
	}
	var finished sync.WaitGroup
	finished.Add(1)
	s.workers.push(finished.Done)
	waitForGroup(t, "the later task has run", &finished)
}

func TestOutputOfEveryTaskIsFlushed(t *testing.T) {
	var unflushedCount atomic.Int64
	var outputs sync.WaitGroup
	_, queues, background := startTestScheduler(t, func() {
		for range unflushedCount.Swap(0) {
			outputs.Done()
		}
	})
	for range 200 {
		outputs.Add(len(queues) + 1)
		for _, queue := range append(queues, background) {
			queue.Push(func() { unflushedCount.Add(1) })
		}
		waitForGroup(t, "all output is flushed", &outputs)
	}
}

func TestBackgroundTasksDoNotDelayForegroundTasks(t *testing.T) {
	s, queues, background := startTestScheduler(t, func() {})
	workerCount := cap(s.backgroundWakeups)
	var started, finished, signed sync.WaitGroup
	release := make(chan struct{})
	var startedCount atomic.Int64
	started.Add(workerCount)
	for range 2 * workerCount {
		finished.Add(1)
		background.Push(func() {
			if startedCount.Add(1) <= int64(workerCount) {
				started.Done()
			}
			<-release
			finished.Done()
		})
	}
	func() {
		defer close(release)
		waitForGroup(t, "all background workers are blocked", &started)
		for range 100 {
			signed.Add(1)
			queues[0].Push(signed.Done)
			waitForGroup(t, "a foreground task has run beside the blocked tasks", &signed)
		}
	}()
	waitForGroup(t, "all background tasks have run", &finished)
}

// The pool is not started, so the test runs the tasks in the order in which one worker would.
func TestQueueYieldsAfterTheItemsOfItsTurn(t *testing.T) {
	const batchCount = 3
	s := newScheduler(func() {}, nil)
	var queue *work.Queue[int]
	queue = work.NewQueue(1<<20, s.ScheduleWork, func(items []int) {
		for _, item := range items { // As in a flood of requests, the queue never empties.
			queue.Push(item)
		}
	})
	s.setQueues(shard.Queues{Foreground: []work.Runner{queue}, Background: work.NewTaskQueue(1, s.ScheduleWork)})
	for item := range batchCount * maxBatchSize {
		queue.Push(item)
	}
	hasRun := false
	s.workers.push(func() { hasRun = true })
	for range batchCount + 1 {
		runNextTask(s.workers)
	}
	if !hasRun {
		t.Errorf("a task that was queued behind %d batches has not run after them", batchCount)
	}
}

func TestLongBacklogYieldsBeforeItsEnd(t *testing.T) {
	s := newScheduler(func() {}, nil)
	queue := work.NewQueue(1<<30, s.ScheduleWork, func([]int) {})
	s.setQueues(shard.Queues{Foreground: []work.Runner{queue}, Background: work.NewTaskQueue(1, s.ScheduleWork)})
	turnSize := maxTurnSizePerCore * s.workers.coreCount
	for item := range 3 * turnSize {
		queue.Push(item)
	}
	remainingCount := -1
	s.workers.push(func() { remainingCount = queue.Len() })
	for remainingCount < 0 {
		runNextTask(s.workers)
	}
	if remainingCount != 2*turnSize {
		t.Errorf("the task behind the backlog ran with %d items left, expected %d", remainingCount, 2*turnSize)
	}
}

// runNextTask stands for a worker of a pool that is not started.
func runNextTask(pool *workerPool) {
	pool.mutex.Lock()
	run := pool.removeNextTask(time.Now())
	pool.mutex.Unlock()
	run()
}

func TestDeferrableQueueYieldsUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(func() {}, nil)
		queue := work.NewQueue(1<<30, s.ScheduleWork, func([]int) {})
		s.setQueues(shard.Queues{Foreground: []work.Runner{queue}, Deferrable: []work.Runner{queue}, Background: work.NewTaskQueue(1, s.ScheduleWork)})
		expectAfterTasks := func(taskCount, expected int) {
			t.Helper()
			for range taskCount {
				runNextTask(s.workers)
			}
			if queue.Len() != expected {
				t.Fatalf("the queue has %d items, expected %d", queue.Len(), expected)
			}
		}
		for item := range 3 * maxBatchSize {
			queue.Push(item)
		}
		expectAfterTasks(1, 2*maxBatchSize)
		var repeat func()
		repeat = func() { s.workers.push(repeat) }
		repeat()
		expectAfterTasks(10, 2*maxBatchSize)
		time.Sleep(coordinator.MaxDeferral + time.Millisecond)
		expectAfterTasks(2, 0)
		queue.Push(0)
		expectAfterTasks(10, 1)
	})
}
