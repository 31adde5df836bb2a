package server

import "github.com/cuvane/cuvane/internal/core/ledger/query"

func prepareGetDiscardedChange(_ *call, q *queryParser) (reader, error) {
	idPrefix := q.takeText("id")
	return reader{list: func(l *query.Lister) (any, error) { return l.GetDiscardedChange(idPrefix) }}, nil
}

func prepareListDiscardedChanges(_ *call, q *queryParser) (reader, error) {
	cursor, limit := q.takeText("cursor"), q.takeLimit()
	return reader{list: func(l *query.Lister) (any, error) { return l.ListDiscardedChanges(cursor, limit) }}, nil
}

func prepareListRepeatedFreezes(_ *call, q *queryParser) (reader, error) {
	cursor, limit := q.takeText("cursor"), q.takeLimit()
	return reader{list: func(l *query.Lister) (any, error) { return l.ListRepeatedFreezes(cursor, limit) }}, nil
}
