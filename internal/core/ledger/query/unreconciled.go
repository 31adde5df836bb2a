package query

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// ListUnreconciled lists for admins and readers the payments that were open or reported at the recoveries since the last complete list.
func (r *Lister) ListUnreconciled(cursor string, limit int) (page api.Page[api.LostPayment], err error) {
	b, _, err := r.startPage(state.FullReadRoles, "")
	if err != nil {
		return page, err
	}
	if !r.meta.Version.Has(rule.Offsets) {
		return page, api.NewProblem(api.ProblemUnavailable, "the shard of business %q has not applied an entry of this release yet: retry later", b.ID)
	}
	const cursorKind = 'u'
	var serial uint64
	if cursor != "" {
		if _, serial, err = parseCursor(cursor, string(cursorKind)); err != nil {
			return page, err
		}
	}
	count := b.Fields.GetUint(record.TagDoubtfulCount)
	for ; serial < count && len(page.Items) < limit && r.store.Err == nil; serial++ {
		r.store.DecodeRequired(r.store.MakeSerialKey(state.PrefixUnreconciled, b.Number, serial), func(d *codec.Decoder) { page.Items = append(page.Items, record.ReadLine(d)) })
	}
	if serial < count {
		page.NextCursor = formatCursor(cursorKind, serial)
	}
	return page, r.store.Err
}
