package inspect

import (
	"cmp"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// VisitLaterKeys visits the hashed keys of a flushed state that lead to events which an earlier state lacks. It reads only those
// events, and verifies nothing.
func VisitLaterKeys(environment state.Environment, earlier, later disk.Reader, visit func(state.IndexKey)) error {
	eventCounts, earlierStore := make(map[string]uint64), state.NewStore(earlier, environment, nil)
	earlierStore.ScanBusinessCounters("", func(b *state.Business) bool {
		eventCounts[b.ID] = b.EventCount
		return true
	})
	c := newStateCheck(environment, later)
	s := &c.store
	return cmp.Or(earlierStore.Err, c.scanKeys(s.MakeKey(state.PrefixBusinessCounters), func(key, _ []byte) error {
		b := s.LoadBusiness(string(key[1:]))
		if b == nil {
			return state.ErrMissingKey
		}
		for sequence := eventCounts[b.ID] + 1; sequence <= b.EventCount && s.Err == nil; sequence++ {
			if event, _ := s.LoadEvent(b, sequence); event != nil && event.Payment != nil {
				visitPaymentKeys(s, b, event.Payment, func(key state.IndexKey) {
					if s.LoadFinalSequence(key) == sequence {
						visit(key)
					}
				})
			}
			s.TrimCaches()
		}
		return nil
	}))
}

// visitPaymentKeys visits the keys that a final payment can have.
func visitPaymentKeys(s *state.Store, b *state.Business, r *record.Payment, visit func(state.IndexKey)) {
	walletKey := state.WalletKey{BusinessNumber: b.Number, ID: r.Wallet}
	visit(state.MakeWalletIndexKey(state.PrefixRequestID, walletKey, r.RequestID))
	if w := s.LoadWallet(b, r.Wallet); w != nil && !r.IsLost() && !w.HasNoPayloadKeys {
		payload, _ := w.Chain.DerivePayload(s.RestorePayment(b, w, r).Transaction) // Invalid bytes have no key.
		visit(state.MakeWalletIndexKey(state.PrefixPayload, walletKey, payload))
	}
}
