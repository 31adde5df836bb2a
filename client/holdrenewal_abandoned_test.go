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

func TestHoldIsRenewedAfterACallHasEndedWithoutAnAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	// Four renewals outlast the time in which the cluster can seal the payment.
	const renewalCount, holdDuration, timeout = 4, 10 * time.Second, time.Minute
	for name, isSealed := range map[string]bool{"sealed": true, "never received": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var isDelivered, isOutage atomic.Bool
			renewals := make(chan struct{}, 100)
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/v1/holds" {
					renewals <- struct{}{}
				}
				if isDelivered.Load() {
					writer.WriteHeader(http.StatusNotFound)
				}
				_, _ = io.WriteString(writer, "{}")
			}))
			defer server.Close()
			ctx, cancel := context.WithCancel(t.Context())
			f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
				if request.Method == http.MethodPut {
					if isSealed {
						forward()
					}
					isOutage.Store(true)
					cancel()
				} else if !isOutage.Load() {
					return forward()
				}
				return newProblemReply(api.ProblemUnavailable)
			})
			relay := must(client.NewRelay(server.URL))
			if _, err := f.wallet.Pay(ctx, "order", newIntent(1), f.wallet.NewRelayBuilder(relay)); !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Fatalf("Pay = %v, expected ErrOutcomeUnknown", err)
			}
			waitForRenewals := func(count int) {
				for index := range count {
					select {
					case <-renewals:
					case <-time.After(holdDuration):
						t.Fatalf("the hold has ended after %d of %d renewals", index, count)
					}
				}
			}
			waitForRenewals(renewalCount)
			if isOutage.Store(false); isSealed {
				waitForRenewals(2)
				isDelivered.Store(true)
			}
			for deadline := time.Now().Add(timeout); relay.CountAbandonedHolds() > 0; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the hold is still renewed")
				}
			}
		})
	}
}

func TestHoldIsRenewedAfterAFailedDelivery(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	renewals := make(chan api.PreflightRequest, 100)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/v1/deliveries":
			cancel()
			writer.WriteHeader(http.StatusBadGateway)
		case "/v1/holds":
			var renewal api.PreflightRequest
			_ = api.Decode(must(io.ReadAll(request.Body)), &renewal)
			renewals <- renewal
			writer.WriteHeader(http.StatusNotFound)
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	if _, err := f.wallet.Send(ctx, "order", newIntent(7), must(client.NewRelay(server.URL))); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("Send = %v, expected ErrOutcomeUnknown", err)
	}
	select {
	case renewal := <-renewals:
		if renewal.RequestID != "order" || renewal.Intent.Amount != newIntent(7).Amount {
			t.Errorf("the renewal is %+v, expected the payment's request ID and amount", renewal)
		}
	case <-time.After(30 * time.Second):
		t.Error("the hold has ended without a renewal")
	}
}
