package server

import "github.com/cuvane/cuvane/internal/core/ledger/query"

func prepareGetDiscardedChange(_ *call, q *queryParser) (reader, error) {
	idPrefix := q.takeText("id")
	return reader{list: func(l *query.Lister) (any, error) { return l.GetDiscardedChange(idPrefix) }}, nil
}
