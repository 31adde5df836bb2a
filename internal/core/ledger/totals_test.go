package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func listTotals(lister *query.Lister, filter api.TotalsFilter, limit int) []api.Totals {
	return collectPages(func(cursor string) (api.Page[api.Totals], error) { return lister.ListTotals(filter, cursor, limit) })
}

func TestTotalsKeepKindsAndDaysApart(t *testing.T) {
	f := newTreasuryFixture(t, api.GroupLimits{})
	firstDay := time.UnixMilli(f.now).UTC().Truncate(24 * time.Hour)
	f.finish(f.reserve("first", 3))
	f.finish(f.transfer("team-a", 20))
	f.expect(f.reserve("refused", 1_000_000*api.Dollar), "per_payment_limit_exceeded")
	f.advance(24 * time.Hour)
	f.editTreasury(func(p *api.WalletPolicy) { p.Group = "b" })
	f.finish(f.reserve("second", 4))
	f.reserve("open", 5)

	first := api.Totals{Purchases: api.PaymentSum{Count: 1, Amount: 3}, InternalTransfers: api.PaymentSum{Count: 1, Amount: 20}, MaxFeesLamports: api.NewUnits(10_000)}
	second := api.Totals{Purchases: api.PaymentSum{Count: 1, Amount: 4}, MaxFeesLamports: api.NewUnits(5000)}
	both := api.Totals{Purchases: api.PaymentSum{Count: 2, Amount: 7}, InternalTransfers: first.InternalTransfers, MaxFeesLamports: api.NewUnits(15_000)}
	label := func(totals api.Totals, key, day string) api.Totals {
		totals.Key, totals.Day = key, day
		return totals
	}
	secondDay, lister := firstDay.AddDate(0, 0, 1), f.openLister(admin1.key)
	for filter, expected := range map[api.TotalsFilter][]api.Totals{
		{}:                               {both},
		{Until: secondDay}:               {first},
		{Since: secondDay}:               {second},
		{Until: firstDay}:                nil,
		{By: api.ByGroup}:                {first, label(second, "b", "")},
		{By: api.ByGroup, Key: "b"}:      {label(second, "b", "")},
		{By: api.ByAgent}:                {label(both, agent1.key.String(), "")},
		{By: api.ByWallet, Key: "other"}: nil,
		{By: api.ByWallet, IsDaily: true}: {
			label(first, "w", firstDay.Format(time.DateOnly)), label(second, "w", secondDay.Format(time.DateOnly)),
		},
	} {
		for limit := 1; limit <= 3; limit++ {
			expectEqual(t, fmt.Sprintf("totals of %+v", filter), listTotals(lister, filter, limit), expected)
		}
	}
}

func TestTotalsRejectInvalidCalls(t *testing.T) {
	f := newFixture(t)
	lister := f.openLister(admin1.key)
	for _, filter := range []api.TotalsFilter{{By: "day"}, {Key: "w"}, {By: api.ByPayee, Key: "w"}, {By: api.ByAgent, Key: "w"}, {By: api.ByGroup, Key: " "}} {
		expectEqual(t, fmt.Sprintf("result of %+v", filter), summarizeError(getError(lister.ListTotals(filter, "", 1))), "invalid_request")
	}
	for _, cursor := range []string{"x", "77", "7:0", "77:-1", "76:0"} {
		err := getError(lister.ListTotals(api.TotalsFilter{By: api.ByWallet, Key: "w"}, cursor, 1))
		expectEqual(t, "result of cursor "+cursor, summarizeError(err), "invalid_request")
	}
	for _, caller := range []actor{agent1, approver1, unauthorized} {
		expectEqual(t, "result for a key that is no reader", summarizeError(getError(f.openLister(caller.key).ListTotals(api.TotalsFilter{}, "", 1))), "forbidden")
	}
}

func TestTotalsSeparateWithdrawalsAndFailuresAndOmitRefunds(t *testing.T) {
	f := newTreasuryFixture(t, api.GroupLimits{})
	f.finish(f.reserve("purchase", 1))
	f.finish(f.transfer("team-a", 20))
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.finish(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)))
	for requestID, amount := range map[string]api.Amount{"failed": 30, "refunded": 40} {
		request := f.signPayment(agent1, requestID, requestID, amount)
		if requestID == "refunded" {
			request.Signature[40] ^= 1
		}
		f.apply(f.AppendRequest(nil, request))
		seal := newSeal(f.ListOpenPayments()[0])
		f.apply(logformat.AppendSeal(nil, seal))
		f.apply(logformat.AppendFailure(nil, newFailure(seal, 0)))
	}
	expectEqual(t, "totals", listTotals(f.openLister(admin1.key), api.TotalsFilter{}, 1), []api.Totals{{
		Purchases: api.PaymentSum{Count: 1, Amount: 1}, InternalTransfers: api.PaymentSum{Count: 1, Amount: 20},
		Withdrawals: api.PaymentSum{Count: 1, Amount: 5000}, Failed: api.PaymentSum{Count: 1, Amount: 30}, MaxFeesLamports: api.NewUnits(15_000),
	}})
	f.advance(time.Second)
	f.checkIndexedQueries(0)
}
