package ledger

import (
	"iter"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/reconcile"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

func iteratePages[T any](getPage func(cursor string) (api.Page[T], error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, item := range collectPages(getPage) {
			if !yield(item, nil) {
				return
			}
		}
	}
}

func (f *fixture) usesOffsets() bool { return f.entryVersion == 0 || f.entryVersion.Has(rule.Offsets) }

// planList computes a list as the command line does.
func (f *fixture) planList(lines []api.LostPayment, options reconcile.Options) (*reconcile.Plan, error) {
	if !f.GetVersion().Has(rule.Offsets) {
		f.apply(nil) // A leader's first entry switches the version.
	}
	lister := must(f.OpenLister(admin1.key, "acme", f.now))
	defer func() { f.check(lister.Close()) }()
	const limit = api.MaxPageSize
	return must(reconcile.Load(reconcile.Source{
		WalletEditCount: must(f.GetBusinessBudget(admin1.key, "acme", f.now)).WalletEditCount,
		Wallets:         iteratePages(func(cursor string) (api.Page[api.Wallet], error) { return lister.ListAllWallets("", "", cursor, limit) }),
		Unreconciled:    iteratePages(func(cursor string) (api.Page[api.LostPayment], error) { return lister.ListUnreconciled(cursor, limit) }),
		ListHistory: func(walletID string, kind api.ChangeKind) iter.Seq2[api.Change, error] {
			return iteratePages(func(cursor string) (api.Page[api.Change], error) {
				return lister.ListHistory(walletID, kind, cursor, limit)
			})
		},
	})).PlanList(lines, options)
}

// sendPlan sends all parts, until one does not take effect. An error of the plan reads as invalid_request.
func (f *fixture) sendPlan(options reconcile.Options, lines ...api.LostPayment) (outcome Outcome) {
	f.t.Helper()
	plan, err := f.planList(lines, options)
	if err != nil {
		return Outcome{Problem: newInvalidRequest(err)}
	}
	for _, part := range plan.Parts {
		if outcome.Reconciliation != nil {
			part.Previous = outcome.Reconciliation.ID
		}
		if outcome = f.sendPart(part); outcome.Reconciliation == nil {
			break
		}
	}
	return outcome
}

// sendPart sends a part that a later list has replaced again, as the command line does.
func (f *fixture) sendPart(part api.Reconciliation) Outcome {
	f.t.Helper()
	outcome := f.call(admin1, "POST", "/reconciliations", part)
	if summarize(outcome) == "version_conflict" {
		part.Previous = must(f.openLister(admin1.key).ListHistory("", api.ChangeReconciliation, "", 1)).Items[0].ID
		outcome = f.call(admin1, "POST", "/reconciliations", part)
	}
	return outcome
}
