package sim

import (
	"iter"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/reconcile"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
)

// iterateList yields all items of a list of the first business.
func iterateList[T any](s *scenario, getPage func(lister *query.Lister, cursor string, limit int) (api.Page[T], error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
			page := must(readList(s, func(lister *query.Lister) (api.Page[T], error) { return getPage(lister, cursor, api.MaxPageSize) }))
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			cursor = page.NextCursor
		}
	}
}

// planList computes the first business's list, which must fit in one part, as the command line does.
func (s *scenario) planList(lines []api.LostPayment) *api.Reconciliation {
	var budget *api.Budget
	s.read(0, func(state *ledger.Ledger, now int64) (ledger.Outcome, error) {
		budget = must(state.GetBusinessBudget(s.credentials.admin.key, s.businesses[0].name, now))
		return ledger.Outcome{}, nil
	}, func(response) {})
	s.waitForCalls(completionTimeout)
	business := must(reconcile.Load(reconcile.Source{
		WalletEditCount: budget.WalletEditCount,
		Wallets: iterateList(s, func(lister *query.Lister, cursor string, limit int) (api.Page[api.Wallet], error) {
			return lister.ListWallets("", "", cursor, limit)
		}),
		Unreconciled: iterateList(s, (*query.Lister).ListUnreconciled),
		ListHistory: func(walletID string, kind api.ChangeKind) iter.Seq2[api.Change, error] {
			return iterateList(s, func(lister *query.Lister, cursor string, limit int) (api.Page[api.Change], error) {
				return lister.ListHistory(walletID, kind, cursor, limit)
			})
		},
	}))
	return &must(business.PlanList(lines, reconcile.Options{})).Parts[0]
}
