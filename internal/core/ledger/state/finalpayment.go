package state

import (
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func readFinalSequence(reader disk.Reader, key []byte) (uint64, error) {
	value, found, err := reader.Get(key)
	if !found {
		return 0, err
	}
	d := codec.NewDecoder(value)
	sequence := d.ReadUvarint()
	return sequence, d.Finish()
}

// LoadFinalSequence returns the sequence of the event that a flushed key leads to, or zero.
func (s *Store) LoadFinalSequence(key IndexKey) uint64 {
	sequence, err := readFinalSequence(s.Reader, s.CopyIndexKey(key))
	if err != nil {
		s.Fail(fmt.Errorf("read key %x: %w", key, err))
		return 0
	}
	return sequence
}

// UpdateLookup makes lookup.Sequence current. It reads the disk only if Loader.LookUpKey has not.
func (s *Store) UpdateLookup(lookup *KeyLookup) {
	switch {
	case lookup.Sequence != 0: // A key is written only once.
	case lookup.Generation != nil:
		//guard:effect I3 ledger.TestStalePreparationGivesTheSameHeads
		lookup.Sequence = lookup.Generation.FindFinalSequence(lookup.Key)
	default:
		if lookup.Sequence = s.generation.FindFinalSequence(lookup.Key); lookup.Sequence == 0 {
			lookup.Sequence = s.LoadFinalSequence(lookup.Key)
		}
	}
	//guard:require I3 ledger.TestLookupThatFailsAfterAPendingReadIsRepeated
	if s.Err == nil {
		lookup.Generation = s.generation
	}
}

// NeedsFinalRecord reports whether LoadFinalRecord would read the disk.
func (s *Store) NeedsFinalRecord(b *Business, lookup *KeyLookup) bool {
	return lookup.Sequence != 0 && lookup.Sequence <= b.GetFlushedEventCount() && !s.isCurrentRecord(lookup.final)
}

// MarkDataLoss says that the shard has lost data. Only then can a refusal be superseded.
func (s *Store) MarkDataLoss() { s.Loader.hasLostData.Store(true) }

func (s *Store) isCurrentRecord(final *preloadedRecord) bool {
	//guard:require I3 ledger.TestSupersededRefusalHasNoVerdict only=hasLostData
	return final != nil && final.hasLostData == s.Loader.hasLostData.Load() && final.reads.isCurrent()
}

// LoadFinalRecord returns the payment in the event that lookup leads to. It returns nil only after an error.
func (s *Store) LoadFinalRecord(b *Business, lookup *KeyLookup) *record.Payment {
	if s.isCurrentRecord(lookup.final) {
		return lookup.final.Payment
	}
	return s.readFinalRecord(b, lookup, s.Loader.hasLostData.Load())
}

func (s *Store) readFinalRecord(b *Business, lookup *KeyLookup, hasLostData bool) *record.Payment {
	event, _ := s.LoadEvent(b, lookup.Sequence)
	if event.IsRefusal() && !hasLostData {
		return event.Payment
	}
	isPending := s.IsPendingRefusal(b, lookup.Sequence, event)
	//guard:reject I3 ledger.TestUncommittedRefusalsEndWithAnUnknownOutcome
	if successor := s.FindSupersedingEvent(b, lookup.Sequence, event); successor != 0 {
		event, _ = s.LoadEvent(b, successor)
	}
	if event == nil || event.Payment == nil {
		s.Fail(fmt.Errorf("key %x does not lead to a payment", lookup.Key))
		return nil
	}
	//guard:reject I3 ledger.TestRefusalsAreSupersededInBoundedSteps
	if isPending {
		event.Payment.Status, event.Payment.Refusal = api.StatusFailed, &policy.Refusal{Code: api.ReasonOutcomeUnknown}
	}
	return event.Payment
}
