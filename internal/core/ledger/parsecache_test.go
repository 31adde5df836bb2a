package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// The fixture's mirror prepares nothing, and must reach the same heads.
func TestPreparedRequestServesOnlyTheSameBytes(t *testing.T) {
	f, document := newFixture(t), newWalletPolicy()
	document.Version, document.Payees = 2, listDistinctPayees(api.MaxPayees/2)
	genuine := f.sign(admin1, "PUT", "/wallets/w/policy", document)
	document.DailyCap++
	forged := f.sign(admin1, "PUT", "/wallets/w/policy", document)
	forged.Timestamp, forged.Signature = genuine.Timestamp, genuine.Signature

	f.NewPreparation(logformat.EncodeEntry(f.now, logformat.AppendRequest(nil, genuine)))()
	f.expect(f.submit(forged), "unauthenticated")
	expectEqual(t, "prepared requests", len(f.parsed.requests), 1)
	f.expect(f.submit(genuine), "ok")
	expectEqual(t, "prepared requests", len(f.parsed.requests), 0)
}
