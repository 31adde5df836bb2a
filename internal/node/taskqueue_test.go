package node

import (
	"strings"
	"testing"
	"time"
)

func TestStepsPassBatchesWithoutStarvingThem(t *testing.T) {
	var queue taskQueue
	var order strings.Builder
	now := time.Now()
	pushTasks := func(kind taskKind, name string, count int) {
		for range count {
			queue.push(kind, func() { order.WriteString(name) }, now)
		}
	}
	runTasks := func() {
		for !queue.isEmpty() {
			queue.take(now)()
		}
	}
	pushTasks(taskStep, "", maxPassingCount) // These pass no batch, and so must not count.
	runTasks()
	pushTasks(taskBatch, "b", 2)
	pushTasks(taskContinuation, "c", 1)
	pushTasks(taskStep, "s", maxPassingCount+1)
	runTasks()
	if expected := strings.Repeat("s", maxPassingCount) + "csbb"; order.String() != expected {
		t.Errorf("the tasks ran in the order %s, expected %s", order.String(), expected)
	}
}

func TestBatchDelayCountsWholeTurnsAndQueuedBatches(t *testing.T) {
	var queue taskQueue
	start := time.Now()
	getTime := func(milliseconds time.Duration) time.Time { return start.Add(milliseconds * time.Millisecond) }
	queue.push(taskBatch, nil, start)
	queue.push(taskStep, nil, start)
	queue.take(getTime(1))
	queue.take(getTime(10))
	queue.push(taskContinuation, nil, getTime(10))
	queue.take(getTime(20))
	queue.push(taskBatch, nil, getTime(20))
	for _, expected := range []time.Duration{(10 + 20 + 60) / 3 * time.Millisecond, 60 * time.Millisecond} {
		if delay := queue.measureBatchDelay(getTime(80)); delay != expected {
			t.Errorf("the delay is %v, expected %v", delay, expected)
		}
	}
}
