package server

import (
	"errors"
	"net/http"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
)

func prepareListAuditRecords(_ *call, q *queryParser) (reader, error) {
	after, limit := q.takeSequence("after"), q.takeLimit()
	return reader{list: func(l *query.Lister) (any, error) { return l.ListAuditRecords(after, limit) }}, nil
}

func prepareListAuditChanges(_ *call, q *queryParser) (reader, error) {
	from, limit := q.takeSequence("from"), q.takeLimit()
	return reader{list: func(l *query.Lister) (any, error) { return l.ListAuditChanges(from, limit) }}, nil
}

func parseAuditHash(text string) (hash api.Hash, isValid bool) {
	err := hash.UnmarshalText([]byte(text))
	return hash, err == nil
}

func prepareAttestHistory(_ *call, q *queryParser) (reader, error) {
	head := api.AuditHead{Count: q.takeSequence("count")}
	head.Hash = takeParameter(q, "hash", "64 hex digits", parseAuditHash)
	if q.err == nil && (head.Count == 0 || head.Hash == api.Hash{}) {
		return reader{}, errors.New("query parameters count and hash are required, and must not be zero")
	}
	kind := takeParameter(q, "excerpt", "all or changes", func(text string) (string, bool) { return text, text == "all" || text == "changes" })
	if kind == "" {
		return reader{list: func(l *query.Lister) (any, error) { return nil, l.CheckAuditHead(head) }, attested: &head}, nil
	}
	excerpt, laterChange := api.AuditExcerpt{After: q.takeSequence("after"), Through: head.Count, HasOnlyChanges: kind == "changes"}, q.takeSequence("from")
	if head.Count = 0; q.err == nil && excerpt.After >= excerpt.Through {
		return reader{}, errors.New("query parameter after must be less than count")
	}
	if nonce := takeParameter(q, "nonce", "64 hex digits", parseAuditHash); nonce != (api.Hash{}) {
		return reader{list: func(l *query.Lister) (any, error) { return nil, l.CheckLatestAuditExcerpt(excerpt, head) }, attested: new(head.BindNonce(nonce))}, nil
	}
	return reader{list: func(l *query.Lister) (any, error) { return nil, l.CheckAuditExcerpt(excerpt, laterChange, head) }, attested: &head}, nil
}

// readOwnReplica answers a call of a local route. The leader checks the role first, because this node's
// replica may not have applied the caller's removal yet.
func (s *Server) readOwnReplica(c *call) response {
	if answer := s.dispatch(c); answer.status != http.StatusOK {
		return answer
	}
	c.readsOwnReplica = true
	return s.executeAsLeader(c)
}
