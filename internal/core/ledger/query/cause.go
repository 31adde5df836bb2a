package query

import (
	"sort"

	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// A causeEvent is a rotation, a closure or a batch. The events of the changes that it implies follow it without a gap.
type causeEvent struct {
	*record.Event
	sequence uint64
}

// findCause returns the cause of the derived event at sequence, or a nil Event after an error. For a rotation of n
// wallets, it reads about 2 log n events.
func (r *Lister) findCause(b *state.Business, derived *record.Event, sequence uint64) causeEvent {
	isUnrelated := func(distance int) bool {
		if uint64(distance) >= sequence {
			return true
		}
		event, id := r.readEvent(b, sequence-uint64(distance)), derived.Change.Cause
		return event == nil || event.Change == nil || event.Time != derived.Time || event.Change.Cause != id && event.Change.ID != id
	}
	related := 1
	for !isUnrelated(2 * related) {
		related *= 2
	}
	sequence -= uint64(related + sort.Search(related-1, func(i int) bool { return isUnrelated(related + 1 + i) }))
	return causeEvent{r.readEvent(b, sequence), sequence}
}
