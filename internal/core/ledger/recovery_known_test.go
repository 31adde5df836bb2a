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

// The lost log signed "order" on the day of the recovery.
func TestEveryResentPaymentCountsOnTheDayOfTheRecovery(t *testing.T) {
	for name, applyLastEntry := range map[string]func(*fixture){
		"signed on an earlier day": func(f *fixture) { f.expect(f.finish(f.reserve("order", 100)), "signed") },
		"closed wallet":            func(f *fixture) { f.expect(f.call(admin1, "POST", "/wallets/w/close", nil), "ok") },
	} {
		f := newFixture(t)
		applyLastEntry(f)
		f.recoverWithUncommitted(f.now)
		f.advance(24 * time.Hour)
		f.put(agent1, "order", f.newPayment("w", "other bytes", 0, 100))
		var violation error
		if total := f.store.LoadBusiness("acme").Signed.Get(f.now); total != 100 {
			violation = fmt.Errorf("%s: the business's total is %d, expected 100", name, total)
		}
		knownbug.ExpectFailure(t, violation)
	}
}

func TestUpgradeSupersedesTheUncommittedRefusalsOfAnEarlierRecovery(t *testing.T) {
	f := newFixture(t)
	f.expect(f.reserve("uncommitted", 1_000_000), "per_payment_limit_exceeded")
	f.advance(time.Second)
	f.recoverAfter(time.Second)
	upgraded := f.replayInVersion2()
	upgraded.advance(time.Second)
	var violation error
	if status := upgraded.getPayment("uncommitted").Payment.Status; status != api.StatusFailed {
		violation = fmt.Errorf("the payment is %s, although the lost log may have signed it", status)
	}
	knownbug.ExpectFailure(t, violation)
}

// replayInVersion2 returns a ledger that has applied f's entries under the rules of entry version 2.
func (f *fixture) replayInVersion2() *fixture {
	replayed := newEmptyFixture(f.t, 1)
	for _, entry := range f.entries {
		replayed.applyEntry(append([]byte{byte(logformat.EntryVersion2)}, entry[1:]...))
	}
	replayed.now = f.now
	return replayed
}

// The lost log created the wallet, and signed "order".
func TestResentPaymentOfAMissingWalletCounts(t *testing.T) {
	f := newFixture(t)
	f.recoverAfter(time.Second)
	f.call(agent1, "PUT", "/wallets/lost/payments/order", f.newPayment("w", "order", 0, 100))
	var violation error
	if total := f.store.LoadBusiness("acme").Signed.Get(f.now); total != 100 {
		violation = fmt.Errorf("the business's total is %d, expected 100", total)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestSupersededRefusalLeavesTheBusinessCapToOtherWallets(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "other")
	f.expect(f.reserve("large", 1_000_000), "per_payment_limit_exceeded")
	f.recoverWithUncommitted(f.now)
	f.advance(time.Second)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen, p.DailyCap = false, new(api.Amount(5000)) }), "ok")
	var violation error
	if reason := f.call(agent1, "PUT", "/wallets/other/payments/new", f.newPayment("other", "new", 0, 1)).Payment.Reason; reason != nil {
		violation = fmt.Errorf("the other wallet's payment is refused with %s", reason.Code)
	}
	knownbug.ExpectFailure(t, violation)
}

// The payment was sealed after the start of a fork, so the dropped side may have another signature for it.
func TestUpgradeCoversTheSealsBeforeTheFreezeOfAnEarlierRecovery(t *testing.T) {
	f := newFixture(t)
	f.expect(f.finish(f.reserve("forked", 1)), "signed")
	forkTime := f.now
	f.advance(time.Second)
	f.recoverAfter(time.Second)
	upgraded := f.replayInVersion2()
	upgraded.advance(time.Second)

	var violation error
	if !must(upgraded.openLister(admin1.key).ListPayments(api.PaymentFilter{}, "", 10)).Items[0].MayHaveOtherSignature {
		violation = errors.New("MayHaveOtherSignature is false, so settlement can report a paid payment as expired")
	}
	knownbug.ExpectFailure(t, violation)

	violation = nil
	events, _ := upgraded.readEventsAfter(0)
	if lostSince := events[len(events)-1].Change.LostSince.UnixMilli(); lostSince > forkTime {
		violation = fmt.Errorf("lost_since is %d, expected at most %d", lostSince, forkTime)
	}
	knownbug.ExpectFailure(t, violation)
}
