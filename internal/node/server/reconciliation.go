package server

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// checkListedTransactions depends only on what the sender has signed, so its problem holds for every copy of request.
func checkListedTransactions(request *logformat.Request) *api.Problem {
	if request.Reconciliation == nil || slices.Contains(request.ListQueryValues(api.AllowMissingTransactionsParameter), "true") {
		return nil
	}
	for i, payment := range request.Reconciliation.Payments {
		if payment.LacksTransaction() {
			return api.NewProblem(api.ProblemInvalidRequest, "payments[%d]: request ID %q lacks payload_hash, so another request ID could have its bytes signed: "+
				"add the hash, or the query parameter %s=true if the bytes are lost", i, payment.RequestID, api.AllowMissingTransactionsParameter)
		}
	}
	return nil
}

func prepareListUnreconciled(_ *call, q *queryParser) (reader, error) {
	cursor, limit := q.takeText("cursor"), q.takeLimit()
	return reader{list: func(l *query.Lister) (any, error) { return l.ListUnreconciled(cursor, limit) }}, nil
}
