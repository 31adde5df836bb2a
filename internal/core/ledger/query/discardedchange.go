package query

import (
	"encoding/hex"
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
			r.store.DecodeValue(key, value, func(d *codec.Decoder) { change = record.ReadDiscardedChange(d, id) })
		}
		return false
	})
	if change == nil {
		return nil, r.store.CheckRead(api.NewProblem(api.ProblemNotFound, "business %q has no discarded change with ID %q", b.ID, idPrefix))
	}
	return change, r.store.Err
}
