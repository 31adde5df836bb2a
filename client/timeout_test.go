package client_test

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/cuvane/cuvane/client"
)

func TestLargestTimeoutDoesNotOverflow(t *testing.T) {
	f := newFixture(t)
	f.config.Timeout, f.config.HedgeDelay = math.MaxInt64, math.MaxInt64
	admin := must(client.Connect(t.Context(), f.config))
	f.intercept(func(int, *http.Request, func() reply) reply {
		return reply{status: http.StatusOK, body: `{"items":[],"next_cursor":"1"}`}
	})
	if _, _, err := admin.GetEvents(t.Context(), "acme", 0, time.Second); err != nil {
		t.Error(err)
	}
}
