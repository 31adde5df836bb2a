package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func newFixtureWithDroppedSeals(t *testing.T, count int) *fixture {
	f, recovery := newFixtureOfVersion(t, logformat.EntryVersion5), logformat.Recovery{}
	for _, requestID := range listIDs("dropped", count) {
		recovery.DroppedSeals = append(recovery.DroppedSeals, newDroppedSeal(requestID, 1))
	}
	f.recoverShard(recovery)
	return f
}

func TestReconciliationChargesDroppedSealsInBoundedSteps(t *testing.T) {
	slowtest.SkipIfShort(t)
	const count = 3*maxDoubtfulPerStep + 1
	f := newFixtureWithDroppedSeals(t, count)
	f.expect(f.reconcile(), "ok")
	f.expectBusinessTotal(maxDoubtfulPerStep)
	f.expectImportableState()
	expectEqual(t, "the leader's next entry is due", f.GetNextExpiry(), f.now)
	f.now++
	f.expect(f.unfreezeBusiness(), "overloaded")
	f.advance(time.Millisecond)
	f.advance(time.Millisecond)
	f.expectBusinessTotal(count)
	f.expect(f.unfreezeBusiness(), "ok")
	f.expectImportableState()
}

// The waiver must not cover what the second recovery reports, and the rest of the queue waits with that.
func TestRecoveryEndsTheStepsOfAReconciliation(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, isWaived := range []bool{false, true} {
		f := newFixtureWithDroppedSeals(t, maxDoubtfulPerStep+5)
		list := f.newReconciliation()
		list.CountsOnlyListed = isWaived
		f.expect(f.call(admin1, "POST", "/reconciliations", list), "ok")
		f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{newDroppedSeal("later", 100)}})
		f.advance(time.Second)
		expectEqual(t, "unreconciled", *must(f.GetBusinessBudget(admin1.key, "acme", f.now)).Unreconciled, 105)
		list = f.newReconciliation()
		list.CountsOnlyListed = !isWaived
		f.expect(f.call(admin1, "POST", "/reconciliations", list), "ok")
		f.expect(f.unfreezeBusiness(), "ok")
		f.expectBusinessTotal(map[bool]api.Amount{false: maxDoubtfulPerStep, true: 105}[isWaived])
		f.expectImportableState()
	}
}
