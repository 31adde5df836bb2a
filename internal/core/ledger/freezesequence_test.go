package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// This is TestFreezeAll under the current entry version, in which a Recovery for the same entry takes the place of a new nonce.
func TestApprovedFreezeAllNeedsItsOperatorsSignatureAndANewApproval(t *testing.T) {
	f := newFixture(t)
	applyAndConfirm := func(signer cluster.Operator) {
		f.applyApprovedFreeze(signer, 2, 7)
		f.expect(f.submit(f.signConfirmation(platform)), "ok")
	}
	applyAndConfirm(1)
	f.expect(f.reserve("a", 1), "signing")
	applyAndConfirm(2)
	f.expect(f.reserve("b", 1), reconciliationRequired)
	f.reconcileAndUnfreeze()
	applyAndConfirm(2)
	f.expect(f.reserve("c", 1), reconciliationRequired)
	replayed := f.appendApproval(f.signFreezeAll(2, 2, 100))
	f.apply(replayed)
	f.expect(f.submit(f.signConfirmation(platform)), "ok")
	f.reconcileAndUnfreeze()
	f.apply(replayed)
	f.expect(f.reserve("d", 1), "signing")
}

// TestLedgerMatchesModel lifts no freeze in the entry that starts it. Here a second ledger with the same log supplies the freeze_id.
func TestUnfreezeInTheEntryOfItsFreeze(t *testing.T) {
	for path, refusal := range map[string]string{"/freeze": "business_frozen", "/wallets/w/freeze": "wallet_frozen"} {
		f, predictor := newFixture(t), newFixture(t)
		open := f.expect(f.reserve("open", 1), "signing").Open
		predictor.expect(predictor.reserve("open", 1), "signing")
		freeze := predictor.signNextVersion(admin1, path, func(isFrozen *bool, _ **api.Hash) { *isFrozen = true })
		predictor.expect(predictor.submit(freeze), "ok")
		steps := []struct {
			request  *logformat.Request
			expected string
		}{
			{freeze, "ok"},
			{predictor.signUnfreezeWithoutID(path), "version_conflict"},
			{predictor.signPayment(agent1, "frozen", "frozen", 1), refusal},
			{predictor.signUnfreeze(admin1, path), "ok"},
			{predictor.signPayment(agent1, "lifted", "lifted", 1), "signing"},
		}
		var commands []byte
		for _, step := range steps {
			commands = f.AppendRequest(commands, step.request)
		}
		f.apply(logformat.AppendSeal(commands, newSeal(open)))
		for _, step := range steps {
			f.expect(f.outcomes[step.request.Signature], step.expected)
		}
		f.expectBudget(0, 2) // The seal of the earlier policy version has no effect.
	}
}

// TestStolenKeyCannotVoidItsRemoval uses a new withdrawal ID in each round.
func TestRepeatedWithdrawalVoteCannotVoidARemoval(t *testing.T) {
	f := newQuorumFixture(t)
	f.expect(f.call(admin3, "POST", "/freeze", nil), "ok")
	removal := f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Admins = listKeys(admin1, admin2) }), "pending")
	for _, expected := range []string{"pending", "request_id_conflict", "request_id_conflict"} {
		f.timestamp += 4 * time.Minute.Milliseconds()
		f.expect(f.call(admin3, "PUT", withdrawalPath, testWithdrawal), expected)
		f.expect(f.call(admin3, "POST", "/freeze", nil), "ok")
		f.timestamp -= 4 * time.Minute.Milliseconds()
	}
	f.expect(f.call(admin2, "PUT", "", removal.Pending.BusinessPolicy), "ok")
	f.expect(f.call(admin3, "POST", "/freeze", nil), "forbidden")
}
