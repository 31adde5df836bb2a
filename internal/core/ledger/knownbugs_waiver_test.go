package ledger

import (
	"fmt"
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

func TestLastPartWaivesTheSealOfALineInAnEarlierPart(t *testing.T) {
	f := newFixture(t)
	seal, _ := newSealWithBytes("sealed")
	f.recoverWithSeals(seal)
	first := f.newReconciliation(newLineWithBytes("other", nil, 30))
	first.HasMore = true
	f.expect(f.call(admin1, "POST", "/reconciliations", first), "ok")
	last := f.newReconciliation()
	last.CountsOnlyListed = true
	f.expect(f.call(admin1, "POST", "/reconciliations", last), "ok")
	var violation error
	if signed := f.getWallet("w").Budget.Signed; signed != 30 {
		f.expectBudget(130, 0)
		violation = fmt.Errorf("the signed amount is %s, expected only the line's", signed)
	}
	knownbug.ExpectFailure(t, violation)
}
