package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

const batchPath = "/wallet-batches"

func newWithdrawalBatch(withdrawal api.Withdrawal, walletIDs ...string) (batch api.WalletBatch) {
	for _, id := range walletIDs {
		batch.Withdrawals = append(batch.Withdrawals, api.BatchWithdrawal{Wallet: id, RequestID: "out", Withdrawal: withdrawal})
	}
	return batch
}

func (f *fixture) listHistory(walletID string, kind api.ChangeKind) []api.Change {
	return must(f.openLister(admin1.key).ListHistory(walletID, kind, "", 100)).Items
}

func TestBatchAuthorizesEachWithdrawalOnce(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "v")
	f.confirmKeys(admin2)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 }), "ok")
	batch, respelled := newWithdrawalBatch(testWithdrawal, "w", "v"), newWithdrawalBatch(testWithdrawal, "v", "w")
	respelled.Withdrawals[0].Withdrawal.MaxFee = policy.DefaultWithdrawalFeeLamports
	f.expect(f.call(agent1, "POST", batchPath, batch), "forbidden")
	f.expect(f.call(admin1, "POST", batchPath, batch), "pending")
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")
	f.expect(f.call(admin2, "POST", batchPath, respelled), "ok")
	f.expect(f.call(admin1, "POST", batchPath, batch), "ok")
	respelled.Withdrawals[0].Withdrawal.Units = api.NewUnits(1)
	f.expect(f.call(admin1, "POST", batchPath, respelled), "request_id_conflict")

	signing := f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))
	f.expect(f.call(admin1, "POST", batchPath, batch), "ok")
	f.expect(f.finish(signing), "signed")
	f.advance(api.WithdrawalLifetime)
	f.sendByQuorum("POST", batchPath, batch)
	history := f.listHistory("w", "")
	expectEqual(t, "changes of the withdrawn wallet", len(history), 2)
	expectEqual(t, "senders", history[0].SentBy, listKeys(admin1, admin2))
	expectEqual(t, "cause", history[0].Cause, f.listHistory("", api.ChangeWalletBatch)[0].ID)
	expectEqual(t, "changes of the other wallet", len(f.listHistory("v", "")), 3)
}

func TestInvalidBatchHasNoEffect(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "v")
	toItself := newWithdrawalBatch(testWithdrawal, "w", "v")
	toItself.Withdrawals[1].Withdrawal.Payee = f.getWallet("v").Address
	f.expect(f.call(admin1, "POST", batchPath, toItself), "invalid_request")
	f.expect(f.call(admin1, "POST", batchPath, newWithdrawalBatch(testWithdrawal, "w", "missing")), "not_found")
	f.expect(f.call(admin1, "POST", batchPath, api.WalletBatch{Close: []string{"w", "missing"}}), "not_found")
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")
	f.expect(f.reserve("open", 1), "signing")
	for _, batch := range []api.WalletBatch{{}, {Close: []string{"w", "w"}}, {Close: []string{"v"}, Withdrawals: toItself.Withdrawals[:1]}} {
		if batch.Validate() == nil {
			t.Errorf("batch %+v is valid", batch)
		}
	}
}

func TestFreezeStopsABatch(t *testing.T) {
	for path, freezeCount := range map[string]uint64{"/freeze": 2, "/wallets/v/freeze": 1} {
		f := newDelayFixture(t)
		f.createWallets(newWalletPolicy(), "v", "other")
		batch := newWithdrawalBatch(testWithdrawal, "w", "v")
		f.expectDelay(f.call(admin1, "POST", batchPath, batch), testDelay)
		f.advance(time.Hour)
		f.expect(f.call(admin2, "POST", "/wallets/other/freeze", nil), "ok")
		f.expectDelay(f.call(admin1, "POST", batchPath, batch), testDelay-time.Hour)
		f.expect(f.call(admin2, "POST", path, nil), "ok")
		if pending := must(f.openLister(admin1.key).ListChanges("", 10)).Items; slices.ContainsFunc(pending, func(c api.Change) bool { return !c.IsObsolete }) {
			t.Errorf("the pending changes are %+v, expected none that takes a vote", pending)
		}
		f.advance(testDelay)
		f.expect(f.call(admin1, "POST", batchPath, batch), "version_conflict")
		batch.FreezeCount = freezeCount
		f.expectDelay(f.call(admin1, "POST", batchPath, batch), testDelay)
	}
}

func TestFreezeOfAFrozenWalletEndsItsWithdrawalOfABatch(t *testing.T) {
	f, batch := newFixture(t), newWithdrawalBatch(testWithdrawal, "w")
	f.expect(f.call(admin2, "POST", "/wallets/w/freeze", nil), "ok")
	batch.FreezeCount = 1
	vote := f.sign(admin1, "POST", batchPath, batch)
	f.expect(f.submit(vote), "ok")
	f.advance(time.Second)
	f.expect(f.call(admin2, "POST", "/wallets/w/freeze", nil), "ok")
	f.expect(f.submit(vote), "version_conflict")
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")
}

func TestBatchWaitsForItsUnlistedPayee(t *testing.T) {
	f := newDelayFixture(t)
	f.createWallets(newWalletPolicy(), "v")
	batch := newWithdrawalBatch(testWithdrawal, "v", "w")
	batch.Withdrawals[0].Withdrawal.Payee = safePayee
	f.expectDelay(f.call(admin1, "POST", batchPath, batch), testDelay)
	batch.Withdrawals[1].Withdrawal.Payee = safePayee
	f.expect(f.call(admin1, "POST", batchPath, batch), "ok")
}

func TestBatchWaitsForTheReconciliation(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	f.expect(f.call(admin1, "POST", batchPath, newWithdrawalBatch(testWithdrawal, "w")), reconciliationRequired)
}

func TestBatchClosesItsWallets(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "v", "other")
	f.reserve("pending", 300)
	f.expect(f.call(admin1, "POST", "/wallets/v/close", nil), "ok")
	for range 2 {
		f.expect(f.call(admin1, "POST", batchPath, api.WalletBatch{Close: []string{"w", "v"}}), "ok")
		f.advance(time.Millisecond)
	}
	f.expectBudget(0, 0)
	f.expect(f.editWallet(func(*api.WalletPolicy) {}), "invalid_request")
	expectEqual(t, "closures", len(f.listHistory("", api.ChangeCloseWallet)), 2)
	expectEqual(t, "senders of the last policy", f.listHistory("w", "")[0].SentBy, listKeys(admin1))
	expectEqual(t, "versions", []uint64{f.getWallet("v").Policy.Version, f.getWallet("other").Policy.Version}, []uint64{2, 1})
}
