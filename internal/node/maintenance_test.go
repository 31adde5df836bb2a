package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestHungTaskIsReportedAndDoesNotBlockTheShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		block := func(context.Context) error {
			<-t.Context().Done()
			return nil
		}
		hung, progressing := &task{interval: time.Second, run: block}, &task{interval: time.Second, run: block, getStall: func() time.Duration { return 0 }}
		stopTasks := (&Node{logger: slog.New(slog.DiscardHandler), tasks: []*task{hung, progressing}}).startTasks()
		if time.Sleep(taskStallTimeout + 2*time.Second); !hung.isFailing.Load() || progressing.isFailing.Load() {
			t.Errorf("isFailing is %t for the hung task and %t for the progressing one", hung.isFailing.Load(), progressing.isFailing.Load())
		}
		stoppingAt := time.Now()
		if stopTasks(); time.Since(stoppingAt) != taskStopTimeout {
			t.Errorf("stopping took %s, expected %s", time.Since(stoppingAt), taskStopTimeout)
		}
	})
}
