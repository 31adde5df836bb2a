package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// A recovery in entry version 2 stores neither its source's commit index nor the start of a fork.
func TestPaymentsBeforeARecoveryOfVersion2AreMarked(t *testing.T) {
	f := newVersion3Fixture(t)
	f.expect(f.reserve("uncommitted", 1_000_000), "per_payment_limit_exceeded")
	f.expect(f.finish(f.reserve("forked", 1)), "signed")
	f.advance(time.Second)
	f.recoverAfter(time.Second)
	upgraded := f.replayInVersion2()
	upgraded.entryVersion = 0
	upgraded.advance(time.Second)
	upgraded.reconcileAndUnfreeze()
	payments := must(upgraded.openLister(admin1.key).ListPayments(api.PaymentFilter{}, "", 10)).Items
	expectEqual(t, "the payment count", len(payments), 2)
	for _, payment := range payments {
		var violation error
		if payment.Status == api.StatusRefused && !payment.IsBeforeRecovery {
			violation = errors.New("the refusal lacks before_recovery, although the lost log may have signed the payment")
		} else if payment.Status == api.StatusSigned && !payment.MayHaveOtherSignature {
			violation = errors.New("the payment lacks may_have_other_signature, although a dropped log may have signed it too")
		}
		knownbug.ExpectFailure(t, violation)
	}
}
