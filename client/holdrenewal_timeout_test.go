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
	"github.com/cuvane/cuvane/internal/testing/knownbug"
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
	var violation error
	select {
	case <-preflights:
	case <-time.After(10 * time.Second):
		violation = errors.New("the hold has ended without a renewal")
	}
	knownbug.ExpectFailure(t, violation)
}
