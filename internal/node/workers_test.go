package node

import (
	"sync"
	"testing"
	"time"
)

// startBlockedTasks returns once taskCount tasks are running. They end with the test.
func startBlockedTasks(t *testing.T, pool *workerPool, taskCount int) {
	var started sync.WaitGroup
	for range taskCount {
		started.Add(1)
		pool.push(func() {
			started.Done()
			<-t.Context().Done()
		})
	}
	waitForGroup(t, "the tasks have started", &started)
}

func startTestPool(t *testing.T, coreCount int) *workerPool {
	pool := newWorkerPool(coreCount)
	pool.start()
	t.Cleanup(pool.stop)
	return pool
}

func TestUtilizationIsTheFractionOfCoresWithATask(t *testing.T) {
	for taskCount, expected := range map[int]float64{0: 0, 1: 0.25, 2: 0.5, 6: 1} {
		pool := startTestPool(t, 4)
		for range taskCount {
			startBlockedTasks(t, pool, 1)
		}
		now := time.Now()
		pool.measureUtilization(now)
		if utilization := pool.measureUtilization(now.Add(time.Second)); utilization != expected {
			t.Errorf("utilization with %d tasks is %v, expected %v", taskCount, utilization, expected)
		}
	}
}

// The time of the calls stands still, so the task never becomes overdue.
func TestHalfOfTheCoresTakeTasksAtOnce(t *testing.T) {
	for runningCount, expectsWakeup := range []bool{true, true, true, false} {
		pool := startTestPool(t, 6)
		for range runningCount {
			startBlockedTasks(t, pool, 1)
		}
		now := time.Now()
		pool.mutex.Lock()
		pool.tasks = append(pool.tasks, queuedTask{func() {}, now})
		pool.adjustWorkers(now)
		hasWoken := pool.waking != nil
		pool.mutex.Unlock()
		if hasWoken != expectsWakeup {
			t.Errorf("with %d of 6 cores busy, a wake-up is %t, expected %t", runningCount, hasWoken, expectsWakeup)
		}
	}
}
