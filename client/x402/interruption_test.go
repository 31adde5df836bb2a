package x402

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cuvane/cuvane/api"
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
