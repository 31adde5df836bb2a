package audit

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func TestVerifyChecksSharedCaps(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	editBusiness := func(edit func(*api.BusinessPolicy)) {
		document := *must(f.admin.GetBusiness(ctx, business))
		document.Version++
		edit(&document)
		_, _ = f.admin.PutBusiness(ctx, business, document)
		must(f.secondAdmin.PutBusiness(ctx, business, document))
	}
	editBusiness(func(p *api.BusinessPolicy) { p.Groups = map[string]api.GroupLimits{"a": {MonthlyCap: new(api.Dollar)}} })
	document := must(f.admin.GetWallet(ctx, business, walletID)).Policy
	document.Version, document.Group = document.Version+1, "a"
	_, _ = f.admin.PutWalletPolicy(ctx, business, walletID, document)
	must(f.secondAdmin.PutWalletPolicy(ctx, business, walletID, document))
	must(f.wallet.Pay(ctx, "in-group", newIntent(1), builder))
	_, _ = f.wallet.Pay(ctx, "refused-by-group", newIntent(1), builder)

	total := *must(f.admin.GetBusinessBudget(ctx, business)).SignedInMonth
	editBusiness(func(p *api.BusinessPolicy) { p.Groups["a"], p.MonthlyCap = api.GroupLimits{}, new(total+api.Dollar) })
	must(f.wallet.Pay(ctx, "in-month", newIntent(1), builder))
	_, _ = f.wallet.Pay(ctx, "refused-by-month", newIntent(1), builder)
	f.export(ctx)
	must(f.verify(f.lines))

	findEvent := func(events []*record.Event, requestID string) *record.Event {
		return events[slices.IndexFunc(events, func(e *record.Event) bool { return e != nil && e.Payment != nil && e.Payment.RequestID == requestID })]
	}
	f.expectEditsRejected(t, map[string]func([]*record.Event){
		"exceed group_monthly_cap 1.": func(e []*record.Event) { findEvent(e, "refused-by-group").Payment = findEvent(e, "in-group").Payment },
		"exceed business_monthly_cap": func(e []*record.Event) { findEvent(e, "refused-by-month").Payment = findEvent(e, "in-month").Payment },
		"it counts in group":          func(e []*record.Event) { findEvent(e, "in-group").Payment.SetGroup("") },
	})
}
