package ledger

import (
	"cmp"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

// paymentIndex finds the open payments.
type paymentIndex struct {
	byID paymentTable
	// byKey holds them under their request keys and any payload keys.
	byKey hashtable.Table[*Payment]
}

func (x *paymentIndex) getByID(id logformat.PaymentID) *Payment { return x.byID.get(id) }

func (x *paymentIndex) getByKey(key state.IndexKey) *Payment {
	return x.byKey.Get(key.Hash(), func(p *Payment) bool { return p.RequestKey == key || p.PayloadKey == key })
}

func (x *paymentIndex) addOpen(p *Payment) {
	x.byID.insert(p)
	x.byKey.Insert(p.RequestKey.Hash(), p)
	if !p.HasOwnMemo {
		x.byKey.Insert(p.PayloadKey.Hash(), p)
	}
}

func (x *paymentIndex) removeOpen(p *Payment) {
	isSame := func(other *Payment) bool { return other == p }
	x.byID.remove(p)
	x.byKey.Remove(p.RequestKey.Hash(), isSame)
	if !p.HasOwnMemo {
		x.byKey.Remove(p.PayloadKey.Hash(), isSame)
	}
}

// makeRequestKey returns the key of the request ID of request, whose wallet is w.
func (l *Ledger) makeRequestKey(w *state.Wallet, request *logformat.Request) state.IndexKey {
	if r := l.prepared; r != nil && r.Request == request && r.lookupCount > 0 { // A business never changes its number.
		return r.lookups[0].Key
	}
	return state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, request.RequestID)
}

// findPayment returns the open or final payment of w that has a request or payload key, or nil.
func (l *Ledger) findPayment(b *state.Business, w *state.Wallet, key state.IndexKey) *Payment {
	if p := l.index.getByKey(key); p != nil {
		return p
	}
	stored, sequence := l.findFinalRecord(b, key)
	if stored == nil {
		return nil
	}
	p := l.store.RestorePayment(b, w, stored)
	p.EventSequence, p.IsBeforeRecovery = sequence, stored.Status == api.StatusRefused && b.IsBeforeRecovery(sequence)
	return p
}

// findFinalRecord returns the final payment of b that has a request or payload key, or nil, and its event's sequence.
func (l *Ledger) findFinalRecord(b *state.Business, key state.IndexKey) (_ *record.Payment, sequence uint64) {
	lookup := cmp.Or(l.prepared.findLookup(key), l.pinned[key])
	if lookup == nil {
		lookup = &state.KeyLookup{Key: key}
	}
	if l.store.UpdateLookup(lookup); lookup.Sequence == 0 {
		return nil, 0
	}
	return l.store.LoadFinalRecord(b, lookup), lookup.Sequence
}
