package client_test

import (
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

func TestOutageDoesNotRenewFixedBytes(t *testing.T) {
	slowtest.SkipIfShort(t)
	const lifetime = 1100 * time.Millisecond
	f := newFixture(t)
	f.agent.SetTransactionLifetime(lifetime)
	var outageEnd atomic.Pointer[time.Time]
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method == http.MethodPut {
			// valid_until can be earlier than the lifetime's end, because the client's estimate of the time lags.
			outageEnd.CompareAndSwap(nil, new(time.Now().Add(lifetime)))
			if time.Now().Before(*outageEnd.Load()) {
				return newProblemReply(api.ProblemUnavailable)
			}
		}
		return forward()
	})
	transaction := must(transfer.BuildTransaction(t.Context(), f.wallet.PayerAddress(), "order", newIntent(1)))
	_, err := f.wallet.Pay(t.Context(), "order", newIntent(1), client.PrebuiltTransaction(transaction))
	if _, isInvalid := errors.AsType[*client.InvalidTransactionError](err); !isInvalid {
		t.Errorf("Pay = %v, expected an InvalidTransactionError", err)
	}
}

func TestRelayedPaymentIsSignedOnlyWhileItsFundsAreHeld(t *testing.T) {
	const holdDuration = 10 * time.Second
	f := newFixture(t)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "{}") }))
	defer server.Close()
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method == http.MethodPut {
			if lifetime := time.Until(parseTime(request.URL.Query().Get(api.ValidUntilParameter))); lifetime > holdDuration {
				t.Errorf("the payment may be signed for %s, expected at most %s", lifetime, holdDuration)
			}
		}
		return forward()
	})
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), f.wallet.NewRelayBuilder(must(client.NewRelay(server.URL)))))
}
