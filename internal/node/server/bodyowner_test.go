package server_test

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestPlatformKeyUsesNoTurnOfABusinessForLargeBodies(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 0)
	body := string(must(api.Encode(newBusinessPolicy(1)))) + strings.Repeat(" ", 1<<16)
	defer f.entry.Server.HoldLargeBodyTurns("acme")()
	f.expect(200, f.PlatformKey, "PUT", businessPath, body)
	f.expect(429, admin, "PUT", businessPath, body, "large changes")
}
