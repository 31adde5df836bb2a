package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// Other cores have written much of what the serial step reads. The functions of this file follow one pointer at a time for
// a window of commands, so that the cache misses overlap (journal/prepare-and-apply.md). They change no state.

// PrefetchWindow is the number of commands in a window.
const PrefetchWindow = state.PrefetchWindow

// PrefetchRequest starts to load what r points to.
func (l *Ledger) PrefetchRequest(r *PreparedRequest) {
	prefetch.Value(r.business)
	prefetch.Value(r.wallet)
	prefetch.Value(r.walletPolicy)
	prefetch.Slice(r.compact)
	prefetch.Slice(r.check.accepted.Memo)
	for i := range r.lookupCount {
		l.prefetchKey(r.lookups[i].Key)
	}
}

func (l *Ledger) prefetchKey(key state.IndexKey) {
	l.index.byKey.Prefetch(key.Hash())
	l.store.PrefetchFinalKey(key)
}

// prefetchCommands takes the first PrefetchWindow of commands.
func (l *Ledger) prefetchCommands(commands []logformat.Command) {
	reserved, sealed, recorded := make([]*preparedPayment, 0, PrefetchWindow), make([]*Payment, 0, PrefetchWindow), make([]*Payment, 0, PrefetchWindow)
	addPayment := func(payments []*Payment, id logformat.PaymentID) []*Payment {
		if p := l.index.getByID(id); p != nil {
			prefetch.Value(p)
			return append(payments, p)
		}
		return payments
	}
	for _, command := range commands[:min(len(commands), PrefetchWindow)] {
		switch command := command.(type) {
		case *preparedPayment:
			prefetch.Value(command)
			reserved = append(reserved, command)
		case *logformat.Seal:
			sealed = addPayment(sealed, command.Payment)
		case *preparedRecord:
			recorded = addPayment(recorded, command.Payment)
		}
	}
	l.prefetchReservations(reserved)
	for _, p := range recorded {
		if p.Pin != nil { // Its record charges it.
			sealed = append(sealed, p)
			prefetch.Value(p.Pin)
		}
	}
	prefetchSeals(sealed)
	for _, p := range recorded {
		prefetch.Value(&p.Wallet.LastPayment)
		prefetch.Value(&p.Wallet.OpenCount)
		prefetch.Value(p.Business)
		prefetch.String(p.Record.Wallet)
		prefetch.String(p.Record.RequestID)
		if l.prefetchKey(p.RequestKey); !p.HasOwnMemo {
			l.prefetchKey(p.PayloadKey)
		}
	}
}

func (l *Ledger) prefetchReservations(commands []*preparedPayment) {
	for _, command := range commands {
		l.PrefetchRequest(&command.PreparedRequest)
		prefetch.Value(command.Request)
		prefetch.Slice(command.compactTransaction)
	}
	for _, command := range commands {
		if w := command.wallet; w != nil {
			prefetch.String(command.Request.RequestID)
			prefetch.Value(&command.business.Policy.Frozen)
			w.Policy.Prefetch()
			w.Reservations.Prefetch()
		}
	}
}

func prefetchSeals(payments []*Payment) {
	for _, p := range payments {
		prefetch.Value(p.Wallet)
		prefetch.Value(p.Business)
	}
	for _, p := range payments {
		p.Wallet.Reservations.Prefetch()
		p.Wallet.Spending.Prefetch()
		prefetch.Value(&p.Wallet.Policy.WalletPolicy)
	}
}

// prefetchCommands takes the first PrefetchWindow of commands, and finds the payments of their records.
func (p *Preparer) prefetchCommands(commands []logformat.Command) {
	requests := make([]*logformat.Request, 0, PrefetchWindow)
	for _, command := range commands[:min(len(commands), PrefetchWindow)] {
		switch command := command.(type) {
		case *preparedPayment:
			requests = append(requests, command.Request)
		case *preparedRecord:
			p.findPayment(command)
		}
	}
	p.loader.PrefetchWallets(requests)
}

func (p *Preparer) findPayment(record *preparedRecord) {
	if record.payment = p.openPayments.peek(record.Payment); record.payment != nil {
		record.payment.PrefetchSeal()
	}
}

// PrefetchKeyBatches makes GetKeySummary faster for payments, which may be nil.
func (l *Ledger) PrefetchKeyBatches(payments []*Payment) {
	for window := range slices.Chunk(payments, PrefetchWindow) {
		l.preparer.loader.PrefetchKeyBatches(window)
	}
}

// PreloadWallets is state.Store.PreloadWallets.
func (l *Ledger) PreloadWallets(scan *state.WalletScan) (hasMore bool) {
	return l.store.PreloadWallets(scan)
}
