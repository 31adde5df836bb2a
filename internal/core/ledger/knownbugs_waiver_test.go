package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestLaterListWaivesThePaymentsThatItOmits(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 1000, 100)
	f.expect(f.reserve("open", 100), "signing")
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{newDroppedSeal("invented", 7)}})
	f.expect(f.reconcile(), "ok")
	list := f.newReconciliation()
	list.CountsOnlyListed = true
	f.expect(f.call(admin1, "POST", "/reconciliations", list), "ok")
	f.expect(f.unfreezeBusiness(), "ok")
	knownbug.ExpectFailure(t, compareSummary(f.reserve("first", 1), "signing"))

	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.reconcileAndUnfreeze(newLostPayment("open", 0), newLostPayment("invented", 0))
	f.expectBudget(0, 0)
	f.expect(f.reserve("second", 100), "signing")
}
