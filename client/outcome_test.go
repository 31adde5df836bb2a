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
	"github.com/cuvane/cuvane/internal/testing/knownbug"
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

func TestRejectionAfterLostAnswerIsUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	for _, code := range []api.ProblemCode{
		api.ProblemInvalidRequest, api.ProblemUnauthenticated, api.ProblemForbidden, api.ProblemNotFound,
		api.ProblemRequestIDConflict, api.ProblemVersionConflict, api.ProblemTooLarge,
	} {
		var requestCount atomic.Int32
		f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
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
	f := newFixture(t)
	for _, isUnsubmitted := range []bool{true, false} {
		var requestCount atomic.Int32
		f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
			if request.Method != http.MethodPut || requestCount.Add(1) > 1 {
				return forward()
			}
			return reply{status: http.StatusTooManyRequests, body: fmt.Sprintf(`{"status":429,"code":"overloaded","unsubmitted":%t}`, isUnsubmitted)}
		})
		if _, err := f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(9)); isUnsubmitted {
			expectProblem(t, err, api.ProblemVersionConflict)
		} else {
			expectOnlyUnknownOutcome(t, "a rejection after a plain 429", err)
		}
	}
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

func TestTimestampThatExpiresDuringACallIsAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	for timeSinceExpiry, expected := range map[time.Duration]bool{time.Millisecond: true, api.MaxClockSkew: true, api.MaxClockSkew + time.Minute: false} {
		f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
			if request.Method != http.MethodPut {
				return forward()
			}
			return editReply(newProblemReply(api.ProblemUnauthenticated), func(problem *api.Problem) {
				problem.ClusterTime = getTimestamp(request) + (api.MaxClockSkew + timeSinceExpiry).Milliseconds()
			})
		})
		_, editErr := f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(2))
		_, paymentErr := f.wallet.StartPayment(t.Context(), "order", newIntent(1), transfer)
		for _, err := range []error{editErr, paymentErr} {
			if err == nil || errors.Is(err, client.ErrOutcomeUnknown) != expected {
				t.Errorf("%v after the expiry, the error is %v; expected an unknown outcome: %t", timeSinceExpiry, err, expected)
			}
		}
	}
}

func TestClockStepBetweenResentCopiesIsAnUnknownOutcome(t *testing.T) {
	if err := checkClockStepBetweenCopies(t, time.Minute); err != nil {
		t.Error(err)
	}
}

// The second copy's answer equals that to a client whose clock is slow.
func TestLargeClockStepBetweenResentCopiesIsAnUnknownOutcome(t *testing.T) {
	knownbug.ExpectFailure(t, checkClockStepBetweenCopies(t, time.Hour))
}

func checkClockStepBetweenCopies(t *testing.T, step time.Duration) error {
	f := newFixture(t)
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if answer := forward(); request.Method != http.MethodPut {
			return answer
		}
		return editReply(newProblemReply(api.ProblemUnauthenticated), func(problem *api.Problem) {
			problem.ClusterTime = getTimestamp(request) + (api.MaxClockSkew + step).Milliseconds()
		})
	})
	_, err := f.admin.PutWalletPolicy(t.Context(), "acme", "travel", f.newPolicy(2))
	if version := must(f.admin.GetWallet(t.Context(), "acme", "travel")).Policy.Version; version != 2 {
		t.Fatalf("the policy has version %d, expected 2", version)
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return nil
	}
	return err
}
