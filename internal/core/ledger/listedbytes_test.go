package ledger

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/reconcile"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// newLineWithBytes returns a line of the request ID "order".
func newLineWithBytes(message string, id api.TransactionID, amount api.Amount) api.LostPayment {
	line := newLostPayment("order", amount)
	line.TransactionID, line.PayloadHash = id, sha256.Sum256([]byte(message))
	return line
}

// newSealWithBytes returns a seal of the request ID "order", and its line in an operator's file.
func newSealWithBytes(message string) (logformat.DroppedSeal, api.LostPayment) {
	seal, line := newDroppedSeal("order", 100), newLineWithBytes(message, newTransactionID(message)[:32], 100)
	seal.ID, seal.PayloadHash, line.IsDropped = api.Hash(line.TransactionID), line.PayloadHash, true
	return seal, line
}

func (f *fixture) recoverWithSeals(seals ...logformat.DroppedSeal) {
	f.recoverShard(logformat.Recovery{DroppedSeals: seals})
}

func TestFeePayersSignatureOfADroppedSealCountsOnce(t *testing.T) {
	seal, dropped := newSealWithBytes("message")
	line := newLineWithBytes("message", newTransactionID("fee payer"), 100)
	for name, lists := range map[string][][]api.LostPayment{
		"one list": {{dropped, line}}, "file first": {{dropped}, {line}}, "line first": {{line}, {dropped}}, "repeated": {{dropped, line}, {line}, {dropped}},
	} {
		for _, seals := range [][]logformat.DroppedSeal{nil, {seal}} {
			t.Run(fmt.Sprintf("%s with %d seals in the plan", name, len(seals)), func(t *testing.T) {
				f := newFixture(t)
				f.recoverWithSeals(seals...)
				for _, list := range lists {
					f.expect(f.reconcile(list...), "ok")
					f.expectBudget(100, 0)
				}
			})
		}
	}
}

func TestFeePayersSignatureFromBeforeTheForkCountsOnce(t *testing.T) {
	f := newFixture(t)
	seal, dropped := newSealWithBytes("message")
	f.recoverWithSeals()
	f.reconcileAndUnfreeze(newLineWithBytes("message", newTransactionID("fee payer"), 100))
	f.recoverWithSeals(seal)
	f.expect(f.reconcile(dropped), "ok")
	f.expectBudget(100, 0)
}

func TestFeePayersSignatureReplacesTheReportedSeal(t *testing.T) {
	f := newFixture(t)
	seal, _ := newSealWithBytes("message")
	f.recoverWithSeals(seal)
	f.expect(f.reconcile(newLineWithBytes("message", newTransactionID("fee payer"), 40)), "ok")
	f.expectBudget(40, 0)
}

func TestLinesWithoutAnIDCountOnceForEachPayload(t *testing.T) {
	first, second := newLineWithBytes("first", nil, 100), newLineWithBytes("second", nil, 30)
	for name, lists := range map[string][][]api.LostPayment{
		"one list": {{first, second}}, "two lists": {{first}, {second}}, "repeated": {{first, second, first}, {second}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.recoverWithSeals()
			for _, list := range lists {
				f.expect(f.reconcile(list...), "ok")
			}
			f.expectBudget(130, 0)
			f.expect(f.reconcile(newLineWithBytes("second", nil, 0)), "ok")
			f.expectBudget(100, 0)
			f.expect(f.reconcile(newLineWithBytes("first", nil, 60)), "ok")
			f.expectBudget(60, 0)
		})
	}
}

func TestLineWithOtherBytesCountsBesideADroppedSeal(t *testing.T) {
	seal, dropped := newSealWithBytes("sealed")
	for _, id := range listIDsWithoutASignature() {
		line := newLineWithBytes("other", id, 30)
		for _, lists := range [][][]api.LostPayment{{{dropped, line}}, {{dropped}, {line}}, {{line}, {dropped}}} {
			f := newFixture(t)
			f.recoverWithSeals(seal)
			for _, list := range lists {
				f.expect(f.reconcile(list...), "ok")
			}
			f.expectBudget(130, 0)
		}
	}
}

// Each transaction has a dropped seal, an admin's line with any kind of ID, or both. The lines arrive in random lists.
func TestRandomLinesCountEachPayloadOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 2))
			var seals []logformat.DroppedSeal
			var lines []api.LostPayment
			transactionCount := 1 + random.IntN(4)
			for index := range transactionCount {
				message, kind := fmt.Sprint("message ", index), random.IntN(3)
				if seal, dropped := newSealWithBytes(message); kind != 0 {
					seals, lines = append(seals, seal), append(lines, dropped)
				}
				if kind != 1 {
					ids := []api.TransactionID{nil, newTransactionID(message), newTransactionID("fee payer of " + message)}
					lines = append(lines, newLineWithBytes(message, ids[random.IntN(len(ids))], 100))
				}
			}
			f.recoverWithSeals(seals...)
			random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
			for list := range slices.Chunk(lines, 1+random.IntN(len(lines))) {
				f.expect(f.reconcile(list...), "ok")
			}
			f.expectBudget(api.Amount(100*transactionCount), 0)
			f.check(f.Flush())
			f.check(checkDerivedState(f.Ledger))
		})
	}
}

// The plan lacks the second seal, and the admins have only its file.
func TestLineOfOneSealLeavesAnotherSealCounted(t *testing.T) {
	f := newFixture(t)
	first, _ := newSealWithBytes("first")
	_, second := newSealWithBytes("second")
	f.recoverWithSeals(first)
	f.expect(f.reconcile(second), "ok")
	f.expect(f.reconcile(newLineWithBytes("first", newTransactionID("fee payer"), 100)), "ok")
	f.expectBudget(200, 0)
}

// The admins do not send the operator's file. The line follows the plan's recovery, or precedes it.
func TestLineWithOtherBytesCountsBesideASealOfThePlan(t *testing.T) {
	seal, _ := newSealWithBytes("sealed")
	for _, id := range listIDsWithoutASignature() {
		for _, test := range []struct {
			isListedFirst, countsOnlyListed bool
			expected                        api.Amount
		}{{false, false, 130}, {true, false, 130}, {false, true, 30}, {true, true, 30}} {
			f, lines := newFixture(t), []api.LostPayment{newLineWithBytes("other", id, 30)}
			if test.isListedFirst {
				f.recoverWithSeals()
				f.reconcileAndUnfreeze(lines...)
				lines = nil
			}
			f.recoverWithSeals(seal)
			f.expect(f.sendPlan(reconcile.Options{CountsOnlyListed: test.countsOnlyListed}, lines...), "ok")
			f.expectBudget(test.expected, 0)
		}
	}
}

// The second seal shows that the line is no further transaction, which lowers what the reconciliation has left to count.
func TestSealWithTheBytesOfALineLeavesABoundedUnreconciledAmount(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion5)
	first, _ := newSealWithBytes("first")
	second, _ := newSealWithBytes("second")
	f.recoverWithSeals()
	f.reconcileAndUnfreeze(newLineWithBytes("second", nil, 150))
	f.recoverWithSeals(first, second)
	expectEqual(t, "the unreconciled amount", f.store.LoadBusiness("acme").Fields.GetUint(record.TagDoubtfulAmount) <= 100, true)
}

func TestLineThatCouldReplaceSeveralTransactionsIsRejected(t *testing.T) {
	for _, version := range []logformat.EntryVersion{logformat.EntryVersion5, 0} {
		f, line := newFixtureOfVersion(t, version), newLostPayment("order", 0)
		line.TransactionID = nil
		f.recoverWithSeals()
		f.expect(f.reconcile(newLineWithBytes("first", nil, 100)), "ok")
		f.expect(f.reconcile(line), "ok")
		f.expectBudget(0, 0)
		f.expect(f.reconcile(newLineWithBytes("first", nil, 100), newLineWithBytes("second", nil, 30)), "ok")
		line.Amount = 1
		f.expect(f.reconcile(line), "invalid_request")
		f.expectBudget(130, 0)
	}
}
