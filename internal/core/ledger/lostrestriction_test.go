package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (f *fixture) signConfirmation(caller actor) *logformat.Request {
	summary := f.store.DescribeDeniedPayees(&f.meta)
	return f.signDenial(caller, 0, api.DeniedPayeesChange{Previous: summary.Revision, ConfirmedRecovery: &summary.UnconfirmedRecovery})
}

// The surviving log has a lifted restriction, and only the lost log had its renewal.
func TestRecoveryStopsPaymentsUntilThePlatformConfirms(t *testing.T) {
	testEachRestriction(t, func(f *fixture, signRestriction restrictionSigner, code string) {
		f.expect(f.submit(signRestriction(platform, false)), "ok")
		f.expect(f.finish(f.reserve("surviving", 1)), "signed")
		f.recoverShard(logformat.Recovery{})
		f.unfreezeWithoutConfirmation()
		f.expect(f.reserve("new", 1), reconciliationRequired)
		f.expect(f.submitAsLeader(f.signPayment(agent1, "new", "new", 1)), reconciliationRequired)
		_, err := f.CheckPayment(agent1.key, "acme", "w", f.newPayment("w", "new", 0, 1), f.now)
		expectEqual(f.t, "dry run", summarizeError(err), reconciliationRequired)
		f.expect(f.reserve("surviving", 1), "signed")
		f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
		f.expect(f.finish(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))), "signed")

		f.expect(f.submit(f.signConfirmation(admin1)), "forbidden")
		f.expect(f.denyPayees(newPayee(unlistedPayee)), "ok")
		f.expect(f.reserve("new", 1), reconciliationRequired)

		f.expect(f.submit(signRestriction(platform, true)), "ok")
		f.expect(f.submit(f.signConfirmation(platform)), "ok")
		f.expect(f.reserve("new", 1), code)
		f.expect(f.submit(signRestriction(platform, false)), "ok")
		f.expect(f.reserve("allowed", 1), "signing")
	})
}

func TestConfirmationHoldsForOneRecovery(t *testing.T) {
	f := newFixture(t)
	f.expect(f.submit(f.signConfirmation(platform)), "ok")
	for range 2 {
		lost := f.signConfirmation(platform)
		f.recoverShard(logformat.Recovery{})
		f.unfreezeWithoutConfirmation()
		f.expect(f.submit(lost), "version_conflict")
		f.expect(f.reserve("new", 1), reconciliationRequired)
	}
	f.expect(f.submit(f.signConfirmation(platform)), "ok")
	f.expect(f.reserve("new", 1), "signing")
}

func (f *fixture) unfreezeWithoutConfirmation() {
	f.t.Helper()
	f.expect(f.reconcile(), "ok")
	f.expect(f.submit(f.signUnfreeze(admin1, "/freeze")), "ok")
}

// A surviving log without any request of the platform is the same whether or not the lost one had its first.
func TestRecoveryAwaitsThePlatformEvenBeforeItsFirstRestriction(t *testing.T) {
	testEachRestriction(t, func(f *fixture, signRestriction restrictionSigner, code string) {
		f.recoverShard(logformat.Recovery{})
		f.unfreezeWithoutConfirmation()
		f.expect(f.reserve("new", 1), reconciliationRequired)
		f.expect(f.submit(signRestriction(platform, true)), "ok")
		f.expect(f.submit(f.signConfirmation(platform)), "ok")
		f.expect(f.reserve("new", 1), code)
	})
}

// No reported log has the business, so only the time of its creation shows that it may be a lost one.
func TestBusinessThatIsCreatedBeforeTheConfirmationMustReconcile(t *testing.T) {
	for _, isConfirmedFirst := range []bool{false, true} {
		f := newEmptyFixture(t, 1)
		if f.recoverShard(logformat.Recovery{}); isConfirmedFirst {
			f.expect(f.submit(f.signConfirmation(platform)), "ok")
		}
		f.expect(f.call(platform, "PUT", "?new=true", newBusinessPolicy()), "ok")
		f.createWallets(newWalletPolicy(), "w")
		if f.expect(f.submit(f.signConfirmation(platform)), "ok"); !isConfirmedFirst {
			f.expect(f.reserve("lost", 1), reconciliationRequired)
			f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
			f.reconcileAndUnfreeze(newLostPayment("lost", 1))
			f.expectUnknownOutcome(f.reserve("lost", 1))
		}
		f.expect(f.reserve("new", 1), "signing")
	}
}
