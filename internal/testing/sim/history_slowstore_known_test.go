package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// checkRetryWithSlowStores repeats an old payment while each store's read takes delay.
func (s *scenario) checkRetryWithSlowStores(delay time.Duration) error {
	old := s.signOldPayment()
	for _, n := range s.nodes {
		n.storage.segments.delay = delay
	}
	retry := s.submitOnce(old, old.requestID)
	s.runFor(2 * time.Second)
	if !retry.isDone {
		return errors.New("the retry of an old payment has no answer after 2 s")
	}
	return retry.err
}

func TestOldPaymentIsAnsweredInTimeWhileAllStoresAreSlow(t *testing.T) {
	t.Run("200 ms", func(t *testing.T) {
		runScript(t, func(s *scenario) { mustSucceed(s.checkRetryWithSlowStores(200 * time.Millisecond)) })
	})
	t.Run("1 s", func(t *testing.T) {
		runScript(t, func(s *scenario) { knownbug.ExpectFailure(t, s.checkRetryWithSlowStores(time.Second)) })
	})
}
