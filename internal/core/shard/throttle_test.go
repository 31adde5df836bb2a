package shard

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/work"
)

func TestThrottleStartsOneTaskAtATimeWithoutSpareCapacity(t *testing.T) {
	const capacity = 3
	background := work.NewTaskQueue(capacity, func() {})
	var now, taskDuration time.Duration
	limiter, finishedCount := throttle{background: background, spare: new(work.SpareCapacity), getTime: func() time.Duration { return now }}, 0
	addTasks := func(count int) {
		for range count {
			limiter.addTask(func() { finishedCount, now = finishedCount+1, now+taskDuration })
		}
	}
	expectFinished := func(expected int) {
		t.Helper()
		for range background.Len() {
			process, _ := background.Take(1)
			process()
		}
		if finishedCount != expected {
			t.Fatalf("%d tasks have finished, expected %d", finishedCount, expected)
		}
	}
	addTasks(2)
	expectFinished(2)

	limiter.spare.Update(true)
	addTasks(8)
	expectFinished(2)
	limiter.tick()
	limiter.tick() // The first task is still running.
	expectFinished(3)
	taskDuration = time.Hour
	limiter.tick()
	expectFinished(4)
	limiter.tick()
	expectFinished(4)
	now += maxThrottlePause
	limiter.tick()
	expectFinished(5)

	limiter.spare = new(work.SpareCapacity)
	limiter.tick()
	expectFinished(5 + capacity)
	limiter.tick()
	expectFinished(10)
}
