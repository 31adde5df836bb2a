package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func TestHoldIsRenewedAfterACallHasEndedWithoutAnAnswer(t *testing.T) {
	f := newFixture(t)
	preflights := make(chan struct{}, 100)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		preflights <- struct{}{}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		answer := forward()
		if request.Method == http.MethodPut {
			cancel()
			return newProblemReply(api.ProblemUnavailable)
		}
		return answer
	})
	builder := f.wallet.NewRelayBuilder(must(client.NewRelay(server.URL)))
	if _, err := f.wallet.Pay(ctx, "order", newIntent(1), builder); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("Pay = %v, expected ErrOutcomeUnknown", err)
	}
	for len(preflights) > 0 {
		<-preflights
	}
	select {
	case <-preflights:
	case <-time.After(30 * time.Second):
		t.Error("the hold was not renewed")
	}
}
