package console

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	// maxRankedCount is the number of wallets, groups, agents or payees that a chart shows.
	maxRankedCount = 100
	// spendingTimeout exceeds callTimeout, because a ranking reads the totals of every payee.
	spendingTimeout = 25 * time.Second
)

type spendingReport struct {
	// Items are in the order of days, or else are the keys with the largest purchases, in descending order.
	Items []api.Totals `json:"items"`
	// OtherCount is the number of further keys with purchases, and OtherAmount their sum.
	OtherCount  int        `json:"other_count"`
	OtherAmount api.Amount `json:"other_amount"`
}

// getSpending takes a UTC month as YYYY-MM, and an api.Dimension. Without one it returns the business's days.
func (c *caller) getSpending(request *http.Request) (any, error) {
	since, err := time.Parse("2006-01", request.FormValue("month"))
	if err != nil {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "The month %.40q must have the form YYYY-MM.", request.FormValue("month"))
	}
	filter := api.TotalsFilter{By: api.Dimension(request.FormValue("by")), Since: since, Until: since.AddDate(0, 1, 0)}
	filter.IsDaily = filter.By == ""
	ctx, cancel := context.WithTimeout(request.Context(), spendingTimeout)
	defer cancel()
	var report spendingReport
	for totals, err := range c.Client.ListTotals(c.Business, filter).All(ctx) {
		if err != nil {
			return nil, err
		} else if filter.IsDaily {
			report.Items = append(report.Items, totals)
		} else {
			report.insertByPurchases(totals)
		}
	}
	return report, nil
}

func (r *spendingReport) insertByPurchases(totals api.Totals) {
	if totals.Purchases.Count == 0 {
		return
	}
	index, _ := slices.BinarySearchFunc(r.Items, totals, func(a, b api.Totals) int {
		return cmp.Or(cmp.Compare(b.Purchases.Amount, a.Purchases.Amount), cmp.Compare(a.Key, b.Key))
	})
	if r.Items = slices.Insert(r.Items, index, totals); len(r.Items) > maxRankedCount {
		r.OtherCount++
		r.OtherAmount += min(r.Items[maxRankedCount].Purchases.Amount, math.MaxUint64-r.OtherAmount)
		r.Items = r.Items[:maxRankedCount]
	}
}
