package ledger

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/reconcile"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (f *fixture) postList(list api.Reconciliation) Outcome {
	f.t.Helper()
	return f.call(admin1, "POST", "/reconciliations", list)
}

func TestListWithoutOffsetsIsRejected(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	list := f.newReconciliation()
	list.Payments = []api.LostPayment{newLostPayment("lost", 100)}
	f.expect(f.postList(list), "invalid_request")
	list.Payments, list.CountsOnlyListed = []api.LostPayment{}, true
	f.expect(f.postList(list), "invalid_request")
	f.expect(f.unfreezeBusiness(), reconciliationRequired)
}

func TestEarlierEntryVersionKnowsNoOffsets(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion5)
	f.recoverShard(logformat.Recovery{})
	for _, addKey := range []func(*api.Reconciliation){
		func(list *api.Reconciliation) { list.Payments[0].Offsets = []api.Offset{} },
		func(list *api.Reconciliation) { list.Payments[0].Groups = []string{} },
		func(list *api.Reconciliation) { list.Payments[0].CountsForSuccessors = new(true) },
		func(list *api.Reconciliation) { list.UnreconciledHash = new(api.Hash) },
		func(list *api.Reconciliation) { list.WalletEditCount = 1 },
	} {
		list := f.newReconciliation(newLostPayment("lost", 100))
		addKey(&list)
		call := f.sign(admin1, "POST", "/reconciliations", list).GetSignedCall()
		f.apply(logformat.AppendSignedCall(nil, &call))
		f.expectBudget(0, 0)
	}
}

func TestLastPartMustNameTheUnreconciledPayments(t *testing.T) {
	f := newFixture(t)
	f.expect(f.reserve("open", 100), "signing")
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{newDroppedSeal("dropped", 7)}})
	list := f.newReconciliation()
	expectEqual(t, "the hash", *list.UnreconciledHash, f.getBusinessBudget().UnreconciledHash)
	for _, hash := range []*api.Hash{nil, {1}} {
		f.expect(f.postList(api.Reconciliation{PolicyVersion: list.PolicyVersion, Payments: []api.LostPayment{}, UnreconciledHash: hash}), "invalid_request")
	}
	f.expect(f.postList(list), "ok")
	f.expectBudget(107, 0)
	expectEqual(t, "the queue's length", len(must(f.openLister(admin1.key).ListUnreconciled("", 10)).Items), 0)
}

func TestRequestIDHasABoundedNumberOfOffsets(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	list := f.newReconciliation(newLostPayment("lost", 1))
	list.Payments[0].Offsets = slices.Repeat([]api.Offset{{Counter: api.CounterWallet, Amount: 1}}, maxOffsetsPerRequest+1)
	f.expect(f.postList(list), "invalid_request")
	list.Payments[0].Offsets = list.Payments[0].Offsets[1:]
	f.expect(f.postList(list), "ok")
	f.expectBudget(maxOffsetsPerRequest, 0)
}

func TestListedTransactionOfThisLogCountsOnce(t *testing.T) {
	f := newFixture(t)
	line := newLostPayment("order", 100)
	line.TransactionID = f.expect(f.finish(f.reserve("order", 100)), "signed").Payment.Signature
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze(line)
	f.expectBudget(100, 0)
}

func TestDiscardedSealCountsOnTheDayOfItsReconciliation(t *testing.T) {
	for _, countsOnlyListed := range []bool{false, true} {
		f := newGroupFixture(t, api.GroupLimits{})
		f.advance(time.Hour)
		f.sealPayment("uncommitted", 100)
		f.recoverWithVotes(f.pinPayment("voted", 10))
		f.advance(24 * time.Hour)
		f.expect(f.sendPlan(reconcile.Options{CountsOnlyListed: countsOnlyListed, HasKnownGroups: true}), "ok")
		expected := map[bool]api.Amount{false: 110, true: 10}[countsOnlyListed]
		f.expectBudget(expected, 0)
		f.expectGroupBudget("a", expected, 110, 0)
		f.expectGroupBudget("b", 0, 0, 0)
		f.expect(f.reconcile(newLostPayment("uncommitted", 0), newLostPayment("voted", 0)), "ok")
		f.expectGroupBudget("a", 110, 110, 0)
	}
}

func TestEditAfterAListNeedsAnotherList(t *testing.T) {
	for name, test := range map[string]struct {
		repeatEdit func(*fixture)
		expected   string
	}{
		"payee": {func(f *fixture) { f.editScopedCaps(func(p *api.WalletPolicy) { p.PayeeLists = nil }) }, "unlisted_cap_exceeded"},
		"payee list": {func(f *fixture) {
			f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.PayeeLists = map[string][]api.Address{"sellers": {newPayee(1)}} }), "ok")
		}, "unlisted_cap_exceeded"},
		"agent limits": {func(f *fixture) { f.limitAgent(agent1, 100, 100) }, "agent_total_cap_exceeded"},
	} {
		t.Run(name, func(t *testing.T) {
			f, lost := newFixture(t), newLostPayment("lost", 100)
			f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.PayeeLists = map[string][]api.Address{"sellers": {lost.Payee}} }), "ok")
			f.editScopedCaps(func(p *api.WalletPolicy) {
				p.Payees, p.PayeeLists, p.UnlistedPayees = []api.Address{newPayee(1)}, []string{"sellers"}, &api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100}
			})
			f.recoverShard(logformat.Recovery{})
			f.expect(f.submit(f.signConfirmation(platform)), "ok")
			f.expect(f.reconcile(lost), "ok")
			f.expectUnlistedBudget(0, 0)
			f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen, p.Groups = false, map[string]api.GroupLimits{"new": {}} }), reconciliationRequired)

			outdated := f.newReconciliation(newLostPayment("other", 0))
			test.repeatEdit(f)
			f.expect(f.postList(outdated), "version_conflict")
			f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), reconciliationRequired)
			if name == "agent limits" {
				f.expect(f.reconcile(), "invalid_request")
				lost.Agent = agent1.key
				f.expect(f.reconcile(lost), "ok")
			}
			f.reconcileAndUnfreeze()
			f.expectBudget(100, 0)
			f.expect(f.pay(agent1, "excess", unlistedPayee, 1), test.expected)
		})
	}
}

func TestRecoveryOfAnEarlierVersionIsReconciledWithOffsets(t *testing.T) {
	for _, version := range []logformat.EntryVersion{logformat.EntryVersion4, logformat.EntryVersion5} {
		f, second := newFixtureOfVersion(t, version), newDroppedSeal("dropped", 0)
		f.advance(time.Hour)
		f.expect(f.reserve("open", 100), "signing")
		f.sealPayment("uncommitted", 200)
		second.RequestID, second.Amount = "listed", 40
		f.recoverWithSeals(newDroppedSeal("dropped", 7), second)
		firstPart := f.newReconciliation(newLostPayment("listed", 40), newLostPayment("lost", 20))
		firstPart.HasMore = true
		f.expect(f.postList(firstPart), "ok")

		f.entryVersion = 0
		f.expect(f.unfreezeBusiness(), reconciliationRequired)
		f.reconcileAndUnfreeze(newLostPayment("listed", 40), newLostPayment("lost", 21), newLostPayment("later", 3))
		f.expectBudget(100+200+7+40+21+3, 0)
		f.expectImportableState()
	}
}

func TestUpgradeKeepsWhatAListHasNotChargedYet(t *testing.T) {
	f, seals := newFixtureOfVersion(t, logformat.EntryVersion5), make([]logformat.DroppedSeal, maxDoubtfulPerStep+5)
	for i := range seals {
		seals[i] = newDroppedSeal(fmt.Sprint("order-", i), 1)
	}
	f.recoverWithSeals(seals...)
	f.expect(f.reconcile(), "ok")
	f.entryVersion = 0
	f.expect(f.unfreezeBusiness(), reconciliationRequired)
	f.reconcileAndUnfreeze()
	f.expectBudget(api.Amount(len(seals)), 0)
}

// The lost log moved "w" to group "b", signed 100 there, and moved it back.
func TestLostPaymentCountsInTheGroupOfAnUndoneMove(t *testing.T) {
	for name, test := range map[string]struct {
		repeatedMoves, groups []string
		options               reconcile.Options
		totalOfA              api.Amount
	}{
		"by default":          {totalOfA: 100},
		"with repeated moves": {repeatedMoves: []string{"b", "a"}, options: reconcile.Options{HasKnownGroups: true}, totalOfA: 100},
		"with groups":         {groups: []string{"b"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, line := newGroupFixture(t, api.GroupLimits{MonthlyCap: new(api.Amount(100))}), newLostPayment("lost", 100)
			f.expect(f.moveWallet("v", "b"), "ok")
			f.recoverShard(logformat.Recovery{})
			for _, group := range test.repeatedMoves {
				f.expect(f.moveWallet("w", group), "ok")
			}
			line.Groups = test.groups
			f.expect(f.sendPlan(test.options, line), "ok")
			f.expect(f.unfreezeBusiness(), "ok")
			f.expect(f.reserveIn("v", 1), "group_cap_exceeded")
			f.expectGroupBudget("a", test.totalOfA, test.totalOfA, 0)
		})
	}
}

func TestLineMustNameItsGroupsAmongMany(t *testing.T) {
	f, line := newFixture(t), newLostPayment("lost", 100)
	f.expect(f.setGroups(api.GroupLimits{}, strings.Split("abcdefghijklmnopq", "")...), "ok")
	f.recoverShard(logformat.Recovery{})
	for _, line.Groups = range [][]string{nil, {"mistyped"}} {
		f.expect(f.reconcile(line), "invalid_request")
	}
	line.Groups = []string{"q"}
	f.reconcileAndUnfreeze(line)
	f.expectGroupBudget("q", 100, 100, 0)
}

func TestLaterListWaivesThePaymentsThatItOmits(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 1000, 100)
	f.expect(f.reserve("open", 100), "signing")
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{newDroppedSeal("invented", 7)}})
	f.reconcileAndUnfreeze()
	f.expectBudget(107, 0)
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.expect(f.sendPlan(reconcile.Options{CountsOnlyListed: true}), "ok")
	f.reconcileAndUnfreeze()
	f.expectBudget(0, 0)
	f.expect(f.reserve("first", 100), "signing")
}

func TestLastPartWaivesTheSealOfALineInAnEarlierPart(t *testing.T) {
	f, lines := newFixture(t), []api.LostPayment{newLineWithBytes("other", nil, 30)}
	seal, _ := newSealWithBytes("sealed")
	f.recoverWithSeals(seal)
	for i := range api.MaxLostPayments {
		lines = append(lines, newLostPayment(fmt.Sprint("withdrawal-", i), 0))
	}
	f.expect(f.sendPlan(reconcile.Options{CountsOnlyListed: true}, lines...), "ok")
	f.expectBudget(30, 0)
}

func TestLinesOfARequestIDStayInOnePart(t *testing.T) {
	f, lines := newFixture(t), []api.LostPayment{newLineWithBytes("first", nil, 1), newLineWithBytes("second", nil, 1)}
	f.recoverWithSeals()
	for i := range api.MaxLostPayments - 1 {
		lines = append(lines, newLostPayment(fmt.Sprint("earlier-", i), 1))
	}
	parts := must(f.planList(lines, reconcile.Options{})).Parts
	expectEqual(t, "the parts", fmt.Sprint(len(parts), len(parts[0].Payments), parts[0].HasMore, len(parts[1].Payments), parts[1].HasMore), fmt.Sprint(2, api.MaxLostPayments-1, true, 2, false))
}

func TestSealThatVersion4DiscardedCountsOnceForItsAgent(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion4)
	f.limitAgent(agent1, 1000, 150)
	f.sealPayment("uncommitted", 100)
	f.recoverShard(logformat.Recovery{})
	f.entryVersion = 0
	f.advance(time.Hour) // The fixture starts shortly before midnight.
	f.reconcileAndUnfreeze()
	f.expect(f.reserve("excess", 51), "agent_total_cap_exceeded")
	f.expect(f.reserve("rest", 50), "signing")
}

func TestLostPaymentAfterARollbackCountsOnlyForItsAgent(t *testing.T) {
	f := newFixture(t)
	f.limitAgent(agent1, 1000, 100)
	f.recoverShard(logformat.Recovery{})
	// The admin repeats the lost history in its order.
	f.rotateKey(agent1, admin2)
	f.limitAgent(agent1, 1000, 100)
	line := newLostPayment("lost", 60)
	line.Agent, line.CountsForSuccessors = agent1.key, new(false)
	f.expect(f.reconcile(line), "ok")
	f.limitAgent(admin2, 1000, 100)
	f.expect(f.unfreezeBusiness(), "ok")
	f.expect(f.pay(admin2, "order", 0, 100), "signing")
	f.limitAgent(agent1, 1000, 100)
	f.expect(f.pay(agent1, "excess", 0, 41), "agent_total_cap_exceeded")
}

// Entry version 4 stores no payload hash.
func TestLineWithOtherBytesCountsBesideALineOfVersion4(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion4)
	f.recoverWithSeals()
	f.expect(f.reconcile(newLineWithBytes("first", nil, 100)), "ok")
	f.expectBudget(100, 0)
	f.entryVersion = 0
	f.reconcileAndUnfreeze(newLineWithBytes("second", nil, 30))
	f.expectBudget(130, 0)
}

// Entry version 4 stores no payload hash of a plan's seal.
func TestLineWithOtherBytesCountsBesideASealOfVersion4(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion4)
	seal, _ := newSealWithBytes("sealed")
	f.recoverWithSeals(seal)
	f.entryVersion = 0
	f.reconcileAndUnfreeze(newLineWithBytes("other", nil, 30))
	f.expectBudget(130, 0)
}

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
	f.expect(f.pay(agent1, "allowed", unlistedPayee, 1), "signing")
}

func TestRecoveryRefusesTotalsWithoutTheirOffsets(t *testing.T) {
	for _, counter := range api.OffsetCounters {
		f, line := newGroupFixture(t, api.GroupLimits{}), newLostPayment("lost", 100)
		f.mirror = nil
		f.recoverShard(logformat.Recovery{})
		line.Agent, line.IsUnlistedPayee, line.CountsForSuccessors = agent1.key, new(true), new(counter != api.CounterAgentKey)
		f.limitAgent(agent1, 100, 100)
		f.reconcileAndUnfreeze(line)
		r := f.loadLostRequest(f.store.LoadBusiness("acme"), "w", "lost", line.Payee, line.Agent)
		listed, _ := f.store.LoadListedRequest(r.wallet.WalletKey, "lost")
		f.refundOffset(r, &listed.Offsets[slices.IndexFunc(listed.Offsets, func(offset record.Offset) bool { return offset.Kind == counter })], record.Cost{Amount: 1})
		if f.check(f.Flush()); checkDerivedState(f.Ledger) == nil {
			t.Errorf("a state whose counter %s lacks a part of an offset passes the check", counter)
		}
	}
}

func TestLostPaymentOfAKeyThatWasAddedAgainCountsForNoSuccessor(t *testing.T) {
	f, lost := newFixture(t), newLostPayment("lost", 90)
	f.limitAgent(agent1, 100, 100)
	f.rotateKey(agent1, admin2)
	f.limitAgent(agent1, 100, 100)
	f.recoverShard(logformat.Recovery{})
	lost.Agent, lost.CountsForSuccessors = agent1.key, new(false)
	f.reconcileAndUnfreeze(lost)
	f.limitAgent(admin2, 100, 100)
	f.expect(f.pay(admin2, "successor", 0, 100), "signing")
}

func TestListEndsARecoveredVoteThatItWaives(t *testing.T) {
	f := newFixture(t)
	f.recoverWithVotes(f.pinPayment("voted", 10))
	f.expect(f.sendPlan(reconcile.Options{CountsOnlyListed: true}), "ok")
	f.expectUnknownOutcome(f.getPayment("voted"))
	f.expectBudget(10, 0)
}

func TestOpenPaymentCountsInEachGroupThatItMayHave(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		f := newGroupFixture(t, api.GroupLimits{})
		if f.pinPayment("open", 100); isMoved {
			f.expect(f.moveWallet("w", "b"), "ok")
		}
		f.recoverShard(logformat.Recovery{})
		f.expect(f.sendPlan(reconcile.Options{HasKnownGroups: isMoved}), "ok")
		f.expectGroupBudget("a", 100, 100, 0)
		f.expectGroupBudget("b", 100, 100, 0)
	}
}

// A withdrawal delay covers a raised business cap, and no list. A stolen quorum must not reset the total by an overflow.
func TestWithdrawnOffsetFreesNoSignedAmountAndNoRequestID(t *testing.T) {
	for _, amount := range []api.Amount{1, math.MaxUint64 - 101, math.MaxUint64 - 100, math.MaxUint64} {
		f := newFixture(t)
		f.expect(f.finish(f.reserve("signed", 100)), "signed")
		f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
		for _, offsets := range [][]api.Offset{{{Counter: api.CounterBusiness, Amount: amount}, {Counter: api.CounterWallet, Amount: amount}}, {}} {
			list := f.newReconciliation(newLostPayment("lost", 0), newLostPayment("signed", 0))
			list.Payments[0].Offsets, list.Payments[1].Offsets = offsets, []api.Offset{}
			f.expect(f.postList(list), "ok")
		}
		f.expect(f.unfreezeBusiness(), "ok")
		if signed := min(f.getBusinessBudget().Signed, f.getWallet("w").Budget.Signed); signed < 100 {
			t.Errorf("a withdrawn offset of %d leaves a total of %d, expected at least 100", amount, signed)
		}
		f.expectUnknownOutcome(f.reserve("lost", 1))
		f.expect(f.reserve("signed", 100), "signed")
	}
}
