package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// createTargets is createWallets with the confirmations of four operators.
func (f *fixture) createTargets(group string, ids ...string) {
	document := newWalletPolicy()
	document.Group = group
	f.createWallets(document, ids...)
	f.sendKeyMessages(f.meta.LastKeyBatch, logformat.KeyConfirmation, 4)
}

// newTreasuryFixture lets "w", which has no group, pay the wallets "team-*". "team-a" is in group "a", and "team-b" in "b".
func newTreasuryFixture(t *testing.T, limits api.GroupLimits) *fixture {
	f := newFixture(t)
	f.advance(time.Hour)
	f.expect(f.setGroups(limits, "a", "b"), "ok")
	f.createTargets("a", "team-a")
	f.createTargets("b", "team-b")
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.InternalTransfers = &api.InternalTransfers{WalletPrefix: "team-"} }), "ok")
	return f
}

func (f *fixture) editTreasury(edit func(*api.WalletPolicy)) {
	f.t.Helper()
	f.expect(f.sendWalletEdit("w", edit), "ok")
}

func (f *fixture) newTransfer(memo, payeeWallet string, payee api.Address, amount api.Amount) api.PaymentRequest {
	intent := api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: amount}
	transfer := f.store.LoadWallet(f.store.LoadBusiness("acme"), "w").MakeTransfer(&intent)
	return api.PaymentRequest{Intent: intent, Transaction: must(solana.BuildTransfer(transfer, solana.BuildOptions{Memo: memo})), PayeeWallet: payeeWallet}
}

func (f *fixture) signTransfer(requestID, payeeWallet string, amount api.Amount) *logformat.Request {
	return f.sign(agent1, "PUT", "/wallets/w/payments/"+requestID, f.newTransfer(requestID, payeeWallet, f.getWallet(payeeWallet).Address, amount))
}

func (f *fixture) transfer(payeeWallet string, amount api.Amount) Outcome {
	f.t.Helper()
	return f.submit(f.signTransfer(fmt.Sprint("t", f.timestamp), payeeWallet, amount))
}

func (f *fixture) expectTransferFault(outcome Outcome, text string) {
	f.t.Helper()
	if message := f.expect(outcome, "payee_not_allowed").Payment.Reason.Message; !strings.Contains(message, text) {
		f.t.Errorf("message %q lacks %q", message, text)
	}
}

func TestInternalTransferPaysOnlyAnAllowedWallet(t *testing.T) {
	f := newTreasuryFixture(t, api.GroupLimits{})
	f.createTargets("", "other", "team-frozen", "team-closed")
	f.createWallets(newWalletPolicy(), "team-unconfirmed")
	f.expect(f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "team-unready")), "ok")
	f.expect(f.call(admin1, "POST", "/wallets/team-frozen/freeze", nil), "ok")
	f.expect(f.call(admin1, "POST", "/wallets/team-closed/close", nil), "ok")
	for payeeWallet, text := range map[string]string{
		"other": "no internal_transfers", "team-frozen": "frozen or closed", "team-closed": "frozen or closed", "team-unconfirmed": "fewer than four",
	} {
		f.expectTransferFault(f.transfer(payeeWallet, 1), text)
	}
	address := f.getWallet("team-a").Address
	for i, c := range []struct {
		payeeWallet string
		payee       api.Address
	}{{"team-a", newPayee(0)}, {"team-b", address}, {"team-missing", address}, {"team-unready", api.Address{Chain: api.ChainSolana}}} {
		body := f.newTransfer(fmt.Sprint(i), c.payeeWallet, c.payee, 1)
		f.expectTransferFault(f.put(agent1, fmt.Sprint(i), body), "whose address is the payee")
		expectEqual(t, "dry run", must(f.CheckPayment(agent1.key, "acme", "w", body, f.now)).Allowed, false)
	}
	f.expectTransferFault(f.put(agent1, "unnamed", f.newTransfer("unnamed", "", address, 1)), "neither the wallet's payees")
	forged := f.newTransfer("forged", "team-a", newPayee(0), 1)
	forged.Intent.Payee = address
	f.expect(f.put(agent1, "forged", forged), "transaction_mismatch")
	expectEqual(t, "payee_wallet", f.expect(f.finish(f.transfer("team-a", 1)), "signed").Payment.PayeeWallet, "team-a")

	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.InternalTransfers = &api.InternalTransfers{} }), "ok")
	f.expect(f.transfer("other", 1), "signing")
	f.sendKeyMessages(1, logformat.KeyConfirmation, 4)
	own := api.PaymentRequest{Intent: api.Intent{Asset: api.AssetUSDC, Payee: f.getWallet("w").Address, Amount: 1}, PayeeWallet: "w"}
	expectEqual(t, "payment to the wallet itself is allowed", must(f.CheckPayment(agent1.key, "acme", "w", own, f.now)).Allowed, false)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.InternalTransfers = nil }), "invalid_request")
	f.editTreasury(func(p *api.WalletPolicy) { p.InternalTransfers = nil })
	f.expectTransferFault(f.transfer("team-a", 1), "no internal_transfers")
}

func TestInternalTransferCountsOnlyForItsWallet(t *testing.T) {
	f := newTreasuryFixture(t, api.GroupLimits{DailyCap: new(api.Amount(10))})
	f.expect(f.editSharedCaps(func(p *api.BusinessPolicy) { p.DailyCap, p.MonthlyCap = new(api.Amount(10)), new(api.Amount(10)) }), "ok")
	f.editTreasury(func(p *api.WalletPolicy) {
		p.Group, p.DailyCap, p.UnlistedPayees = "a", 600, &api.UnlistedPayees{PerPaymentLimit: 5, DailyCap: 5, RequiredApprovals: 2}
	})
	f.expect(f.finish(f.reserveIn("w", 9)), "signed")
	f.advance(time.Second)
	startTime := f.now
	f.expect(f.finish(f.transfer("team-a", 200)), "signed")
	expectEqual(t, "alerts", len(f.listAlerts(admin1, startTime)), 0)
	pending := f.expect(f.submit(f.signTransfer("pending", "team-a", 300)), "pending_approval").Payment
	expectEqual(t, "expected refusal", pending.ExpectedRefusal, nil)
	f.expect(f.transfer("team-a", 92), "daily_cap_exceeded")
	f.expectBudget(209, 300)
	f.expectGroupBudget("a", 9, 9, 0)
	expectEqual(t, "remaining", *f.getListedBudget().Remaining, 1)

	// The first request has decided that the payment is internal.
	f.expect(f.decide(approver1, "pending", api.DecisionApprove), "approved")
	f.expect(f.finish(f.put(agent1, "pending", f.newTransfer("fresh", "", pending.Intent.Payee, 300))), "signed")
	f.expect(f.finish(f.reserveIn("team-a", 1)), "signed")
	f.expect(f.reserveIn("team-a", 1), "business_cap_exceeded")
	usage := f.store.LoadBusiness("acme").Usage
	expectEqual(t, "signed and refused payments", [2]uint64{usage.SignedCount, usage.RefusedCount}, [2]uint64{2, 1})
}

func TestPaymentThatOnlyHasAWalletsAddressCountsAsSpending(t *testing.T) {
	f := newTreasuryFixture(t, api.GroupLimits{})
	address := f.getWallet("team-a").Address
	f.editTreasury(func(p *api.WalletPolicy) { p.Payees = []api.Address{address} })
	f.expect(f.put(agent1, "listed", f.newTransfer("listed", "", address, 300)), "pending_approval")
	f.expect(f.decide(approver1, "listed", api.DecisionApprove), "approved")
	f.expect(f.finish(f.put(agent1, "listed", f.newTransfer("listed", "team-a", address, 300))), "signed")
	f.expectBusinessTotal(300)
}

func TestInternalTransferStaysInItsGroup(t *testing.T) {
	f := newTreasuryFixture(t, api.GroupLimits{})
	f.createTargets("", "team-none")
	f.expect(f.moveWallet("w", "a"), "ok")
	f.expectTransferFault(f.transfer("team-b", 1), "outside the wallet's group")
	f.expectTransferFault(f.transfer("team-none", 1), "outside the wallet's group")
	f.expect(f.submit(f.signTransfer("pending", "team-a", 300)), "pending_approval")
	f.expect(f.decide(approver1, "pending", api.DecisionApprove), "approved")
	f.expect(f.moveWallet("team-a", "b"), "ok")
	expectEqual(t, "expected refusal", f.getPayment("pending").Payment.ExpectedRefusal.Code, api.ReasonPayeeNotAllowed)
	f.expectTransferFault(f.submit(f.signTransfer("pending", "team-a", 300)), "outside the wallet's group")
}

func TestSealOfAnInternalTransferChecksItsTargetAgain(t *testing.T) {
	f := newTreasuryFixture(t, api.GroupLimits{})
	toFrozen, toEdited := f.transfer("team-a", 1), f.transfer("team-b", 1)
	f.expect(f.call(admin1, "POST", "/wallets/team-a/freeze", nil), "ok")
	f.expect(f.moveWallet("team-b", "a"), "ok")
	f.check(f.Flush())
	f.check(checkDerivedState(f.Ledger))
	f.expectTransferFault(f.finish(toFrozen), "frozen or closed")
	f.expect(f.finish(toEdited), "signed")
}

func TestFeesOfInternalTransfersCountForTheBusiness(t *testing.T) {
	f := newTreasuryFixture(t, api.GroupLimits{})
	f.editTreasury(func(p *api.WalletPolicy) { p.MaxFeeLamports = new(uint64(5000)) })
	f.expect(f.editSharedCaps(func(p *api.BusinessPolicy) { p.MonthlyCap = new(api.Amount(0)) }), "ok")
	for range 10 {
		f.expect(f.finish(f.transfer("team-a", 1)), "signed")
		f.advance(24 * time.Hour)
	}
	f.expect(f.transfer("team-a", 1), "fee_cap_exceeded")
}

func TestInternalTransferIsNeitherPredictedNorPinned(t *testing.T) {
	f := newTreasuryFixture(t, api.GroupLimits{})
	request := f.signTransfer("transfer", "team-a", 1)
	f.expectPrediction("doubt", f.AppendRequest(nil, request))
	prepared := &PreparedRequest{Request: request}
	_, _, err := f.PrecheckPrepared(prepared, f.now)
	expectEqual(t, "MayBePinned", must(prepared.MayBePinned, err), false)
	expectEqual(t, "is pinned", f.applyWithRound(request).Pin != nil, false)
}

func TestRefundOfAnInternalTransferLeavesTheSharedTotals(t *testing.T) {
	f := newTreasuryFixture(t, api.GroupLimits{})
	f.expect(f.moveWallet("w", "a"), "ok")
	f.finish(f.reserveIn("w", 200))
	forged := f.signTransfer("forged", "team-a", 100)
	forged.Signature[40] ^= 1
	f.apply(f.AppendRequest(nil, forged))
	seal := newSeal(f.ListOpenPayments()[0])
	f.apply(logformat.AppendFailure(logformat.AppendSeal(nil, seal), newFailure(seal, 0)))
	f.expectBudget(200, 0)
	f.expectGroupBudget("a", 200, 200, 0)

	// A payment that a recovery has left in doubt counts as spending.
	f.apply(logformat.AppendSeal(nil, newSeal(f.transfer("team-a", 10).Open)))
	f.recoverShard(logformat.Recovery{})
	f.advance(24 * time.Hour)
	f.reconcileAndUnfreeze()
	f.expectGroupBudget("a", 10, 210, 0)
}

func TestEntryVersion5KnowsNoInternalTransfer(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion5)
	f.expect(f.submitBody("/wallets/w/policy", `{"version":2,"agents":[],"payees":[],"per_payment_limit":"1","daily_cap":"1","internal_transfers":{}}`), "no outcome")
	request := f.sign(agent1, "PUT", "/wallets/w/payments/transfer", f.newTransfer("transfer", "other", newPayee(0), 1))
	f.apply(f.AppendRequest(nil, request))
	f.expect(f.outcomes[request.Signature], "no outcome")
}

func TestRecoveryRefusesAForgedInternalTransfer(t *testing.T) {
	for _, payeeWallet := range []string{"", "team-b", "team-missing"} {
		f := newTreasuryFixture(t, api.GroupLimits{})
		f.mirror = nil
		forged := &f.transfer("team-a", 1).Open.Record
		forged.Fields = forged.Fields.With(record.TagPayeeWallet, []byte(payeeWallet))
		f.check(f.Flush())
		if err := checkDerivedState(f.Ledger); err == nil || !strings.Contains(err.Error(), "payee_not_allowed") {
			t.Errorf("the error with payee_wallet %q is %v, expected payee_not_allowed", payeeWallet, err)
		}
	}
}
