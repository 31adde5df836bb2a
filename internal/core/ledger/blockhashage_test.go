package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

// With blocks of 200 ms, a blockhash lasts no longer than one signing.
func TestSolanaBytesGetOneSigningTimeout(t *testing.T) {
	for version, expected := range map[logformat.EntryVersion]string{logformat.EntryVersion5: "signing", 0: "invalid_request"} {
		f := newFixtureOfVersion(t, version)
		request := f.signPayment(agent1, "a", "stale", 1)
		f.submit(request)
		f.advance(signingTimeout)
		f.expect(f.submit(request), expected)
	}
}
