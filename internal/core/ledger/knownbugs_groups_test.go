package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The lost log moved "w" to group "b", signed 100 there, and moved it back.
func TestLostPaymentCountsInTheGroupOfAnUndoneMove(t *testing.T) {
	reserveAboveCap := func(repeatedMoves ...string) Outcome {
		f := newGroupFixture(t, api.GroupLimits{MonthlyCap: new(api.Amount(100))})
		f.expect(f.moveWallet("v", "b"), "ok")
		f.recoverShard(logformat.Recovery{})
		for _, group := range repeatedMoves {
			f.expect(f.moveWallet("w", group), "ok")
		}
		f.reconcileAndUnfreeze(newLostPayment("lost", 100))
		return f.reserveIn("v", 1)
	}
	const expected = "group_cap_exceeded"
	if err := compareSummary(reserveAboveCap("b", "a"), expected); err != nil {
		t.Fatalf("with both moves repeated: %v", err)
	}
	knownbug.ExpectFailure(t, compareSummary(reserveAboveCap(), expected))
}
