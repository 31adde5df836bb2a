package relay

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestMetricsCountRequestsAndOpenDeliveries(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	f.acceptPayments(2)
	handler, metrics := f.relay.NewHandler(), httptest.NewRecorder()
	handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/preflight", strings.NewReader("{")))
	handler.ServeHTTP(metrics, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for _, line := range []string{
		`cuvane_relay_request_duration_seconds_count{code="400",route="POST /v1/preflight"} 1`,
		`cuvane_relay_open_deliveries{chain="base"} 2`, `cuvane_relay_outage{chain="base"} 0`,
	} {
		if !strings.Contains(metrics.Body.String(), line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
}
