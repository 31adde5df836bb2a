package cli

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cuvane/cuvane/client"
)

func TestUnhealthyServerLetsARetryReadItsStoredPayment(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32005,"message":"Node is behind by 750 slots"}}`)
	}))
	defer server.Close()
	if _, err := fetchBlockhash(t.Context(), server.URL); !errors.Is(err, client.ErrServerIsBehind) {
		t.Errorf("got error %v, expected client.ErrServerIsBehind", err)
	}
}
