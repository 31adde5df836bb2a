package ledger

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A business that only a dropped log had can be created again. Its agents may then repeat the request IDs that the dropped log sealed.

func (l *Ledger) makeLostBusinessKey(businessID string, serial uint64) []byte {
	return append(binary.BigEndian.AppendUint64(l.store.MakeKey(state.PrefixLostBusiness), serial), businessID...)
}

func (l *Ledger) countLostBusinessKeys(businessID string) (count uint64) {
	for ; ; count++ {
		if _, found := l.store.Get(l.makeLostBusinessKey(businessID, count)); !found {
			return count
		}
	}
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
		l.store.SetShared(l.makeLostBusinessKey(id, l.countLostBusinessKeys(id)), encodedSeals[id])
	}
}

// consumeSealsOfLostBusiness takes a new business. It signs nothing until a reconciliation has charged or waived the seals.
// A business that no reported log had has none, so each creation counts as a repeated one until the platform's confirmation, and
// afterwards unless it has api.NewBusinessParameter.
func (l *Ledger) consumeSealsOfLostBusiness(b *state.Business, creation *logformat.Request) {
	isNew := l.meta.Fields.GetUint(record.TagMayHaveLostBusinesses) == 0 || slices.Contains(creation.ListQueryValues(api.NewBusinessParameter), "true")
	if l.hasRule(rule.PlatformConfirmations) && (l.AwaitsPlatform() || !isNew) {
		//guard:effect I3 TestBusinessThatIsCreatedBeforeTheConfirmationMustReconcile
		l.setBusinessField(b, record.TagMayBeLost, 1)
		if !l.hasRule(rule.Offsets) {
			l.setBusinessField(b, record.TagPayeeBaseline, l.meta.Head.Index)
		}
	}
	for serial := range l.countLostBusinessKeys(b.ID) {
		l.store.DecodeRequired(l.makeLostBusinessKey(b.ID, serial), func(d *codec.Decoder) {
			for d.Len() > 0 {
				l.applyDroppedSeal(new(logformat.ReadDroppedSeal(d)))
			}
		})
		l.store.Delete(l.makeLostBusinessKey(b.ID, serial))
	}
}
