package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestHoldIsRenewedWhileASealedPaymentHasNoAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	var preflightCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		preflightCount.Add(1)
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		answer := forward()
		if request.Method == http.MethodPut && preflightCount.Load() < 2 {
			return newProblemReply(api.ProblemUnavailable)
		}
		return answer
	})
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), f.wallet.NewRelayBuilder(must(client.NewRelay(server.URL)))))
}

func TestNewCallDoesNotRenewFixedBytes(t *testing.T) {
	slowtest.SkipIfShort(t)
	const lifetime = 1100 * time.Millisecond
	f := newFixture(t)
	f.agent.SetTransactionLifetime(lifetime)
	ctx, cancel := context.WithCancel(t.Context())
	f.intercept(func(int, *http.Request, func() reply) reply {
		cancel()
		return newProblemReply(api.ProblemUnavailable)
	})
	transaction := client.PrebuiltTransaction(must(transfer.BuildTransaction(ctx, f.wallet.PayerAddress(), "order", newIntent(1))))
	if _, err := f.wallet.Pay(ctx, "order", newIntent(1), transaction); err == nil {
		t.Fatal("Pay succeeded during an outage")
	}
	time.Sleep(lifetime)
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply { return forward() })
	_, err := f.wallet.Pay(t.Context(), "order", newIntent(1), transaction)
	if _, isInvalid := errors.AsType[*client.InvalidTransactionError](err); !isInvalid {
		t.Errorf("Pay = %v, expected an InvalidTransactionError", err)
	}
	f.agent.SetTransactionLifetime(time.Minute)
	signed := must(f.wallet.Pay(t.Context(), "order", newIntent(1), transfer))
	f.agent.SetTransactionLifetime(0)
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), client.PrebuiltTransaction(signed.Transaction)))
}
