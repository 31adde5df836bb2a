package query

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// GetDiscardedChange returns a change that ended without effect, and whose ID starts with the hexadecimal idPrefix.
func (r *Lister) GetDiscardedChange(idPrefix string) (change *api.DiscardedChange, err error) {
	b, _, err := r.startPage(state.FullReadRoles, "")
	if err != nil {
		return nil, err
	}
	const digitCount = 2 * len(api.Hash{})
	firstID, err := hex.DecodeString(idPrefix + strings.Repeat("0", max(digitCount-len(idPrefix), 0)))
	if err != nil || idPrefix == "" || len(idPrefix) > digitCount {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "id is %.160q: expected 1 to %d hex digits", idPrefix, digitCount)
	}
	hasPrefix := func(id api.Hash) bool { return strings.HasPrefix(id.String(), strings.ToLower(idPrefix)) }
	for _, p := range b.Proposals { // An expired one stays here until the business's next change.
		if p.IsExpired(r.now) && hasPrefix(p.ID) {
			return p.Discard(api.DiscardExpired, r.now), nil
		}
	}
	r.store.Scan(r.store.MakeBusinessKey(state.PrefixDiscardedChange, b.Number), firstID, false, func(key, value []byte) bool {
		if id := api.Hash(key[len(key)-len(firstID):]); hasPrefix(id) {
			r.store.DecodeValue(key, value, func(d *codec.Decoder) { change = record.ReadDiscardedChange(d, id, true) })
		}
		return false
	})
	if change == nil {
		return nil, r.store.CheckRead(api.NewProblem(api.ProblemNotFound, "business %q has no discarded change with ID %q", b.ID, idPrefix))
	}
	return change, r.store.Err
}

// ListDiscardedChanges lists for admins and readers the changes that ended without effect, ordered by ID.
func (r *Lister) ListDiscardedChanges(cursor string, limit int) (page api.Page[api.DiscardedChange], err error) {
	b, _, err := r.startPage(state.FullReadRoles, "")
	if err != nil {
		return page, err
	}
	var firstID api.Hash
	if cursor != "" && firstID.UnmarshalText([]byte(cursor)) != nil {
		return page, newInvalidCursor(cursor)
	}
	var changes []api.DiscardedChange
	for _, p := range b.Proposals { // An expired one stays here until the business's next change.
		if p.IsExpired(r.now) && bytes.Compare(p.ID[:], firstID[:]) >= 0 {
			changes = append(changes, *p.Discard(api.DiscardExpired, r.now))
		}
	}
	expiredCount := len(changes)
	r.store.Scan(r.store.MakeBusinessKey(state.PrefixDiscardedChange, b.Number), firstID[:], false, func(key, value []byte) bool {
		id := api.Hash(key[len(key)-len(firstID):])
		return r.store.DecodeValue(key, value, func(d *codec.Decoder) { changes = append(changes, *record.ReadDiscardedChange(d, id, false)) }) &&
			len(changes)-expiredCount <= limit
	})
	// If an ID was discarded twice, the stable sort puts the later, expired proposal first.
	slices.SortStableFunc(changes, func(x, y api.DiscardedChange) int { return bytes.Compare(x.ID[:], y.ID[:]) })
	page.Items = slices.CompactFunc(changes, func(x, y api.DiscardedChange) bool { return x.ID == y.ID })
	if len(page.Items) > limit {
		page.Items, page.NextCursor = page.Items[:limit], page.Items[limit].ID.String()
	}
	return page, r.store.Err
}
