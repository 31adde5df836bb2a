package retry

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// outageSender answers each attempt after a round trip, with StatusUnavailable until its outage ends.
type outageSender struct {
	outageEnd    time.Time
	attemptCount atomic.Int32
}

const outageRoundTrip = 10 * time.Millisecond

type fixedAttempt Result

func (a fixedAttempt) Evaluate() Result { return Result(a) }

func (s *outageSender) Send(ticket Ticket) {
	s.attemptCount.Add(1)
	result := fixedAttempt{Status: StatusAnswered, Leader: ticket.Node}
	if time.Now().Before(s.outageEnd) {
		result = fixedAttempt{Status: StatusUnavailable, RetryAfter: time.Hour}
	}
	time.AfterFunc(outageRoundTrip, func() { ticket.Finish(result) })
}

func TestAllCallsEndWithinThreeRoundTripsOfTheFirstRetryAfterAnOutage(t *testing.T) {
	const callCount, outageDuration = 200, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		executor, sender := NewExecutor(time.Hour, nil), &outageSender{outageEnd: time.Now().Add(outageDuration)}
		executor.Update(func(s *Scheduler, _ Time) {
			for range 5 {
				s.AddNode()
			}
		})
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				if outcome := executor.Execute(t.Context(), Request{Timeout: 30 * time.Second}, sender); outcome != OutcomeAnswered {
					t.Errorf("the outcome is %s, expected %s", outcome, OutcomeAnswered)
				}
			})
		}
		time.Sleep(outageDuration - time.Millisecond)
		if actual, limit := sender.attemptCount.Load(), int32(callCount+retriesPerAnswer+outageDuration/retryInterval); actual > limit {
			t.Errorf("%d calls made %d attempts, expected at most %d", callCount, actual, limit)
		}
		calls.Wait()
		if actual, limit := time.Since(sender.outageEnd), retryInterval+3*outageRoundTrip; actual > limit {
			t.Errorf("the last call ended %v after the outage, expected at most %v", actual, limit)
		}
	})
}
