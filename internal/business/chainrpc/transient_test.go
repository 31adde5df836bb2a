package chainrpc

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestCallOutlastsTransientErrors(t *testing.T) {
	slowtest.SkipIfShort(t)
	var callCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		switch callCount.Add(1) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			writer.WriteHeader(http.StatusBadGateway)
		case 3:
			_, _ = io.WriteString(writer, `{"jsonrpc":"2.0","id":1,"error":{"code":-32004,"message":"Block not available"}}`)
		default:
			_, _ = io.WriteString(writer, `{"jsonrpc":"2.0","id":1,"result":7}`)
		}
	}))
	defer server.Close()
	if blockTime, err := Call[int64](t.Context(), New(server.URL), "getBlockTime", 1); blockTime != 7 || err != nil {
		t.Errorf("Call() = %d, %v, expected 7", blockTime, err)
	}
}
