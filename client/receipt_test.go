package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// expectUnknownOutcome lets every node answer through forge, and cancels the call at the third attempt.
func (f *fixture) expectUnknownOutcome(t *testing.T, name string, forge func(forward func() reply) reply, call func(context.Context) (any, error)) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var attemptCount atomic.Int32
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		if attemptCount.Add(1) >= 3 {
			cancel()
			return newProblemReply(api.ProblemUnavailable)
		}
		return forge(forward)
	})
	if _, err := call(ctx); !errors.Is(err, client.ErrOutcomeUnknown) || attemptCount.Load() < 3 {
		t.Errorf("%s: error is %v after %d attempts, expected an unknown outcome after three", name, err, attemptCount.Load())
	}
}

// captureReply returns the last reply that call gets.
func (f *fixture) captureReply(call func()) reply {
	var captured atomic.Pointer[reply]
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		captured.Store(new(forward()))
		return *captured.Load()
	})
	call()
	return *captured.Load()
}

func removeReceipt(forward func() reply) reply {
	answer := forward()
	answer.header.Del(api.HeaderReceipt)
	return answer
}

var overLimitPayment = api.PaymentRequest{Intent: newIntent(501), Transaction: []byte{1}}

func TestVerdictWithoutReceiptIsUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	must(f.wallet.StartPayment(t.Context(), "canceled", newIntent(200), transfer))
	must(f.wallet.StartPayment(t.Context(), "rejected", newIntent(200), transfer))
	business := *must(f.admin.GetBusiness(t.Context(), "acme"))
	expect := func(name string, call func(context.Context) (any, error)) {
		f.expectUnknownOutcome(t, name, removeReceipt, call)
	}
	expect("submit", func(ctx context.Context) (any, error) {
		return f.wallet.SubmitPayment(ctx, "refused", overLimitPayment)
	})
	expect("wait", func(ctx context.Context) (any, error) { return f.wallet.GetPayment(ctx, "refused", time.Second) })
	expect("get", func(ctx context.Context) (any, error) { return f.admin.GetPayment(ctx, "acme", "travel", "refused", 0) })
	expect("cancel", func(ctx context.Context) (any, error) {
		return f.admin.CancelPayment(ctx, "acme", "travel", "canceled")
	})
	expect("reject", func(ctx context.Context) (any, error) {
		return f.approver.DecidePayment(ctx, "acme", "travel", "rejected", api.DecisionReject, newIntent(200))
	})
	expect("put business", func(ctx context.Context) (any, error) { return f.admin.PutBusiness(ctx, "acme", business) })
	expect("create wallets", func(ctx context.Context) (any, error) {
		return f.admin.WithUnconfirmedAddresses().CreateWallets(ctx, "acme", []api.NewWallet{{ID: "travel", Chain: api.ChainSolana, Policy: f.newPolicy(1)}})
	})
	expect("put policy", func(ctx context.Context) (any, error) {
		return f.admin.PutWalletPolicy(ctx, "acme", "travel", f.newPolicy(2))
	})
	expect("freeze wallet", func(ctx context.Context) (any, error) { return f.admin.FreezeWallet(ctx, "acme", "travel") })
	expect("freeze business", func(ctx context.Context) (any, error) { return f.admin.FreezeBusiness(ctx, "acme") })
}

func TestReceiptOfEarlierFreezeDoesNotAcknowledgeLaterOne(t *testing.T) {
	f := newFixture(t)
	lifted := f.newPolicy(3)
	earlier := f.captureReply(func() { lifted.FreezeID = must(f.admin.FreezeWallet(t.Context(), "acme", "travel")).FreezeID })
	must(f.admin.PutWalletPolicy(t.Context(), "acme", "travel", lifted))
	time.Sleep(time.Millisecond) // the resolution of a request's timestamp
	f.expectUnknownOutcome(t, "freeze", func(func() reply) reply { return earlier },
		func(ctx context.Context) (any, error) { return f.admin.FreezeWallet(ctx, "acme", "travel") })
}

func TestForgedRefusalMovesCallToAnotherNode(t *testing.T) {
	f := newFixture(t)
	invalid := api.PaymentRequest{Intent: newIntent(1), Transaction: []byte{1}}
	refusal := f.captureReply(func() { _, _ = f.wallet.SubmitPayment(t.Context(), "other", invalid) })
	refusal.body = strings.Replace(refusal.body, `"other"`, `"order"`, 1)
	var requests recorder
	f.intercept(func(node int, request *http.Request, forward func() reply) reply {
		if answer := forward(); requests.record(node, request) > 1 {
			return answer
		}
		return refusal
	})
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), transfer))
	if nodes, signatures := requests.take(); len(nodes) != 2 || nodes[0] == nodes[1] || signatures[0] != signatures[1] {
		t.Errorf("requests went to nodes %v with signatures %v, expected one request to two nodes", nodes, signatures)
	}
}

func TestReceiptCoversFieldsOfRefusal(t *testing.T) {
	f := newFixture(t)
	_, _ = f.wallet.Pay(t.Context(), "order", newIntent(501), transfer)
	authentic := f.captureReply(func() { must(f.admin.GetPayment(t.Context(), "acme", "travel", "order", 0)) })
	for original, replacement := range map[string]string{
		`"per_payment_limit_exceeded"`: `"expired"`, `"amount":"501`: `"amount":"1`, `"limit":"500`: `"limit":"5`,
		`"remaining":"`: `"remaining":"1`, `"wallet":1`: `"wallet":2`, `"reason":{`: `"reason":{"objector":3,`,
		`"intent":{`: `"intent":{"description":"x",`, `"reason":`: `"other":`,
	} {
		forged := authentic
		forged.body = strings.Replace(forged.body, original, replacement, 1)
		f.expectUnknownOutcome(t, replacement, func(func() reply) reply { return forged },
			func(ctx context.Context) (any, error) { return f.admin.GetPayment(ctx, "acme", "travel", "order", 0) })
	}
	for _, ids := range [][3]string{{"other", "travel", "order"}, {"acme", "other", "order"}, {"acme", "travel", "other"}} {
		f.expectUnknownOutcome(t, strings.Join(ids[:], "/"), func(func() reply) reply { return authentic },
			func(ctx context.Context) (any, error) { return f.admin.GetPayment(ctx, ids[0], ids[1], ids[2], 0) })
	}
}

func TestNodeGivesNoVerdictWithoutReceipt(t *testing.T) {
	f := newFixture(t)
	f.nodes.WithholdReceipts()
	expectUnavailable := func(forward func() reply) reply {
		answer := forward()
		if answer.status != http.StatusServiceUnavailable {
			t.Errorf("status is %d with body %s, expected 503", answer.status, answer.body)
		}
		return answer
	}
	f.expectUnknownOutcome(t, "submit", expectUnavailable, func(ctx context.Context) (any, error) { return f.wallet.SubmitPayment(ctx, "order", overLimitPayment) })
	f.expectUnknownOutcome(t, "freeze", expectUnavailable, func(ctx context.Context) (any, error) { return f.admin.FreezeBusiness(ctx, "acme") })
}

func TestIdenticalBytesDoNotGetEarlierSignature(t *testing.T) {
	f := newFixture(t)
	earlier := must(f.wallet.Pay(t.Context(), "earlier", newIntent(1), transfer))
	earlier.RequestID = "order"
	f.intercept(func(node int, _ *http.Request, forward func() reply) reply {
		if node != 0 {
			return forward()
		}
		return reply{status: http.StatusOK, body: string(must(api.Encode(earlier)))}
	})
	_, err := f.wallet.SubmitPayment(t.Context(), "order", api.PaymentRequest{Intent: earlier.Intent, Transaction: earlier.Transaction})
	if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Code != api.ReasonDuplicateTransaction {
		t.Errorf("SubmitPayment = %v, expected duplicate_transaction", err)
	}
}

func TestForwardedSubmissionHasReceiptOnlyIfBytesLackRequestID(t *testing.T) {
	f := newFixture(t)
	for requestID, memo := range map[string]string{"order-1": "order-1", "order-2": "", "order-3": "my-order-3"} {
		f.intercept(func(node int, request *http.Request, forward func() reply) reply {
			if node == 0 || request.Method != http.MethodPut {
				return reply{status: http.StatusBadGateway}
			}
			answer := forward()
			if receipt := answer.header.Get(api.HeaderReceipt); answer.status == http.StatusOK && (receipt == "") != (memo == requestID) {
				t.Errorf("payment %q with memo %q has receipt %q", requestID, memo, receipt)
			}
			return answer
		})
		transaction := must(transfer.BuildTransaction(t.Context(), f.wallet.PayerAddress(), memo, newIntent(1)))
		must(f.wallet.SubmitPayment(t.Context(), requestID, api.PaymentRequest{Intent: newIntent(1), Transaction: transaction}))
	}
}

func TestClientRequiresReceiptOfSignedPayment(t *testing.T) {
	f := newFixture(t)
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), transfer))
	read := func(ctx context.Context) (any, error) {
		return f.approver.GetPayment(ctx, "acme", "travel", "order", 0)
	}
	must(read(t.Context()))
	f.expectUnknownOutcome(t, "other bytes", func(forward func() reply) reply {
		return editReply(forward(), func(payment *api.Payment) { payment.Transaction[0]++ })
	}, read)
}
