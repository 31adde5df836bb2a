package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func TestTraceReportsAttemptsAndSendsItsTraceparent(t *testing.T) {
	var received atomic.Value
	p := startReverseProxy(t, func(p *reverseProxy) {
		p.ModifyResponse = func(response *http.Response) error {
			if response.Request.Method == http.MethodPut {
				received.Store(response.Request.Header.Get(api.HeaderTraceparent))
			}
			return p.editResponse(response)
		}
	})
	p.openStream(t)
	for requestID, traceparent := range map[string]string{"on-a-stream": "", "single": "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"} {
		attempts := make(chan client.Attempt, 100)
		ctx := client.WithTrace(t.Context(), client.Trace{Traceparent: traceparent, OnAttempt: func(attempt client.Attempt) { attempts <- attempt }})
		must(p.wallet.Pay(ctx, requestID, api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: 1}, transfer))
		attempt := <-attempts
		if attempt.Status != http.StatusOK || attempt.NodeURL != p.server.URL || !strings.Contains(attempt.Target, requestID) || attempt.Duration <= 0 ||
			strings.Contains(attempt.ServerTiming, "leader;dur=") != (traceparent != "") || traceparent != "" && received.Load() != traceparent {
			t.Errorf("with traceparent %q, the attempt is %+v and the node got %q", traceparent, attempt, received.Load())
		}
	}
}

func TestInvalidTraceparentDoesNotFailAPayment(t *testing.T) {
	p := startReverseProxy(t, func(*reverseProxy) {})
	for index, traceparent := range []string{"00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01\r\n", "a\nb", strings.Repeat("a", 100_000)} {
		ctx := client.WithTrace(t.Context(), client.Trace{Traceparent: traceparent})
		if _, err := p.wallet.Pay(ctx, fmt.Sprint("order-", index), api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: 1}, transfer); err != nil {
			t.Fatalf("with traceparent %.60q, Pay returned %v", traceparent, err)
		}
	}
}
