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

func TestPauseOfTheProcessIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result := startOperation(func() error { time.Sleep(3 * stallPollInterval); return nil })
		getStallAfterPause := func() time.Duration { return time.Hour }
		if err := awaitResult(result, getStallAfterPause, taskStallTimeout); err != nil {
			t.Error(err)
		}
	})
}

func TestTaskThatReturnsAStallErrorIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nextErr := errStalled
		repeated := &task{interval: time.Second, run: func(context.Context) (err error) {
			err, nextErr = nextErr, nil
			return err
		}}
		defer (&Node{logger: slog.New(slog.DiscardHandler), tasks: []*task{repeated}}).startTasks()()
		if time.Sleep(time.Minute); repeated.isFailing.Load() {
			t.Error("isFailing is true, although only the first run fails")
		}
	})
}
