package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestPaymentListPassesALargeChange(t *testing.T) {
	f, document := newFixture(t), newBusinessPolicy()
	f.mirror, document.Version = nil, 2
	f.finish(f.reserve("before", 1))
	body := append(must(api.Encode(document)), strings.Repeat(" ", api.MaxBodySize-1000)...)
	f.expect(f.submit(f.signBody(admin1, "PUT", "", body)), "ok")
	f.finish(f.reserve("after", 1))
	lister := f.openLister(admin1.key)
	payments := collectPages(func(cursor string) (api.Page[api.Payment], error) {
		page, err := lister.ListPayments(api.PaymentFilter{}, cursor, 9)
		if cursor != "" && page.NextCursor == cursor {
			t.Fatalf("cursor %q does not advance", cursor)
		}
		return page, err
	})
	expectEqual(t, "payment count", len(payments), 2)
}

func TestTimeFiltersApplyToDecidedAt(t *testing.T) {
	f := newFixture(t)
	delays := []time.Duration{time.Millisecond, time.Second, record.MaxUnindexedDelay * time.Millisecond, time.Hour}
	var unrecorded []logformat.Seal
	for i := 0; i < 30 || len(unrecorded) > 0; i++ {
		if i < 30 {
			unrecorded = append(unrecorded, newSeal(f.reserve(fmt.Sprint("p", i), 1).Open))
			f.apply(logformat.AppendSeal(nil, unrecorded[len(unrecorded)-1]))
		}
		if f.advance(delays[f.random.IntN(len(delays))]); f.random.IntN(4) > 0 {
			index := f.random.IntN(len(unrecorded))
			f.apply(logformat.AppendRecord(nil, newRecord(unrecorded[index])))
			unrecorded = slices.Delete(unrecorded, index, index+1)
		}
	}
	lister := f.openLister(admin1.key)
	listPayments := func(filter api.PaymentFilter) []api.Payment {
		return collectPages(func(cursor string) (api.Page[api.Payment], error) { return lister.ListPayments(filter, cursor, 7) })
	}
	all := listPayments(api.PaymentFilter{})
	expectEqual(t, "payment count", len(all), 30)
	for i := range 2 * len(all) {
		bound := all[i/2].DecidedAt.Add(time.Duration(i%2) * time.Millisecond)
		var earlier, later []api.Payment
		for _, payment := range all {
			if payment.DecidedAt.Before(bound) {
				earlier = append(earlier, payment)
			} else {
				later = append(later, payment)
			}
		}
		for _, wallet := range []string{"", "w"} {
			expectEqual(t, "payments until the bound", listPayments(api.PaymentFilter{Wallet: wallet, Until: bound}), earlier)
			expectEqual(t, "payments since the bound", listPayments(api.PaymentFilter{Wallet: wallet, Since: bound}), later)
		}
	}
}

func TestWalletHistoryHasWithdrawalsAndClosure(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "x")
	for _, id := range []string{"first", "second"} {
		for _, path := range []string{"/wallets/w", "/wallets/x"} {
			f.expect(f.call(admin1, "PUT", path+"/withdrawals/"+id, testWithdrawal), "ok")
			f.expect(f.call(admin1, "POST", path+"/close", nil), "ok")
		}
	}
	lister := f.openLister(admin1.key)
	for limit := 1; limit < 7; limit++ {
		var history []string
		for _, c := range collectPages(func(cursor string) (api.Page[api.Change], error) { return lister.ListHistory("w", "", cursor, limit) }) {
			history = append(history, fmt.Sprint(c.Kind, ":", c.Wallet))
		}
		expectEqual(t, "history", history, []string{"withdrawal:w", "wallet_policy:w", "close_wallet:w", "withdrawal:w", "create_wallets:"})
	}
	for _, cursor := range []string{"h2", "h3", "h2.0", "h0.0.0", "h3.0.0", "h2.3.0", "h2.zz.0", "2.0.0"} {
		expectEqual(t, "result for cursor "+cursor, summarizeError(getError(lister.ListHistory("w", "", cursor, 9))), "invalid_request")
	}
}
