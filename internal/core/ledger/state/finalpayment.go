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
	lookup.Generation = s.generation
}

// NeedsFinalRecord reports whether LoadFinalPayment would read the disk.
func (k *KeyLookup) NeedsFinalRecord(b *Business) bool {
	return k.Sequence != 0 && k.Sequence <= b.GetFlushedEventCount() && !k.hasCurrentRecord()
}

func (k *KeyLookup) hasCurrentRecord() bool { return k.final != nil && k.final.reads.isCurrent() }

// LoadFinalPayment returns the payment in the event that lookup leads to. It returns nil only after an error.
func (s *Store) LoadFinalPayment(b *Business, w *Wallet, lookup *KeyLookup) *Payment {
	var stored *record.Payment
	if lookup.hasCurrentRecord() {
		stored = lookup.final.Payment
	} else if stored = s.loadFinalRecord(b, lookup); stored == nil {
		return nil
	}
	p := s.RestorePayment(b, w, stored)
	p.EventSequence, p.IsBeforeRecovery = lookup.Sequence, stored.Status == api.StatusRefused && b.IsBeforeRecovery(lookup.Sequence)
	return p
}

func (s *Store) loadFinalRecord(b *Business, lookup *KeyLookup) *record.Payment {
	event, _ := s.LoadEvent(b, lookup.Sequence)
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
