package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

// With blocks of 200 ms, a blockhash lasts no longer than one signing.
func TestSolanaBytesGetOneSigningTimeout(t *testing.T) {
	for version, expected := range map[logformat.EntryVersion]string{logformat.EntryVersion5: "signing", 0: "invalid_request"} {
		f := newFixtureOfVersion(t, version)
		request := f.signPayment(agent1, "a", "stale", 1)
		f.submit(request)
		f.advance(signingTimeout)
		f.expect(f.submit(request), expected)
	}
}

func TestRepeatedSolanaBytesAreSignedUntilTheirAgeLimit(t *testing.T) {
	for _, c := range []struct {
		age           time.Duration
		hasValidUntil bool
		expected      string
	}{
		{30*time.Second - time.Millisecond, false, "signing"},
		{30 * time.Second, false, "invalid_request"},
		{45*time.Second - time.Millisecond, true, "signing"},
		{45 * time.Second, true, "transaction_rejected"},
	} {
		f := newFixture(t)
		body := f.newPayment("w", "stale", 0, 1)
		evaluatedAt := f.putReplaceable(body, time.Second).Payment.CreatedAt.UnixMilli()
		f.advance(time.Second)
		f.now = evaluatedAt + c.age.Milliseconds()
		if c.hasValidUntil {
			f.expect(f.putReplaceable(body, time.Second), c.expected)
		} else {
			f.expect(f.put(agent1, "a", body), c.expected)
		}
	}
}
