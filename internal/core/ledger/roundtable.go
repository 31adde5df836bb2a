package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// The types of direct rounds.
type (
	// Round is state.Round.
	Round = state.Round
	// Pin is state.Pin.
	Pin = state.Pin
)

// A roundTable holds the direct rounds that had not ended before the latest entry.
type roundTable struct {
	byID state.RoundMap
	// ordered has the same rounds, by index.
	ordered []*Round
	// changed holds those in which the latest entry has changed a pin.
	changed []*Round
}

func (t *roundTable) add(round *Round) {
	t.byID[round.ID], t.ordered = round, append(t.ordered, round)
}

// markChanged takes the index of the entry being applied.
func (t *roundTable) markChanged(round *Round, index uint64) {
	if round.MarkChanged(index) {
		t.changed = append(t.changed, round)
	}
}

// dropEndedRounds precedes each entry.
func (t *roundTable) dropEndedRounds() {
	for _, round := range t.changed {
		if round.HasEnded() {
			delete(t.byID, round.ID)
		}
	}
	if t.changed = truncate(t.changed); len(t.ordered) > len(t.byID) {
		t.ordered = slices.DeleteFunc(t.ordered, (*Round).HasEnded)
	}
}

// orderLoadedRounds follows the last state.RoundMap.RestorePin.
func (t *roundTable) orderLoadedRounds() {
	t.ordered = slices.SortedFunc(maps.Values(t.byID), func(a, b *Round) int {
		return cmp.Or(cmp.Compare(a.ID.Index, b.ID.Index), bytes.Compare(a.ID.Hash[:], b.ID.Hash[:]))
	})
}

// FindRound returns the round with id, or nil if no member has a pin. The Get methods of Round accept nil.
func (l *Ledger) FindRound(id logformat.RoundID) *Round {
	if round := l.rounds.byID[id]; l.store.Err == nil && round != nil && !round.HasEnded() {
		return round
	}
	return nil
}

// ListChangedRounds returns the rounds in which the latest entry has made, changed or ended a pin, each once. The result
// is valid until the next entry.
func (l *Ledger) ListChangedRounds() []*Round {
	if l.store.Err != nil {
		return nil
	}
	return l.rounds.changed
}

// ListRounds returns the rounds in which a member has a pin, by index.
func (l *Ledger) ListRounds() []*Round {
	return slices.DeleteFunc(slices.Clone(l.rounds.ordered), (*Round).HasEnded)
}

// ListUndecidedRounds returns the rounds with an open or closed member, by index.
func (l *Ledger) ListUndecidedRounds() []*Round {
	return slices.DeleteFunc(slices.Clone(l.rounds.ordered), func(round *Round) bool { return round.GetUndecided() == 0 })
}

// FindOldestUndecidedRound returns the first result of ListUndecidedRounds, or nil.
func (l *Ledger) FindOldestUndecidedRound() *Round {
	for _, round := range l.rounds.ordered {
		if round.GetUndecided() != 0 {
			return round
		}
	}
	return nil
}

// HasPinnedPayments reports whether a payment is undecided or voided.
func (l *Ledger) HasPinnedPayments() bool {
	return slices.ContainsFunc(l.rounds.ordered, func(round *Round) bool { return round.GetPinned() != 0 })
}

// ComputeTimestampLimit returns the latest timestamp that an honest leader proposes while a round of roundTime is undecided.
func ComputeTimestampLimit(roundTime int64) int64 {
	return min(policy.GetNextMidnight(roundTime), roundTime+SigningTimeout) - 1
}

// GetTimestampBound returns the least result of ComputeTimestampLimit for the undecided rounds, or zero if there is none.
func (l *Ledger) GetTimestampBound() int64 {
	if round := l.FindOldestUndecidedRound(); round != nil {
		return ComputeTimestampLimit(round.Time)
	}
	return 0
}

// MakeVoidSubject returns what the signatures of a Void of id are about.
func (l *Ledger) MakeVoidSubject(id logformat.RoundID) logformat.VoidSubject {
	return logformat.VoidSubject{ClusterID: l.store.ClusterID, Shard: l.store.Shard, Round: id}
}
