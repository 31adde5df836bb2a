package ledger

import (
	"maps"
	"slices"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// A business that only a dropped log had can be created again. Its agents may then repeat the request IDs that the dropped log sealed.

func (l *Ledger) makeLostBusinessKey(businessID string) []byte {
	return append(l.store.MakeKey(state.PrefixLostBusiness), businessID...)
}

// saveSealsOfLostBusinesses stores those of seals whose business does not exist.
func (l *Ledger) saveSealsOfLostBusinesses(seals []logformat.DroppedSeal) {
	encodedSeals := make(map[string][]byte)
	for i := range seals {
		if id := seals[i].Business; encodedSeals[id] != nil || l.store.LoadBusiness(id) == nil {
			encodedSeals[id] = seals[i].Append(encodedSeals[id])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(encodedSeals)) {
		earlier, _ := l.store.Get(l.makeLostBusinessKey(id))
		l.store.SetShared(l.makeLostBusinessKey(id), slices.Concat(earlier, encodedSeals[id]))
	}
}

// consumeSealsOfLostBusiness takes a new business. Its first reconciliation charges or waives the seals.
func (l *Ledger) consumeSealsOfLostBusiness(b *state.Business) {
	if l.store.Decode(l.makeLostBusinessKey(b.ID), func(d *codec.Decoder) {
		for d.Len() > 0 {
			l.applyDroppedSeal(new(logformat.ReadDroppedSeal(d)))
		}
	}) {
		l.store.Delete(l.makeLostBusinessKey(b.ID))
	}
}
