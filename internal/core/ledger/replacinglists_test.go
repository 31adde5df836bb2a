package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/reconcile"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestReplacedListIsRejectedUntilItNamesTheLatest(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	high, low := f.newReconciliation(newLostPayment("order", 900)), f.newReconciliation(newLostPayment("order", 90))
	delayed := f.sign(admin2, "POST", "/reconciliations", high)
	f.expect(f.call(admin1, "POST", "/reconciliations", high), "ok")
	f.expect(f.reconcile(newLostPayment("other", 1)), "ok")
	f.expect(f.call(admin1, "POST", "/reconciliations", high), "ok")
	f.expect(f.call(admin1, "POST", "/reconciliations", low), "ok")
	f.expect(f.submit(delayed), "version_conflict")
	f.expectBudget(91, 0)
	f.expect(f.sendPart(high), "ok")
	f.expectBudget(901, 0)
	f.expect(f.call(admin3, "POST", "/reconciliations", high), "ok")
}

func TestWalletThatVersion4ChargedOnlyToItsBusinessGetsItsLine(t *testing.T) {
	f, seal, line := newFixtureAtVersion(t, logformat.EntryVersion4), newDroppedSeal("order", 100), newLostPayment("order", 100)
	seal.Wallet, line.Wallet = "late", "late"
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{seal}})
	f.expect(f.reconcile(), "ok")
	f.entryVersion = 0
	f.createWallets(newWalletPolicy(), "late")
	f.expect(f.reconcile(line), "ok")
	expectEqual(t, "the wallet's total", f.getWallet("late").Budget.Signed, 100)
}

func TestLineOfOneSealLeavesTheOthersCounted(t *testing.T) {
	f, second, other := newFixture(t), newDroppedSeal("order", 20), newLostPayment("single", 1)
	second.ID, other.TransactionID = api.Hash{1}, newTransactionID("another signature")
	first := newDroppedSeal("order", 100)
	first.PayloadHash, second.PayloadHash = api.Hash{1}, api.Hash{2}
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{first, second, newDroppedSeal("single", 300)}})
	f.expect(f.reconcile(newLostPayment("order", 5), other), "ok")
	f.expectBudget(5+20+300, 0)
	f.expect(f.sendPlan(reconcile.Options{CountsOnlyListed: true}), "ok")
	f.expectBudget(6, 0)
}

// The model is a map from each request ID to its latest line, or else to what the recovery knew of it.
func TestRandomListsCountTheLatestLineOfEachRequestID(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixtureOfVersion(t, []logformat.EntryVersion{0, logformat.EntryVersion5}[seed/40]), rand.New(rand.NewPCG(seed, 2))
			f.advance(time.Hour) // The fixture starts shortly before midnight.
			f.editScopedCaps(func(p *api.WalletPolicy) { p.DailyCap = 1_000_000 })
			f.limitAgent(agent1, 1_000_000, 1_000_000)
			model, recovery := map[string]api.LostPayment{}, logformat.Recovery{}
			requestIDs := []string{"open", "dropped", "late", "lost-1", "lost-2"}
			drawLine := func(requestID string) api.LostPayment {
				line := newLostPayment(requestID, api.Amount(300*random.IntN(3)))
				line.Payee, line.Agent, line.Fee = newPayee(random.IntN(2)), listKeys(agent1, agent2)[random.IntN(2)], 5000*random.Uint64N(2)
				if requestID == "late" {
					line.Wallet = "late"
				}
				if seed%2 == 0 {
					line.TransactionID = nil
				}
				return line
			}
			f.expect(f.reserve("open", 300), "pending_approval")
			model["open"] = api.LostPayment{Wallet: "w", Payee: newPayee(0), Agent: agent1.key, Amount: 300, Fee: f.ListOpenPayments()[0].Fee}
			for _, requestID := range requestIDs[1:3] {
				line, seal := drawLine(requestID), newDroppedSeal(requestID, 0)
				seal.Wallet, seal.Payee, seal.Agent, seal.Amount, seal.Fee = line.Wallet, line.Payee, line.Agent, line.Amount, line.Fee
				model[requestID], recovery.DroppedSeals = line, append(recovery.DroppedSeals, seal)
			}
			f.recoverShard(recovery)
			var sent [][]api.LostPayment
			for round := range 40 {
				if round == 1 {
					f.createWallets(newWalletPolicy(), "late")
				}
				var lines []api.LostPayment
				for _, requestID := range requestIDs {
					if isLate := requestID == "late"; isLate && round == 1 || random.IntN(2) == 0 && (!isLate || round > 1) {
						lines = append(lines, drawLine(requestID))
					}
				}
				if round > 1 && random.IntN(3) == 0 {
					lines = sent[random.IntN(len(sent))]
				}
				f.expect(f.sendPart(f.newReconciliation(lines...)), "ok")
				sent = append(sent, lines)
				for _, line := range lines {
					model[line.RequestID] = line
				}
				f.expectTotalsOfLines(model)
			}
		})
	}
}

func (f *fixture) expectTotalsOfLines(lines map[string]api.LostPayment) {
	f.t.Helper()
	b, expected, actual := f.store.LoadBusiness("acme"), map[string]uint64{}, map[string]uint64{}
	expected["business"], actual["business"] = 0, uint64(b.Signed.Day.Get(f.now))
	for _, walletID := range []string{"w", "late"} {
		w := f.store.LoadWallet(b, walletID)
		for _, line := range lines {
			if line.Wallet == walletID {
				expected["business"] += uint64(line.Amount)
			}
		}
		if w == nil {
			continue
		}
		compare := func(name string, total uint64, count func(api.LostPayment) uint64) {
			expected[walletID+name], actual[walletID+name] = 0, total
			for _, line := range lines {
				if line.Wallet == walletID {
					expected[walletID+name] += count(line)
				}
			}
		}
		countIf := func(matches func(api.LostPayment) bool) func(api.LostPayment) uint64 {
			return func(line api.LostPayment) uint64 { return map[bool]uint64{true: uint64(line.Amount)}[matches(line)] }
		}
		totals := w.Spending.GetTotals(slices.Values(listPayees(0, 2)), f.now)
		for name, total := range map[string]api.Amount{" day": totals.Day, " month": totals.Month, " rolling": totals.Rolling} {
			compare(name, uint64(total), countIf(func(api.LostPayment) bool { return true }))
		}
		compare(" fees", w.Fees.Get(f.now), func(line api.LostPayment) uint64 { return line.Fee })
		for i, agent := range listKeys(agent1, agent2) {
			compare(fmt.Sprint(" agent ", i), uint64(f.store.LoadAgentSpending(w, agent).Total), countIf(func(line api.LostPayment) bool { return line.Agent == agent }))
			compare(fmt.Sprint(" payee ", i), uint64(totals.Payees[newPayee(i)]), countIf(func(line api.LostPayment) bool { return line.Payee == newPayee(i) }))
		}
	}
	expectEqual(f.t, "totals", actual, expected)
}
