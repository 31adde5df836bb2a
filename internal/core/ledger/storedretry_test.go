package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestStoredRetryAnswersOnlyAnExactRepetition(t *testing.T) {
	f := newFixture(t)
	f.finish(f.reserve("signed", 100))
	f.expect(f.reserve("refused", 501), "per_payment_limit_exceeded")
	f.reserve("open", 100)
	f.check(f.Flush())
	for _, requestID := range []string{"open", "new"} {
		if f.FindStoredRetry(f.signPayment(agent1, requestID, requestID, 100)) != nil {
			t.Errorf("request ID %q has a StoredRetry, expected none", requestID)
		}
	}

	for requestID, amount := range map[string]api.Amount{"signed": 100, "refused": 501} {
		request := f.signPayment(agent1, requestID, requestID, amount)
		outcome, isFound := f.FindStoredRetry(request).ReadOutcome()
		expectEqual(t, "isFound of "+requestID, isFound, true)
		expectEqual(t, "outcome of "+requestID, outcome, f.submit(request))
	}

	collision := f.FindStoredRetry(f.signPayment(agent1, "signed", "signed", 100))
	collision.request = f.signPayment(agent1, "colliding", "signed", 100)
	if outcome, isFound := collision.ReadOutcome(); isFound {
		t.Errorf("another request ID with the same request key has the outcome %+v, expected none", outcome)
	}

	otherIntent := f.newPayment("w", "signed", 0, 100)
	otherIntent.Intent.Description = "another description"
	for name, request := range map[string]*logformat.Request{
		"a roleless key":      f.signPayment(roleless, "signed", "signed", 100),
		"another intent":      f.sign(agent1, "PUT", "/wallets/w/payments/signed", otherIntent),
		"another transaction": f.signPayment(agent1, "signed", "another memo", 100),
	} {
		if outcome, isFound := f.FindStoredRetry(request).ReadOutcome(); isFound {
			t.Errorf("a request with %s has the outcome %+v, expected none", name, outcome)
		}
	}
}
