package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var failingTransfer = client.SolanaTransfer{GetBlockhash: func(context.Context) ([32]byte, error) {
	return [32]byte{}, context.DeadlineExceeded
}}

func expectOnlyUnknownOutcome(t *testing.T, name string, err error) {
	t.Helper()
	if _, isProblem := errors.AsType[*api.Problem](err); isProblem || !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("%s: error = %v, expected only ErrOutcomeUnknown", name, err)
	}
}

// Node 0 reports a conflict, and then shows an earlier payment's transaction, signature and receipt.
func TestRejectsTransactionOfAnotherPayment(t *testing.T) {
	for name, earlierIntent := range map[string]api.Intent{"other amount": newIntent(90), "same intent": newIntent(1)} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newFixture(t), t.Context()
			earlier := *must(f.wallet.Pay(ctx, "earlier", earlierIntent, transfer))
			forged := f.captureReply(func() { must(f.wallet.GetPayment(ctx, "earlier", 0)) })
			earlier.RequestID, earlier.Intent = "order", newIntent(1)
			forged.body = string(must(api.Encode(earlier)))
			f.intercept(func(node int, request *http.Request, forward func() reply) reply {
				switch {
				case node != 0:
					return forward()
				case request.Method == http.MethodPut:
					return newProblemReply(api.ProblemRequestIDConflict)
				}
				return forged
			})
			payment, err := f.wallet.Pay(ctx, "order", newIntent(1), transfer)
			if err != nil {
				t.Fatal(err)
			}
			if bytes.Equal(payment.Transaction, earlier.Transaction) {
				t.Error("Pay returned the earlier payment's transaction")
			}
		})
	}
}

func TestWithdrawalIsNoPaymentOfAnAgent(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	withdrawal := api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(uint64(api.Dollar))}
	must(must(f.admin.OpenWallet(ctx, "acme", "travel")).Withdraw(ctx, "order", withdrawal, transfer))
	_, err := f.wallet.Pay(ctx, "order", withdrawal.GetIntent(), transfer)
	expectProblem(t, err, api.ProblemRequestIDConflict)
}

func TestUnrecordedRejectionAfterLostAnswerIsUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	for _, code := range []api.ProblemCode{api.ProblemUnauthenticated, api.ProblemQuotaExceeded} {
		var requestCount atomic.Int32
		f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
			if request.Method != http.MethodPut {
				return forward()
			}
			if requestCount.Add(1) > 1 {
				return newProblemReply(code)
			}
			forward()
			return reply{status: http.StatusBadGateway}
		})
		_, err := f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(2))
		expectOnlyUnknownOutcome(t, string(code), err)
		_, err = f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(2))
		expectProblem(t, err, code)
	}
}

func TestRecordedRejectionAfterLostAnswerIsDefiniteUnlessExecuted(t *testing.T) {
	f := newFixture(t)
	putWithLostAnswer := func(version uint64) error {
		var hasLostAnswer atomic.Bool
		f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
			if answer := forward(); request.Method != http.MethodPut || hasLostAnswer.Swap(true) {
				return answer
			}
			must(f.admin.FreezeWallet(t.Context(), "acme", "travel"))
			return reply{status: http.StatusBadGateway}
		})
		_, err := f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(version))
		return err
	}
	expectOnlyUnknownOutcome(t, "an edit that took effect", putWithLostAnswer(2))
	expectProblem(t, putWithLostAnswer(9), api.ProblemVersionConflict)
}

func TestExhaustedReadIsUnavailable(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	f.config.Timeout = 2 * time.Second
	admin := must(client.Connect(t.Context(), f.config))
	for _, suffix := range []string{"/attestation", "/cluster"} {
		f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
			if strings.HasSuffix(request.URL.Path, suffix) {
				panic(http.ErrAbortHandler)
			}
			return forward()
		})
		if _, err := admin.AttestHistory(t.Context(), "acme", api.AuditHead{}); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("without answers to %s, the error is %v, expected ErrUnavailable", suffix, err)
		}
	}
}

func TestBuilderErrorAfterEffectIsUnknownOutcome(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	wallet := must(f.admin.OpenWallet(ctx, "acme", "travel"))
	withdrawal := api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(1)}
	_, err := wallet.Withdraw(ctx, "exit", withdrawal, failingTransfer)
	if expectOnlyUnknownOutcome(t, "Withdraw", err); !strings.Contains(err.Error(), "is authorized") {
		t.Errorf("Withdraw = %v, expected an error that names the authorization", err)
	}
	must(wallet.Withdraw(ctx, "exit", withdrawal, transfer))
}

func TestRejectionAfterPacingIsDefinite(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	var requestCount atomic.Int32
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method != http.MethodPut || requestCount.Add(1) > 1 {
			return forward()
		}
		return newProblemReply(api.ProblemOverloaded)
	})
	_, err := f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(9))
	expectProblem(t, err, api.ProblemVersionConflict)
}

func TestWithdrawalReportsItsStoredVerdictInsteadOfInvalidBytes(t *testing.T) {
	f := newFixture(t)
	wallet := must(f.admin.OpenWallet(t.Context(), "acme", "travel"))
	withdrawal := api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(1)}
	builder := client.SolanaTransfer{ComputeUnitLimit: 1 << 20, ComputeUnitPrice: 1 << 40, GetBlockhash: func(ctx context.Context) ([32]byte, error) {
		_, err := wallet.Withdraw(ctx, "exit", withdrawal, transfer) // An earlier submission ends during the build.
		return [32]byte{1}, err
	}}
	if _, err := wallet.Withdraw(t.Context(), "exit", withdrawal, builder); err != nil {
		t.Errorf("Withdraw = %v, expected the signed payment", err)
	}
}

func TestEditThatAProxyResendsIsNotReportedAsRejected(t *testing.T) {
	f := newFixture(t)
	var hasResent atomic.Bool
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method == http.MethodPut && !hasResent.Swap(true) {
			forward()
			must(f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(3)))
		}
		return forward()
	})
	_, err := f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(2))
	expectOnlyUnknownOutcome(t, "an edit that took effect", err)
}

// A proxy's first copy takes effect, and the cluster's time then steps forward.
func TestExpiredTimestampIsAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	for _, step := range []time.Duration{time.Millisecond, time.Minute, time.Hour} {
		f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
			if answer := forward(); request.Method != http.MethodPut {
				return answer
			}
			return editReply(newProblemReply(api.ProblemUnauthenticated), func(problem *api.Problem) {
				problem.ClusterTime = getTimestamp(request) + (api.MaxClockSkew + step).Milliseconds()
			})
		})
		_, editErr := f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(2))
		_, paymentErr := f.wallet.StartPayment(t.Context(), "order", newIntent(1), transfer)
		for _, err := range []error{editErr, paymentErr} {
			if expectOnlyUnknownOutcome(t, step.String(), err); !strings.Contains(fmt.Sprint(err), "correct the client's clock") {
				t.Errorf("the error is %v, expected advice to correct the clock", err)
			}
		}
	}
}

func TestSubmitPaymentResolvesAConflictAfterALostAnswer(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	must(f.wallet.Pay(ctx, "taken", newIntent(2), transfer))
	submitWithLostAnswer := func(requestID string) error {
		var hasLostAnswer atomic.Bool
		f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
			if answer := forward(); request.Method != http.MethodPut {
				return answer
			}
			if hasLostAnswer.Swap(true) {
				return newProblemReply(api.ProblemRequestIDConflict)
			}
			return reply{status: http.StatusBadGateway}
		})
		transaction := must(transfer.BuildTransaction(ctx, f.wallet.PayerAddress(), requestID, newIntent(1)))
		_, err := f.wallet.SubmitPayment(ctx, requestID, api.PaymentRequest{Intent: newIntent(1), Transaction: transaction})
		return err
	}
	expectOnlyUnknownOutcome(t, "a false conflict after a signature", submitWithLostAnswer("new"))
	expectProblem(t, submitWithLostAnswer("taken"), api.ProblemRequestIDConflict)
}
