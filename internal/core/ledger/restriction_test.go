package ledger

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy/denylist"
)

func (f *fixture) signDenial(caller actor, shard int, change api.DeniedPayeesChange) *logformat.Request {
	f.timestamp = max(f.timestamp+1, f.now)
	target, body := fmt.Sprintf("/v1/shards/%d/denied-payees", shard), must(api.Encode(change))
	text := api.AppendSigningText(nil, api.Hash(f.store.ClusterID), "PUT", target, f.timestamp, body)
	return must(logformat.ParseRequest("PUT", target, caller.key, f.timestamp, [64]byte(ed25519.Sign(caller.private, text)), body))
}

func (f *fixture) denyPayees(payees ...api.Address) Outcome {
	return f.submit(f.signDenial(platform, 0, api.DeniedPayeesChange{Previous: f.store.DeniedRevision, Add: payees}))
}

func listPayees(firstNumber, count int) (payees []api.Address) {
	for number := range count {
		payees = append(payees, newPayee(firstNumber+number))
	}
	return payees
}

func (f *fixture) denyManyPayees(payees []api.Address) {
	for part := range slices.Chunk(denylist.New(payees).ListAddresses(), api.MaxDeniedPayeesPerChange) {
		f.expect(f.denyPayees(part...), "ok")
	}
}

func (f *fixture) signSuspension(caller actor, isSuspended bool) *logformat.Request {
	path := map[bool]string{true: "/suspend", false: "/resume"}[isSuspended]
	return f.sign(caller, "POST", path, api.SuspensionRequest{Previous: must(f.GetSuspension(admin1.key, "acme", f.now)).Revision})
}

// A restrictionSigner returns the request that stops, or allows again, the payments of fixture.reserve.
type restrictionSigner func(caller actor, isRestricted bool) *logformat.Request

// testEachRestriction passes test the reason code of the restriction's refusals.
func testEachRestriction(t *testing.T, test func(f *fixture, signRestriction restrictionSigner, code string)) {
	t.Run("suspension", func(t *testing.T) {
		f := newFixture(t)
		test(f, f.signSuspension, "business_suspended")
	})
	t.Run("denial", func(t *testing.T) {
		f := newFixture(t)
		test(f, func(caller actor, isDenied bool) *logformat.Request {
			change := api.DeniedPayeesChange{Previous: f.store.DeniedRevision, Remove: []api.Address{newPayee(0), testWithdrawal.Payee}}
			if isDenied {
				change.Add = change.Remove
			}
			return f.signDenial(caller, 0, change)
		}, "payee_denied")
	})
}

func TestSealAfterARestrictionIsInvalid(t *testing.T) {
	testEachRestriction(t, func(f *fixture, signRestriction restrictionSigner, code string) {
		signed, seal, signing := f.finish(f.reserve("signed", 1)), f.sealPayment("sealed", 2), f.reserve("signing", 4)
		restriction := signRestriction(platform, true)
		f.apply(f.AppendRequest(f.AppendRequest(nil, f.signPayment(agent1, "same-entry", "same-entry", 8)), restriction))
		expectEqual(f.t, "acknowledgement", f.hasAcknowledgement(api.HashAcknowledgementLeaf(platform.key, restriction.Signature)), true)
		sameEntry := f.ListOpenPayments()[2]
		f.expect(f.finish(signing), code)
		f.expect(f.finish(Outcome{Payment: sameEntry.Describe(), Open: sameEntry}), code)
		f.recordSeals(seal)
		f.expect(f.getPayment("sealed"), "signed")
		expectEqual(f.t, "signature of the retry", f.expect(f.reserve("signed", 1), "signed").Payment.Signature, signed.Payment.Signature)
		f.expectBudget(3, 0)
	})
}

func TestRestrictionBindsWaitingPayments(t *testing.T) {
	testEachRestriction(t, func(f *fixture, signRestriction restrictionSigner, code string) {
		f.expect(f.reserve("early", 300), "pending_approval")
		f.expect(f.reserve("late", 300), "pending_approval")
		f.expect(f.submit(signRestriction(platform, true)), "ok")
		listed := must(f.openLister(approver1.key).ListPayments(api.PaymentFilter{Status: api.StatusPendingApproval}, "", 1)).Items[0]
		expectEqual(f.t, "listed expected_refusal", string(listed.ExpectedRefusal.Code), code)
		for _, requestID := range []string{"early", "late"} {
			expectEqual(f.t, "expected_refusal", string(f.expect(f.decide(approver1, requestID, api.DecisionApprove), "approved").Payment.ExpectedRefusal.Code), code)
		}
		f.expect(f.reserve("early", 300), code)
		f.expect(f.submit(signRestriction(platform, false)), "ok")
		f.expect(f.reserve("early", 300), code)
		f.expect(f.finish(f.reserve("late", 300)), "signed")
	})
}

func TestPlatformCannotStopAWithdrawal(t *testing.T) {
	testEachRestriction(t, func(f *fixture, signRestriction restrictionSigner, _ string) {
		f.confirmKeys(admin2, admin3)
		f.expect(f.editBusiness(func(document *api.BusinessPolicy) { document.AdminQuorum = 2 }), "ok")
		renewRestriction := func() {
			f.expect(f.submit(signRestriction(platform, false)), "ok")
			f.expect(f.submit(signRestriction(platform, true)), "ok")
		}
		f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
		renewRestriction()
		f.expect(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), "ok")
		renewRestriction()
		signing := f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))
		renewRestriction()
		f.expect(f.finish(signing), "signed")
	})
}

func TestOldPlatformRequestDoesNotUndoANewerOne(t *testing.T) {
	testEachRestriction(t, func(f *fixture, signRestriction restrictionSigner, code string) {
		var oldRequests []*logformat.Request
		for step, isRestricted := range []bool{true, true, false, false, true} {
			request, delayed := signRestriction(platform, isRestricted), signRestriction(platform, !isRestricted)
			expectEqual(f.t, "answer to a retry", f.expect(f.submit(request), "ok"), f.submit(request))
			for _, old := range append(oldRequests, delayed) {
				f.expect(f.submit(old), "version_conflict")
			}
			oldRequests = append(oldRequests, request)
			f.expect(f.reserve(fmt.Sprint(step), 1), map[bool]string{true: code, false: "signing"}[isRestricted])
		}
	})
}

func TestOnlyCurrentPlatformKeysRestrict(t *testing.T) {
	testEachRestriction(t, func(f *fixture, signRestriction restrictionSigner, code string) {
		f.expect(f.submit(signRestriction(platform, true)), "ok")
		for _, caller := range []actor{admin1, approver1, agent1, unauthorized} {
			f.expect(f.submit(signRestriction(caller, false)), "forbidden")
		}
		forged := signRestriction(admin1, false)
		forged.Key = platform.key
		f.expect(f.submit(forged), "unauthenticated")
		successor := draftSuccessor(newFirstEpoch(), "rrrrr").ReplacePlatformKey()
		f.switchTo(successor)
		f.expect(f.submit(signRestriction(platform, false)), "forbidden")
		f.expect(f.reserve("restricted", 1), code)
		f.expect(f.submit(signRestriction(actor{private: successor.PlatformKey, key: successor.Manifest.PlatformKeys[0]}, false)), "ok")
		f.expect(f.submit(signRestriction(platform, true)), "forbidden")
		f.expect(f.reserve("lifted", 1), "signing")
	})
}

func TestRestrictionsAreUnknownBeforeEntryVersion4(t *testing.T) {
	f := newFixture(t).replayInVersion2()
	f.entryVersion = logformat.EntryVersion3
	f.expect(f.submit(f.signSuspension(platform, true)), "no outcome")
	f.expect(f.denyPayees(newPayee(0)), "no outcome")
	f.expect(f.reserve("allowed", 1), "signing")
}

func TestSuspensionStopsOnlyPayments(t *testing.T) {
	f := newFixture(t)
	b := f.store.LoadBusiness("acme")
	changeBytes, eventCount := f.getChangeBytes(b, nil, f.now), b.EventCount
	for _, isSuspended := range []bool{false, true, true} {
		f.expect(f.submit(f.signSuspension(platform, isSuspended)), "ok")
	}
	expectEqual(t, "bytes charged to the business", f.getChangeBytes(b, nil, f.now), changeBytes)
	expectEqual(t, "event count", b.EventCount, eventCount+1)
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.expect(f.editBusiness(func(document *api.BusinessPolicy) { document.Frozen = false }), "ok")
	f.expect(f.editWallet(func(document *api.WalletPolicy) { document.DailyCap++ }), "ok")
	f.expect(f.reserve("suspended", 1), "business_suspended")
	expectEqual(t, "dry run", f.checkIntent(agent1, 0, 1).Reason.Code, api.ReasonBusinessSuspended)
	expectEqual(t, "business_suspended", must(f.GetBusinessBudget(admin1.key, "acme", f.now)).IsBusinessSuspended, true)
	_, err := f.GetSuspension(agent1.key, "acme", f.now)
	expectEqual(t, "an agent's read of the reason", summarizeError(err), "forbidden")
}

func TestRejectedSuspensionNeverTakesEffect(t *testing.T) {
	f := newEmptyFixture(t, 1)
	early := f.sign(platform, "POST", "/suspend", api.SuspensionRequest{})
	f.expect(f.submit(early), "not_found")
	f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
	f.expect(f.submit(early), "not_found")
}

func TestDeniedPayeeGetsOnlyWithdrawals(t *testing.T) {
	f := newFixture(t)
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 10, DailyCap: 10})
	unaffected := f.put(agent1, "unaffected", f.newPayment("w", "unaffected", 1, 1))
	f.expect(f.denyPayees(newPayee(0), testWithdrawal.Payee), "ok")
	f.expect(f.finish(unaffected), "signed")
	f.expect(f.reserve("listed", 1), "payee_denied")
	f.expect(f.put(agent1, "unlisted", f.newPayment("w", "unlisted", 9, 1)), "payee_denied")
	expectEqual(t, "dry run", f.checkIntent(agent1, 0, 1).Reason.Code, api.ReasonPayeeDenied)
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.expect(f.finish(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))), "signed")
}

func TestDeniedTokenAccountDeniesItsOwner(t *testing.T) {
	f := newFixture(t)
	signing := f.reserve("signing", 1)
	f.expect(f.denyPayees(api.Address{Chain: api.ChainSolana, Bytes: testChains[api.ChainSolana].DeriveAccount(newPayee(0))}), "ok")
	f.expect(f.finish(signing), "payee_denied")
	f.expect(f.reserve("new", 1), "payee_denied")
}

func TestDeniedOwnerDeniesItsTokenAccount(t *testing.T) {
	f, owner := newFixture(t), newPayee(7)
	account := api.Address{Chain: api.ChainSolana, Bytes: testChains[api.ChainSolana].DeriveAccount(owner)}
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Payees = []api.Address{account} }), "ok")
	isAllowed := func() bool {
		return must(f.CheckPayment(agent1.key, "acme", "w", api.PaymentRequest{Intent: api.Intent{Asset: api.AssetUSDC, Payee: account, Amount: 1}}, f.now)).Allowed
	}
	f.expect(f.denyPayees(owner), "ok")
	expectEqual(t, "verdict after the denial", isAllowed(), false)
	f.store.LoadDeniedPayees()
	expectEqual(t, "verdict under the stored list", isAllowed(), false)
	f.expect(f.submit(f.signDenial(platform, 0, api.DeniedPayeesChange{Previous: f.store.DeniedRevision, Remove: []api.Address{owner}})), "ok")
	expectEqual(t, "verdict after the removal", isAllowed(), true)
}

func TestInvalidChangeOfDeniedPayeesHasNoEffect(t *testing.T) {
	f, payees := newEmptyFixture(t, 1), listPayees(0, api.MaxDeniedPayees)
	f.mirror = nil
	f.expect(f.submit(f.signDenial(platform, 1, api.DeniedPayeesChange{Add: payees[:1]})), "invalid_request")
	f.expect(f.submit(f.signDenial(platform, 0, api.DeniedPayeesChange{Add: payees[:1], Hash: denylist.New(payees[:2]).ComputeHash()})), "version_conflict")
	f.denyManyPayees(payees)
	f.expect(f.denyPayees(newPayee(-1)), "invalid_request")
	f.expect(f.submit(f.signDenial(platform, 0, api.DeniedPayeesChange{Previous: f.store.DeniedRevision, Hash: denylist.New(payees).ComputeHash()})), "ok")

	f.check(f.Flush())
	f.expect(f.submit(f.signDenial(platform, 0, api.DeniedPayeesChange{Previous: f.store.DeniedRevision, Add: []api.Address{newPayee(-1)}, Remove: payees[:1]})), "ok")
	if cost := f.GetDirtyCount(); cost > 40 {
		t.Errorf("replacing one address writes %d KiB, expected only two pages", cost)
	}
}
