package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// Other work takes some of the CPUs for 8 s, as OT does without a correlation pool, or a replay. The busiest business bears
// the whole deficit, and a payment that is repeated after each 429 gains no priority by its age.
func TestRetriedPaymentIsAnsweredInTimeWhileCPUsAreShort(t *testing.T) {
	const rate, duration = 2000, 8 * time.Second
	m := newModel(rate*8/10, localDelay)
	var longest time.Duration
	var submit func(command Command, firstSentAt time.Duration)
	submit = func(command Command, firstSentAt time.Duration) {
		handleResult := func(_ ledger.Outcome, err error) {
			if longest = max(longest, m.now-firstSentAt); err != nil {
				m.schedule(time.Second, func() { submit(command, firstSentAt) })
			}
		}
		command.Timeout, command.Receiver = modelTimeout, coordinator.ReceiverFunc(handleResult)
		if err := m.Submit(command); err != nil {
			handleResult(ledger.Outcome{}, err)
		}
	}
	for delay := time.Duration(0); delay < duration; delay += time.Second / rate {
		m.schedule(delay, func() {
			command := m.drawPayment()
			copy(command.Request.Signature[1:], fmt.Sprint(delay))
			submit(command, m.now)
		})
	}
	m.runFor(duration)
	m.capacity = 2 * rate
	var violation error
	if m.runFor(duration); longest > 2*time.Second {
		violation = fmt.Errorf("a payment was answered after %v", longest)
	}
	knownbug.ExpectFailure(t, violation)
}
