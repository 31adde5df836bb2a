package server_test

import (
	"testing"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestCallsWithoutAKeyTakeTurns(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 0)
	defer f.entry.Server.FillPublicResponses()()
	f.expect(429, nil, "GET", "/v1/status", nil)
	f.expect(429, nil, "GET", "/v1/cluster", nil)
	f.expect(200, nil, "GET", "/readyz", nil)
	f.expect(200, admin, "GET", businessPath, nil)
}
