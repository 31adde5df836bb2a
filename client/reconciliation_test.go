package client_test

import (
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

// One node can set the flag, so the refusal must not reach the caller even with its receipt.
func TestRefusalBeforeARecoveryIsAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	for _, hasReceipt := range []bool{true, false} {
		f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
			answer := forward()
			answer.body = strings.Replace(answer.body, "{", `{"before_recovery":true,`, 1)
			if !hasReceipt {
				answer.header.Del(api.HeaderReceipt)
			}
			return answer
		})
		_, err := f.wallet.Pay(t.Context(), "order", newIntent(501), transfer)
		expectLostOutcome(t, "Pay", err)
		if payment := must(f.admin.GetPayment(t.Context(), "acme", "travel", "order", 0)); payment.Status != api.StatusFailed {
			t.Errorf("the payment has status %s, expected %s", payment.Status, api.StatusFailed)
		}
	}
}

func TestListedRequestIDFailsEveryCall(t *testing.T) {
	f, intent := newFixture(t), newIntent(1)
	policy := *must(f.admin.FreezeBusiness(t.Context(), "acme"))
	list := api.Reconciliation{
		PolicyVersion: policy.Version, Payments: []api.LostPayment{{Wallet: "travel", RequestID: "order", Payee: intent.Payee, Amount: intent.Amount}},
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
