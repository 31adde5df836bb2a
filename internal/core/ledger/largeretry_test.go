package ledger

import "testing"

func TestRetryOfALargeEditInEffectNeedsNoEntry(t *testing.T) {
	f, document := newFixture(t), newWalletPolicy()
	document.Version, document.Payees = 2, listDistinctPayees(1000)
	request := f.sign(admin1, "PUT", "/wallets/w/policy", document)
	f.expect(f.submitAsLeader(request), "ok")
	entryCount := len(f.entries)
	for range 2 * maxLoggedCopies {
		f.expect(f.submitAsLeader(request), "ok")
	}
	expectEqual(t, "entry count", len(f.entries), entryCount)

	// Another signed request needs its own acknowledgement.
	f.expect(f.submitAsLeader(f.sign(admin2, "PUT", "/wallets/w/policy", document)), "ok")
	expectEqual(t, "entry count", len(f.entries), entryCount+1)
}
