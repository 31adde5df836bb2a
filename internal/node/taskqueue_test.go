package node

import (
	"testing"
	"time"
)

func TestStepPassesABatchAfterAFractionOfItsWait(t *testing.T) {
	start := time.Now()
	for batchWait, expected := range map[time.Duration]string{(stepWeight - 1) * time.Millisecond: "step", (stepWeight + 1) * time.Millisecond: "batch"} {
		var queue taskQueue
		var first string
		queue.push(taskBatch, func() { first = "batch" }, start.Add(-batchWait))
		queue.push(taskStep, func() { first = "step" }, start.Add(-time.Millisecond))
		if queue.take(start)(); first != expected {
			t.Errorf("after the batch has waited %v, the %s ran first", batchWait, first)
		}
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
