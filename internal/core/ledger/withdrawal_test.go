package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const withdrawalPath = "/wallets/w/withdrawals/out"

// testWithdrawal exceeds every limit of newWalletPolicy, and its payee is not listed.
var testWithdrawal = api.Withdrawal{Asset: api.AssetUSDC, Payee: newPayee(9), Units: api.NewUnits(5000)}

func newQuorumFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.confirmKeys(admin2, admin3)
	f.expect(f.editBusiness(func(document *api.BusinessPolicy) { document.AdminQuorum = 2 }), "ok")
	return f
}

func (f *fixture) sendByQuorum(method, path string, document any) {
	f.t.Helper()
	f.expect(f.call(admin1, method, path, document), "pending")
	f.expect(f.call(admin2, method, path, document), "ok")
}

func (f *fixture) signWithdrawal(caller actor, withdrawal api.Withdrawal, blockhash byte) *logformat.Request {
	transfer := chain.NewWithdrawalTransfer(f.getWallet("w").Address, &withdrawal)
	transaction := must(solana.BuildTransfer(transfer, solana.BuildOptions{Blockhash: [32]byte{blockhash}}))
	return f.sign(caller, "PUT", withdrawalPath+"/transaction", api.WithdrawalTransaction{Transaction: transaction})
}

func TestWithdrawalNeedsTheAdminQuorum(t *testing.T) {
	f := newQuorumFixture(t)
	outsiders := []actor{agent1, approver1, platform, unauthorized}
	for _, caller := range outsiders {
		f.expect(f.call(caller, "PUT", withdrawalPath, testWithdrawal), "forbidden")
	}
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
	costlier := testWithdrawal
	costlier.MaxFee = 1 << 40
	f.expect(f.call(admin2, "PUT", withdrawalPath, costlier), "pending")
	forged := f.sign(unauthorized, "PUT", withdrawalPath, testWithdrawal)
	forged.Key = admin2.key
	f.expect(f.submit(forged), "unauthenticated")
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")

	f.expect(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.expect(f.call(admin3, "PUT", withdrawalPath, costlier), "request_id_conflict")
	for _, caller := range outsiders {
		f.expect(f.submit(f.signWithdrawal(caller, testWithdrawal, 1)), "forbidden")
	}
	forged = f.signWithdrawal(unauthorized, testWithdrawal, 1)
	forged.Key = admin1.key
	f.expect(f.submit(forged), "unauthenticated")
	f.expect(f.finish(f.submit(f.signWithdrawal(admin3, testWithdrawal, 1))), "signed")
}

func TestWithdrawalIsSignedOnce(t *testing.T) {
	for _, asset := range []string{api.AssetUSDC, api.AssetSOL, newPayee(8).String()} {
		f, withdrawal := newFixture(t), testWithdrawal
		withdrawal.Asset = asset
		vote, transaction := f.sign(admin1, "PUT", withdrawalPath, withdrawal), f.signWithdrawal(admin1, withdrawal, 1)
		f.expect(f.submit(vote), "ok")
		signing := f.submit(transaction)
		f.expectBudget(0, 0)
		expectEqual(t, "listed budget", must(f.openLister(admin1.key).ListWallets("", "", "", 1)).Items[0].Budget, f.getWallet("w").Budget)
		f.expect(f.submit(f.signWithdrawal(admin2, withdrawal, 2)), "request_id_conflict")
		signed := f.expect(f.finish(signing), "signed").Payment
		expectEqual(t, "withdrawal", *signed.Withdrawal, withdrawal)
		f.expectBudget(0, 0)

		f.expect(f.submit(vote), "ok")
		f.expect(f.call(admin2, "PUT", withdrawalPath, withdrawal), "ok")
		expectEqual(t, "retry", f.submit(transaction).Payment, signed)
		f.expect(f.submit(f.signWithdrawal(admin1, withdrawal, 2)), "request_id_conflict")
	}
}

func TestWithdrawalAndPaymentShareRequestIDs(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	paid := f.finish(f.reserve("out", 1)).Payment
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "request_id_conflict")
	f.expect(f.call(admin1, "PUT", withdrawalPath+"/transaction", api.WithdrawalTransaction{Transaction: paid.Transaction}), "request_id_conflict")
}

func TestWithdrawalWithOtherBytesIsRefused(t *testing.T) {
	f, other := newFixture(t), testWithdrawal
	other.Asset = api.AssetSOL
	f.expect(f.call(admin1, "PUT", withdrawalPath, other), "ok")
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "transaction_mismatch")
}

func TestInvalidWithdrawalsAreRejected(t *testing.T) {
	f, usdc, units := newFixture(t), solana.New().GetUSDCAddress(), api.NewUnits(1)
	for _, withdrawal := range []api.Withdrawal{
		{Asset: usdc.String(), Payee: newPayee(1), Units: units},
		{Asset: api.AssetSOL, Payee: f.getWallet("w").Address, Units: units},
		{Asset: api.AssetUSDC, Payee: usdc, Units: units},
		{Asset: api.AssetETH, Payee: api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}, Units: units},
	} {
		f.expect(f.call(admin1, "PUT", withdrawalPath, withdrawal), "invalid_request")
	}
}

func TestWithdrawalAuthorizationEnds(t *testing.T) {
	f := newFixture(t)
	for _, path := range []string{"/wallets/w/freeze", "/freeze"} {
		target := withdrawalPath + f.formatFreezeCount("w")
		effective, redundant := f.sign(admin1, "PUT", target, testWithdrawal), f.sign(admin2, "PUT", target, testWithdrawal)
		f.expect(f.submit(effective), "ok")
		f.expect(f.submit(redundant), "ok")
		f.expect(f.call(admin3, "POST", path, nil), "ok")
		f.expect(f.submit(effective), "version_conflict")
		f.expect(f.submit(redundant), "version_conflict")
		f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")
	}
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.advance(api.WithdrawalLifetime)
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "forbidden")

	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.advance(api.WithdrawalLifetime - time.Second)
	f.expect(f.finish(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))), "signed")
}

func TestFreezeCancelsAnUnsealedWithdrawal(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	signing := f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))
	f.expect(f.call(admin2, "POST", "/wallets/w/freeze", nil), "ok")
	f.expect(f.finish(signing), "canceled")
}

func TestRejectedWithdrawalTransactionNeverTakesEffect(t *testing.T) {
	f := newFixture(t)
	early := f.signWithdrawal(admin1, testWithdrawal, 1)
	f.expect(f.submit(early), "forbidden")
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.expect(f.submit(early), "forbidden")
}

func TestClosedWalletOnlyWithdraws(t *testing.T) {
	f := newQuorumFixture(t)
	f.expect(f.reserve("waiting", 300), "pending_approval")
	f.expect(f.call(agent1, "POST", "/wallets/w/close", nil), "forbidden")
	f.sendByQuorum("POST", "/wallets/w/close", nil)
	f.expect(f.call(admin3, "POST", "/wallets/w/close", nil), "ok")
	expectEqual(t, "closed", f.getWallet("w").Closed, true)
	f.expect(f.getPayment("waiting"), "agent_revoked")
	f.expect(f.reserve("late", 1), "forbidden")
	f.expect(f.editWallet(func(document *api.WalletPolicy) { document.Frozen = false }), "invalid_request")
	f.sendByQuorum("PUT", withdrawalPath, testWithdrawal)
	f.expect(f.finish(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))), "signed")
}

func TestVersion1KnowsNoWithdrawalRotationOrPlatformFreeze(t *testing.T) {
	f := replayGoldenLog(t)
	f.expect(f.submitInVersion1(f.sign(platform, "POST", "/freeze", nil)), "forbidden")
	for knownKind, request := range map[logformat.RequestKind]*logformat.Request{
		logformat.PutBusiness:    f.sign(admin1, "PUT", withdrawalPath, testWithdrawal),
		logformat.PutPayment:     f.signWithdrawal(admin1, testWithdrawal, 1),
		logformat.FreezeWallet:   f.sign(admin1, "POST", "/wallets/w/close", nil),
		logformat.FreezeBusiness: f.sign(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: []string{"w"}}),
	} {
		entry := logformat.EncodeEntry(f.now, logformat.AppendCheckpoint(f.AppendRequest(nil, request), logformat.Checkpoint{}))
		entry[0] = byte(logformat.EntryVersion1)
		f.applyEntry(entry)
		expectEqual(t, "executed commands", len(f.outcomes)+f.checkpoints, 0)
		request.Kind = knownKind // The path, not the stored kind, determines what a call does.
		f.expect(f.submitInVersion1(request), "no outcome")
	}
}
