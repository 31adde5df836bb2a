package server

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
)

func prepareListTotals(_ *call, q *queryParser) (reader, error) {
	filter := api.TotalsFilter{
		By: api.Dimension(q.takeText("by")), Key: q.takeText("key"), IsDaily: q.takeOption("daily", "true"), Since: q.takeDate("since"), Until: q.takeDate("until"),
	}
	cursor, limit := q.takeText("cursor"), q.takeLimitUpTo(api.MaxTotalsPageSize)
	return reader{list: func(l *query.Lister) (any, error) { return l.ListTotals(filter, cursor, limit) }}, nil
}
