package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestDroppedRequestsCountOnceAndSpareTheKeptSeals(t *testing.T) {
	f := newFixture(t)
	kept := f.sealPayment("kept", 1)
	requests := []logformat.DroppedSeal{newDroppedSeal("kept", 1), newDroppedSeal("order", 100), newDroppedSeal("order", 100), newDroppedSeal("refused", 400)}
	for i := range requests {
		requests[i].ID, requests[i].PayloadHash = api.Hash{}, api.Hash{byte(1 + i)}
	}
	f.recoverShard(logformat.Recovery{CommittedSeals: listSealIDs(kept), DroppedSeals: requests})
	f.recordSeals(kept)
	f.reconcileAndUnfreeze(newLostPayment("refused", 0))
	f.expectBusinessTotal(101)
	f.expectUnknownOutcome(f.getPayment("order"))
	if payment := f.getPayment("kept").Payment; payment.Status != api.StatusSigned || payment.MayHaveOtherSignature {
		t.Errorf("the kept payment is %+v, expected its only signature", payment)
	}
}
