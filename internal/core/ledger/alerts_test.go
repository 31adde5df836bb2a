package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

// listAlerts returns the request ID and the cap warnings of each alert from startTime on.
func (f *fixture) listAlerts(caller actor, startTime int64) (alerts []string) {
	for _, event := range must(f.openLister(caller.key).ListAlerts(api.EventCursor{Since: time.UnixMilli(startTime)}, 100)).Items {
		alerts = append(alerts, strings.ReplaceAll(fmt.Sprint(event.Payment.RequestID, event.CapWarnings), "  ", " "))
	}
	return alerts
}

func TestEachCapWarnsOnceAtItsThreshold(t *testing.T) {
	f := newFixture(t)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Amount(110)) }), "ok")
	f.expect(f.editWallet(func(p *api.WalletPolicy) {
		p.DailyCap, p.MonthlyCap, p.Rolling24HourCap = 101, new(api.Amount(200)), new(api.Amount(110))
	}), "ok")
	f.advance(time.Second)
	startTime := f.now
	for i, amount := range []api.Amount{80, 1, 6, 1, 1} {
		f.finish(f.reserve(fmt.Sprint("p", i), amount))
	}
	f.reserve("refused", 50)
	expectEqual(t, "alerts", f.listAlerts(admin1, startTime),
		[]string{"p1[{daily_cap 0.000101 0.000081}]", "p3[{business_daily_cap 0.000110 0.000088} {rolling_24h_cap 0.000110 0.000088}]", "refused[]"})
	expectEqual(t, "an approver's alerts", f.listAlerts(approver1, startTime), []string{"p1[]", "p3[]", "refused[]"})

	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.DailyCap, p.Rolling24HourCap = 1000, nil }), "ok")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = nil }), "ok")
	f.advance(time.Second)
	startTime = f.now
	f.finish(f.reserve("month", 71))
	expectEqual(t, "later alerts", f.listAlerts(admin1, startTime), []string{"month[{monthly_cap 0.000200 0.000160}]"})
	expectEqual(t, "alerts after the last event", f.listAlerts(admin1, f.now+1), nil)
}
