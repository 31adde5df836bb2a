package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// editSharedCaps is editBusiness by a client that knows all policy keys.
func (f *fixture) editSharedCaps(edit func(*api.BusinessPolicy)) Outcome {
	document := *must(f.GetBusiness(admin1.key, "acme", f.now))
	document.Version, document.FreezeID = document.Version+1, nil
	edit(&document)
	return f.call(admin1, "PUT", "?policy_schema=4", document)
}

// setGroups gives each group limits.
func (f *fixture) setGroups(limits api.GroupLimits, names ...string) Outcome {
	return f.editSharedCaps(func(p *api.BusinessPolicy) {
		p.Groups = make(map[string]api.GroupLimits)
		for _, name := range names {
			p.Groups[name] = limits
		}
	})
}

func (f *fixture) sendWalletEdit(walletID string, edit func(*api.WalletPolicy)) Outcome {
	document := f.getWallet(walletID).Policy
	document.Version++
	edit(&document)
	return f.call(admin1, "PUT", "/wallets/"+walletID+"/policy?policy_schema=4", document)
}

func (f *fixture) moveWallet(walletID, group string) Outcome {
	return f.sendWalletEdit(walletID, func(p *api.WalletPolicy) { p.Group = group })
}

// newGroupFixture has the groups "a" and "b" with limits, and the wallets "w" and "v" in the first.
func newGroupFixture(t *testing.T, limits api.GroupLimits) *fixture {
	f, document := newFixture(t), newWalletPolicy()
	f.expect(f.setGroups(limits, "a", "b"), "ok")
	f.expect(f.moveWallet("w", "a"), "ok")
	document.Group = "a"
	f.createWallets(document, "v")
	return f
}

func (f *fixture) signPaymentOf(walletID string, amount api.Amount) *logformat.Request {
	requestID := fmt.Sprint("p", f.timestamp)
	return f.sign(agent1, "PUT", "/wallets/"+walletID+"/payments/"+requestID, f.newPayment(walletID, requestID, 0, amount))
}

func (f *fixture) reserveIn(walletID string, amount api.Amount) Outcome {
	f.t.Helper()
	return f.submit(f.signPaymentOf(walletID, amount))
}

func (f *fixture) getBusinessBudget() *api.Budget {
	return must(f.GetBusinessBudget(admin1.key, "acme", f.now))
}

func (f *fixture) expectGroupBudget(name string, signed, signedInMonth, reserved api.Amount) {
	f.t.Helper()
	group := f.getBusinessBudget().Groups[name]
	expectEqual(f.t, "signed, signed_in_month and reserved of "+name,
		[3]api.Amount{group.Signed, group.SignedInMonth, group.Reserved}, [3]api.Amount{signed, signedInMonth, reserved})
}

func TestWalletsReachASharedCapExactlyAcrossAMonthsEnd(t *testing.T) {
	for index, shared := range policy.SharedCaps {
		t.Run(string(shared.Name), func(t *testing.T) {
			var limits policy.SharedLimits
			limits[index] = new(api.Amount(100))
			f := newGroupFixture(t, api.GroupLimits{DailyCap: limits[2], MonthlyCap: limits[3]})
			f.expect(f.editSharedCaps(func(p *api.BusinessPolicy) { p.DailyCap, p.MonthlyCap = limits[0], limits[1] }), "ok")
			f.expect(f.finish(f.reserveIn("w", 60)), "signed")
			f.advance(10*time.Minute - time.Second)
			late := f.expect(f.reserveIn("v", 39), "signing")
			f.expect(f.finish(f.reserveIn("w", 1)), "signed")
			reason := f.expect(f.reserveIn("v", 1), string(shared.Code)).Payment.Reason
			expectEqual(t, "limit and remaining", [2]api.Amount{*reason.Limit, *reason.Remaining}, [2]api.Amount{100, 0})
			if key := []string{"business's daily_cap", "business's monthly_cap", `group "a"'s daily_cap`, `group "a"'s monthly_cap`}[index]; !strings.Contains(reason.Message, key) {
				t.Errorf("message %q lacks %s", reason.Message, key)
			}

			f.advance(time.Second)
			budget := f.getListedBudget()
			expectEqual(t, "remaining", fmt.Sprint(budget.Remaining, budget.LimitedBy), fmt.Sprint(new(api.Amount(61)), shared.Name))
			f.expect(f.reserveIn("w", 62), string(shared.Code))
			f.expect(f.finish(late), "signed")
			f.advance(time.Second)
			warningTime := f.now
			f.expect(f.finish(f.reserveIn("w", 61)), "signed")
			events := must(f.openLister(admin1.key).ListAlerts(api.EventCursor{Since: time.UnixMilli(warningTime)}, 10)).Items
			expectEqual(t, "warnings", events[0].CapWarnings, []api.CapWarning{{Name: shared.Name, Group: []string{"", "a"}[shared.Owner], Limit: 100, Signed: 100}})
			f.expect(f.reserveIn("v", 1), string(shared.Code))

			f.advance(24 * time.Hour)
			if shared.Period == policy.PeriodMonth {
				f.expect(f.reserveIn("v", 1), string(shared.Code))
			} else {
				f.expect(f.finish(f.reserveIn("v", 100)), "signed")
			}
			f.advance(27 * 24 * time.Hour)
			f.expect(f.reserveIn("v", 100), "signing")
		})
	}
}

func TestSharedCapsCountPaymentsFromBeforeThem(t *testing.T) {
	f := newGroupFixture(t, api.GroupLimits{})
	f.createWallets(newWalletPolicy(), "outside")
	for _, walletID := range []string{"w", "v", "outside", "w"} {
		f.finish(f.reserveIn(walletID, 10))
		f.advance(24 * time.Hour)
	}
	f.expect(f.setGroups(api.GroupLimits{MonthlyCap: new(api.Amount(25))}, "a"), "ok")
	f.expect(f.editSharedCaps(func(p *api.BusinessPolicy) { p.MonthlyCap = new(api.Amount(40)) }), "ok")
	f.expect(f.reserveIn("w", 6), "group_cap_exceeded")
	f.expect(f.reserveIn("v", 5), "signing")
	f.expect(f.reserveIn("outside", 6), "business_monthly_cap_exceeded")
	f.expect(f.reserveIn("outside", 5), "signing")
}

func TestMonthlyCapCountsPaymentsFromBeforeTheUpgrade(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion5)
	f.createWallets(newWalletPolicy(), "v", "idle")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Dollar) }), "ok") // It counts fees.
	f.finish(f.reserveIn("idle", 200))
	for i, walletID := range []string{"w", "v", "w", "v"} {
		f.advance(24 * time.Hour)
		if f.finish(f.reserveIn(walletID, 1<<i)); i == 2 {
			f.check(f.Flush())
		}
	}
	for _, body := range []string{`"monthly_cap":"1"`, `"groups":{}`} {
		f.expect(f.submitBody("", fmt.Sprintf(`{"version":3,"admins":["%s"],%s}`, admin1.key, body)), "no outcome")
	}
	f.expect(f.submitBody("/wallets/w/policy", `{"version":2,"agents":[],"payees":[],"per_payment_limit":"1","daily_cap":"1","group":"a"}`), "no outcome")
	f.entryVersion = 0
	f.advance(24 * time.Hour)
	f.expect(f.editSharedCaps(func(p *api.BusinessPolicy) { p.MonthlyCap = new(api.Amount(20)) }), "ok")
	f.expect(f.reserveIn("w", 6), "business_monthly_cap_exceeded")
	f.expect(f.finish(f.reserveIn("w", 5)), "signed")
}

// submitBody applies an admin's PUT without a precheck.
func (f *fixture) submitBody(path, body string) Outcome {
	request := f.signBody(admin1, "PUT", path, []byte(body))
	f.apply(f.AppendRequest(nil, request))
	return f.outcomes[request.Signature]
}

func TestRefundOfAMissingWalletFromBeforeTheUpgradeLeavesTheMonth(t *testing.T) {
	f, seal, line := newFixtureOfVersion(t, logformat.EntryVersion5), newDroppedSeal("order", 100), newLostPayment("order", 100)
	seal.Wallet, line.Wallet = "missing", "missing"
	f.advance(time.Hour)
	f.finish(f.reserveIn("w", 200))
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{seal}})
	f.reconcileAndUnfreeze()
	f.advance(24 * time.Hour)
	f.finish(f.reserveIn("w", 1))
	f.entryVersion = 0
	f.advance(time.Hour)
	f.createWallets(newWalletPolicy(), "missing")
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.reconcileAndUnfreeze(line)
	expectEqual(t, "signed_in_month", *f.getBusinessBudget().SignedInMonth, 301)
}

func TestWalletChangesItsGroupWithOpenPayments(t *testing.T) {
	f := newGroupFixture(t, api.GroupLimits{MonthlyCap: new(api.Amount(500))})
	f.expect(f.moveWallet("v", "b"), "ok")
	f.finish(f.reserveIn("v", 200))
	f.finish(f.reserveIn("w", 10))
	pinned, voided := f.pinPayment("pinned", 20), f.pinPayment("voided", 30)
	signing := f.reserveIn("w", 40)
	f.expect(f.reserve("pending", 261), "pending_approval")
	f.expect(f.moveWallet("w", "b"), "ok")
	f.expectGroupBudget("a", 10, 10, 351)

	f.apply(encodeDirectRecord(pinned))
	f.voidByThree(voided)
	f.apply(logformat.AppendSeal(nil, newSeal(voided)))
	f.expectGroupBudget("a", 60, 60, 301)
	f.expect(f.finish(f.finish(signing)), "signed")
	f.expect(f.decide(approver1, "pending", api.DecisionApprove), "approved")
	f.expect(f.reserve("pending", 261), "group_cap_exceeded")
	f.expectGroupBudget("a", 60, 60, 0)
	f.expectGroupBudget("b", 240, 240, 0)
}

func TestGroupKeepsItsTotalsAcrossEditsAndRestarts(t *testing.T) {
	limits := api.GroupLimits{DailyCap: new(api.Amount(100))}
	f := newGroupFixture(t, limits)
	f.check(f.Flush())
	f.finish(f.reserveIn("w", 60))
	f.check(f.Flush())
	f.check(checkDerivedState(f.Ledger))
	pinned := f.pinPayment("pinned", 30)
	f.expect(f.moveWallet("w", ""), "ok")
	f.expect(f.moveWallet("v", "b"), "ok")
	f.expect(f.setGroups(limits, "b"), "ok")
	f.apply(encodeDirectRecord(pinned))
	f.expect(f.setGroups(limits, "a", "b"), "ok")
	f.expect(f.moveWallet("v", "a"), "ok")
	f.expect(f.reserveIn("v", 11), "group_cap_exceeded")
	f.expect(f.reserveIn("v", 10), "signing")
}

func TestGroupMustExistWhileAWalletNamesIt(t *testing.T) {
	f, document := newGroupFixture(t, api.GroupLimits{}), newWalletPolicy()
	document.Group = "missing"
	f.expect(f.call(admin1, "POST", "/wallets", newCreation(document, "new")), "invalid_request")
	f.expect(f.moveWallet("w", "missing"), "invalid_request")
	f.expect(f.setGroups(api.GroupLimits{}, "a", "no spaces"), "invalid_request")
	f.expect(f.moveWallet("w", "b"), "ok")
	f.expect(f.setGroups(api.GroupLimits{}, "b"), "invalid_request")
	f.expect(f.call(admin1, "POST", "/wallets/v/close", nil), "ok")
	f.expect(f.setGroups(api.GroupLimits{}, "b"), "ok")
}

func TestEarlierClientCannotRemoveASharedCap(t *testing.T) {
	f := newGroupFixture(t, api.GroupLimits{})
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Group = "" }), "invalid_request")
	f.expect(f.moveWallet("w", ""), "ok")
	f.expect(f.moveWallet("v", ""), "ok")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.MonthlyCap = new(api.Dollar) }), "ok")
	for _, remove := range []func(*api.BusinessPolicy){func(p *api.BusinessPolicy) { p.MonthlyCap = nil }, func(p *api.BusinessPolicy) { p.Groups = nil }} {
		f.expect(f.editBusiness(remove), "invalid_request")
		f.expect(f.editSharedCaps(remove), "ok")
	}
}

// Such a client drops the keys when it reads a policy, so its base hash is wrong too.
func TestEarlierClientLearnsWhichKeyItLacks(t *testing.T) {
	f := newGroupFixture(t, api.GroupLimits{})
	business, wallet := *must(f.GetBusiness(admin1.key, "acme", f.now)), f.getWallet("w").Policy
	business.Groups, wallet.Group = nil, ""
	businessQuery, walletQuery := fmt.Sprint("?policy_schema=3&base_hash=", policy.HashBusiness(&business)), fmt.Sprint("?policy_schema=3&base_hash=", policy.HashWallet(&wallet))
	business.Version, wallet.Version = business.Version+1, wallet.Version+1
	for _, outcome := range []Outcome{f.call(admin1, "PUT", businessQuery, business), f.call(admin1, "PUT", "/wallets/w/policy"+walletQuery, wallet)} {
		if detail := f.expect(outcome, "invalid_request").Problem.Detail; !strings.Contains(detail, "would remove group") {
			t.Errorf("detail %q does not name the key", detail)
		}
	}
}

func TestGroupCapBoundsTheFeesOfItsWallets(t *testing.T) {
	f := newGroupFixture(t, api.GroupLimits{MonthlyCap: new(api.Amount(highestFeeValue))})
	f.advance(time.Hour)
	f.useFeeCap(agent1, 0, 10)
	f.advance(24 * time.Hour)
	f.expect(f.payHighestFee(agent1, "v", 0), "signing")
	f.expect(f.payHighestFee(agent1, "v", 0), "fee_cap_exceeded")
	expectEqual(t, "limited_by", f.getListedBudget().Fees.LimitedBy, api.CapGroupMonthly)
}

func TestForgedSealIsRefundedToItsGroup(t *testing.T) {
	f := newGroupFixture(t, api.GroupLimits{})
	f.advance(time.Hour)
	request := f.signPaymentOf("w", 200)
	request.Signature[40] ^= 1
	f.apply(f.AppendRequest(nil, request))
	seal := newSeal(f.ListOpenPayments()[0])
	f.apply(logformat.AppendSeal(nil, seal))
	f.expect(f.moveWallet("w", "b"), "ok")
	f.advance(24 * time.Hour)
	f.finish(f.reserveIn("v", 1))
	f.apply(logformat.AppendFailure(nil, newFailure(seal, 0)))
	f.expectGroupBudget("a", 1, 1, 0)
	expectEqual(t, "signed_in_month", *f.getBusinessBudget().SignedInMonth, 1)
}

// The lost log has moved the wallet to "b", before or after the lost payment.
func TestLostPaymentCountsInEachGroupOfItsWallet(t *testing.T) {
	for _, isListFirst := range []bool{false, true} {
		f := newGroupFixture(t, api.GroupLimits{})
		f.advance(time.Hour)
		f.finish(f.reserveIn("v", 1))
		f.recoverShard(logformat.Recovery{})
		if isListFirst {
			f.expect(f.reconcile(newLostPayment("lost", 100)), "ok")
			f.advance(24 * time.Hour)
		}
		for _, group := range []string{"b", "a", "b"} {
			f.expect(f.moveWallet("w", group), "ok")
		}
		if !isListFirst {
			f.expect(f.reconcile(newLostPayment("lost", 100)), "ok")
			f.advance(24 * time.Hour)
		}
		f.expect(f.unfreezeBusiness(), "ok")
		f.finish(f.reserveIn("v", 2))
		f.expectGroupBudget("a", 2, 103, 0)
		f.expectGroupBudget("b", 0, 100, 0)

		f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
		f.reconcileAndUnfreeze(newLostPayment("lost", 30))
		f.expectGroupBudget("a", 2, 33, 0)
		f.expectGroupBudget("b", 0, 30, 0)
		expectEqual(t, "signed_in_month", *f.getBusinessBudget().SignedInMonth, 33)
	}
}

func TestLaterListCountsInTheGroupAtTheRecovery(t *testing.T) {
	f := newGroupFixture(t, api.GroupLimits{})
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze()
	f.expect(f.moveWallet("w", "b"), "ok")
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.reconcileAndUnfreeze(newLostPayment("lost", 100))
	f.expectGroupBudget("a", 100, 100, 0)
}

func TestDoubtfulPaymentCountsInTheGroupOfItsReservation(t *testing.T) {
	f := newGroupFixture(t, api.GroupLimits{})
	f.advance(time.Hour)
	f.voidByThree(f.pinPayment("voided", 100))
	f.sealPayment("uncommitted", 10)
	f.expect(f.moveWallet("w", "b"), "ok")
	f.recoverShard(logformat.Recovery{})
	f.advance(24 * time.Hour)
	f.reconcileAndUnfreeze()
	f.expectGroupBudget("a", 110, 110, 0)
	expectEqual(t, "signed_in_month", *f.getBusinessBudget().SignedInMonth, 110)
}

func TestPredictionCountsWhatMayReachAGroup(t *testing.T) {
	f := newGroupFixture(t, api.GroupLimits{DailyCap: new(api.Amount(100))})
	f.createWallets(newWalletPolicy(), "outside")
	f.expect(f.reserveIn("outside", 300), "pending_approval")
	f.expectPrediction("reserved", f.encodePayment("a", 100))
	f.expectPrediction("none", f.encodePayment("a", 101))
	f.expectPrediction("doubt", f.AppendRequest(nil, f.signPaymentOf("v", 1)), f.encodePayment("a", 100))

	stale := f.expect(f.reserveIn("outside", 1), "signing")
	f.expect(f.moveWallet("outside", "a"), "ok")
	f.expectPrediction("doubt", logformat.AppendSeal(nil, newSeal(stale.Open)), f.encodePayment("a", 100))
	f.finish(stale)
	f.expectPrediction("doubt", f.encodePayment("a", 100))
	f.expectGroupBudget("a", 0, 0, 1)
}

func TestRecoveryRefusesForgedSharedTotals(t *testing.T) {
	for expected, forge := range map[string]func(*state.Business, *state.Group){
		"business_monthly_cap": func(b *state.Business, _ *state.Group) { b.Signed.EarlierDays-- },
		"group_daily_cap":      func(_ *state.Business, g *state.Group) { g.Signed.Day = policy.DayTotal[api.Amount]{} },
		"group_monthly_cap":    func(_ *state.Business, g *state.Group) { g.Signed.EarlierDays-- },
		"fees' total":          func(_ *state.Business, g *state.Group) { g.Fees.EarlierDays-- },
		"wallet count":         func(_ *state.Business, g *state.Group) { g.WalletCount-- },
	} {
		f := newGroupFixture(t, api.GroupLimits{DailyCap: new(api.Dollar)})
		f.mirror = nil
		for range 2 {
			f.advance(24 * time.Hour)
			f.finish(f.reserveIn("w", 10))
		}
		b := f.store.LoadBusiness("acme")
		forge(b, f.store.EditGroup(b, "a"))
		f.check(f.Flush())
		if err := checkDerivedState(f.Ledger); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one about %s", err, expected)
		}
	}
}
