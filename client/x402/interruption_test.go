package x402

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func TestInterruptedOfferLeavesAPaymentUsable(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	must(m.buyReport(Purchase{ID: "order"}))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", "1000")
		writer.WriteHeader(http.StatusPaymentRequired)
		_, _ = io.WriteString(writer, `{"x402Version":1,`)
	}))
	defer server.Close()
	m.url = server.URL
	if _, err := m.buyReport(Purchase{ID: "order"}); !errors.Is(err, io.ErrUnexpectedEOF) || hasType[*UnusablePaymentError](err) {
		t.Errorf("Fetch = %v, expected a network error", err)
	}
}

func TestRetryAtASellerThatIsDownHasAnUnknownOutcome(t *testing.T) {
	for fault, handle := range map[string]http.HandlerFunc{
		"status 502":          func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) },
		"a closed connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"a partial offer": func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", "1000")
			writer.WriteHeader(http.StatusPaymentRequired)
		},
	} {
		t.Run(fault, func(t *testing.T) {
			m := newMarket(t, api.ChainBase)
			must(m.buyReport(Purchase{ID: "paid"}))
			server := httptest.NewServer(handle)
			defer server.Close()
			for id, expected := range map[string]bool{"paid": true, "unused": false} {
				response, _, err := m.buyer.Fetch(must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)), Purchase{ID: id})
				if err == nil {
					must(0, response.Body.Close())
				}
				if errors.Is(err, client.ErrOutcomeUnknown) != expected {
					t.Errorf("Fetch of %q = %v, expected an unknown outcome only for the paid purchase", id, err)
				}
			}
		})
	}
}

func TestRetryOfARemovedAgentHasAnUnknownOutcome(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	must(m.buyReport(Purchase{ID: "paid"}))
	policy := must(m.admin.GetWallet(t.Context(), "acme", "buyer")).Policy
	policy.Version, policy.Agents = 2, []api.Key{client.GenerateKey().Public()}
	must(m.admin.PutWalletPolicy(t.Context(), "acme", "buyer", policy))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) }))
	defer server.Close()
	response, _, err := m.buyer.Fetch(must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)), Purchase{ID: "paid"})
	if err == nil {
		must(0, response.Body.Close())
	}
	if !errors.Is(err, client.ErrAccessRevoked) || hasType[*api.Problem](err) {
		t.Errorf("Fetch = %v, expected ErrAccessRevoked without a problem", err)
	}
}
