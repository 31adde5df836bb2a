package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func expectLostOutcome(t *testing.T, name string, err error) {
	t.Helper()
	if failure, isFailed := errors.AsType[*client.FailedError](err); !isFailed || failure.Code != api.ReasonOutcomeUnknown {
		t.Errorf("%s = %v, expected a failure with %s", name, err, api.ReasonOutcomeUnknown)
	}
}

// failRequestID makes requestID a lost payment.
func (f *fixture) failRequestID(t *testing.T, requestID string) {
	policy := *must(f.admin.FreezeBusiness(t.Context(), "acme"))
	must(f.admin.ReconcileWithMissingTransactions(t.Context(), "acme", api.Reconciliation{
		PolicyVersion: policy.Version, Payments: []api.LostPayment{{Wallet: "travel", RequestID: requestID, Payee: payee, Amount: 1, Offsets: []api.Offset{}}},
	}))
	policy.Version, policy.Frozen = policy.Version+1, false
	must(f.admin.PutBusiness(t.Context(), "acme", policy))
}

// Such a refusal has the receipt of a failure.
func TestRefusalBeforeARecoveryIsAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	f.failRequestID(t, "order")
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		answer := forward()
		answer.body = strings.Replace(answer.body, `"status":"failed"`, `"status":"refused","before_recovery":true`, 1)
		return answer
	})
	_, err := f.wallet.Pay(t.Context(), "order", newIntent(1), transfer)
	expectLostOutcome(t, "Pay", err)
	if payment := must(f.admin.GetPayment(t.Context(), "acme", "travel", "order", 0)); payment.Status != api.StatusFailed {
		t.Errorf("the payment has status %s, expected %s", payment.Status, api.StatusFailed)
	}
}

func TestForgedFailureIsNoVerdict(t *testing.T) {
	f := newFixture(t)
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), transfer))
	for _, status := range []string{`"status":"failed"`, `"status":"refused","before_recovery":true`} {
		f.expectUnknownOutcome(t, status, func(forward func() reply) reply {
			answer := forward()
			answer.body = strings.Replace(answer.body, `"status":"signed"`, status, 1)
			return answer
		}, func(ctx context.Context) (any, error) { return f.admin.GetPayment(ctx, "acme", "travel", "order", 0) })
	}
}

func TestListedRequestIDFailsEveryCall(t *testing.T) {
	f, intent := newFixture(t), newIntent(1)
	policy := *must(f.admin.FreezeBusiness(t.Context(), "acme"))
	list := api.Reconciliation{
		PolicyVersion: policy.Version, Payments: []api.LostPayment{{Wallet: "travel", RequestID: "order", Payee: intent.Payee, Amount: intent.Amount, Offsets: []api.Offset{{Counter: api.CounterWallet, Amount: intent.Amount}}}},
	}
	if _, err := f.admin.Reconcile(t.Context(), "acme", list); err == nil || !strings.Contains(err.Error(), `invalid_request: payments[0]: request ID "order" lacks payload_hash`) {
		t.Fatalf("a line without bytes got %v, expected a rejection", err)
	}
	changeID := must(f.admin.ReconcileWithMissingTransactions(t.Context(), "acme", list))
	if latest := must(f.admin.ListHistory("acme", "").GetPage(t.Context(), "", 1)).Items[0]; latest.ID != changeID {
		t.Errorf("the latest change is %+v, expected ID %s", latest, changeID)
	}
	policy.Version, policy.Frozen = policy.Version+1, false
	must(f.admin.PutBusiness(t.Context(), "acme", policy))

	intent.Description = "The list has no descriptions."
	_, err := f.wallet.Pay(t.Context(), "order", intent, transfer)
	expectLostOutcome(t, "Pay", err)
	_, err = f.wallet.ResumePayment(t.Context(), "order", intent, transfer)
	expectLostOutcome(t, "ResumePayment", err)
	_, err = must(f.admin.OpenWallet(t.Context(), "acme", "travel")).
		Withdraw(t.Context(), "order", api.Withdrawal{Asset: api.AssetUSDC, Payee: intent.Payee, Units: api.NewUnits(1)}, transfer)
	expectLostOutcome(t, "Withdraw", err)
}
