package shard

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/work"
)

func TestDiskReplacementWaitsForRoomInTheBackgroundQueue(t *testing.T) {
	background := work.NewTaskQueue(1, func() {})
	background.Push(func() {})
	s := &Shard{set: &Set{background: background}, isScheduled: true}
	var changeCount, finishCount int
	s.replaceDisk(func(done func(error)) { changeCount++; done(nil) }, func() { finishCount++ })
	for range 3 {
		if background.Len() > 0 {
			process, _ := background.Take(1)
			process()
		}
		if _, err := s.process(0, &s.inbox); err != nil {
			t.Fatal(err)
		}
		s.inbox.reset()
	}
	if changeCount != 1 || finishCount != 1 || s.isBusy {
		t.Errorf("change ran %d times and finish %d times, and isBusy is %t; expected once each and false", changeCount, finishCount, s.isBusy)
	}
}
