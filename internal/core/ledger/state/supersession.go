package state

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// PendingRefusals selects the refusals of a business that no step has visited. They already read as superseded.
type PendingRefusals struct{ StartTime, LastSequence uint64 }

// LoadPendingRefusals returns the range of a business's refusals that a recovery has yet to supersede.
func (s *Store) LoadPendingRefusals(business uint32) (pending PendingRefusals, found bool) {
	found = s.Decode(s.MakeBusinessKey(PrefixPendingRefusals, business), func(d *codec.Decoder) {
		pending = PendingRefusals{d.ReadUvarint(), d.ReadUvarint()}
	})
	return pending, found
}

// IsPendingRefusal reports whether the event at sequence is one of b's PendingRefusals. event may be nil.
func (s *Store) IsPendingRefusal(b *Business, sequence uint64, event *record.Event) bool {
	if !event.IsRefusal() || !s.mayReferTo(s.MakeBusinessKey(PrefixPendingRefusals, b.Number), b, sequence) {
		return false
	}
	pending, _ := s.LoadPendingRefusals(b.Number)
	return sequence <= pending.LastSequence && uint64(event.Time) >= pending.StartTime
}

// CheckNoPendingRefusals returns a retryable problem while b has PendingRefusals.
func (s *Store) CheckNoPendingRefusals(b *Business) *api.Problem {
	if _, found := s.LoadPendingRefusals(b.Number); !found {
		return nil
	}
	return api.NewProblem(api.ProblemOverloaded, "a recovery is still recording the refusals of business %q as outcome_unknown: retry later", b.ID)
}

// FindSupersedingEvent returns the sequence of the event that supersedes the one at sequence, or zero. event may be nil.
func (s *Store) FindSupersedingEvent(b *Business, sequence uint64, event *record.Event) (successor uint64) {
	if key := s.MakeSerialKey(PrefixSuperseded, b.Number, sequence); event.IsRefusal() && s.mayReferTo(key, b, sequence) {
		s.Decode(key, func(d *codec.Decoder) { successor = d.ReadUvarint() })
	}
	return successor
}

// mayReferTo reports whether the value of key can concern the event at sequence. No flushed value concerns an unflushed event.
func (s *Store) mayReferTo(key []byte, b *Business, sequence uint64) bool {
	return len(b.UnflushedEvents) == 0 || sequence <= b.GetFlushedEventCount() || s.generation.hasWritten(string(key))
}
