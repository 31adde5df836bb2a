package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// compareSignedAmount returns an error unless the budget of wallet "w" has expected as its signed amount.
func (f *fixture) compareSignedAmount(expected api.Amount) error {
	if signed := f.getWallet("w").Budget.Signed; signed != expected {
		return fmt.Errorf("the signed amount is %s, expected %s", signed, expected)
	}
	return nil
}

// Entry version 4 stores no payload hash, so the second line replaces the first.
func TestLineWithOtherBytesCountsBesideALineOfVersion4(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion4)
	f.recoverWithSeals()
	f.expect(f.reconcile(newLineWithBytes("first", nil, 100)), "ok")
	f.expectBudget(100, 0)
	f.entryVersion = 0
	f.reconcileAndUnfreeze(newLineWithBytes("second", nil, 30))
	knownbug.ExpectFailure(t, f.compareSignedAmount(130))
}

// Entry version 4 stores no payload hash of a plan's seal, so the line replaces it.
func TestLineWithOtherBytesCountsBesideASealOfVersion4(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion4)
	seal, _ := newSealWithBytes("sealed")
	f.recoverWithSeals(seal)
	f.entryVersion = 0
	f.reconcileAndUnfreeze(newLineWithBytes("other", nil, 30))
	knownbug.ExpectFailure(t, f.compareSignedAmount(130))
}

// The payee's provisional sum keeps the log index of the first recovery, which precedes its second addition.
func TestPayeeThatWasAddedAgainBetweenTwoRecoveriesCountsAsListedInTheSecond(t *testing.T) {
	f := newFixture(t)
	f.editScopedCaps(func(p *api.WalletPolicy) {
		p.Payees, p.UnlistedPayees = []api.Address{newPayee(0)}, &api.UnlistedPayees{PerPaymentLimit: 50, DailyCap: 50}
	})
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze(newLostPayment("first", 5))
	f.editScopedCaps(func(p *api.WalletPolicy) { p.Payees = []api.Address{newPayee(1)} })
	f.editScopedCaps(func(p *api.WalletPolicy) { p.Payees = []api.Address{newPayee(0)} })
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze(newLostPayment("second", 50))
	knownbug.ExpectFailure(t, compareSummary(f.pay(agent1, "allowed", unlistedPayee, 1), "signing"))
}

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
