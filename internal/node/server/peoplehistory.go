package server

import "github.com/cuvane/cuvane/internal/core/ledger/query"

func prepareListPeopleHistory(_ *call, q *queryParser) (reader, error) {
	cursor, limit := q.takeText("cursor"), q.takeLimit()
	return reader{list: func(l *query.Lister) (any, error) { return l.ListPeopleHistory(cursor, limit) }}, nil
}
