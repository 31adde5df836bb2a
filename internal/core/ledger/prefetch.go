package ledger

import (
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// PrefetchWindow is the number of commands whose state fits a core's cache with room to spare.
const PrefetchWindow = 32

// PrefetchStepCount is the length of the longest chain of pointers that a command follows. Other cores have written
// much of what they lead to. Taking each step for a whole window before the next makes the cache misses overlap
// (journal/prepare-and-apply.md). The steps change no state.
const PrefetchStepCount = 3

// Prefetch takes one step for r. It must run on the ledger's goroutine.
func (r *PreparedRequest) Prefetch(step int) {
	switch w := r.wallet; {
	case w == nil:
	case step == 0:
		prefetch.Value(w)
		prefetch.Slice(r.command)
	case step == 1:
		prefetch.Value(w.Policy)
		w.Reservations.Prefetch()
	default:
		w.Policy.Prefetch()
	}
}

func prefetchPayment(p *Payment, step int) {
	switch {
	case p == nil:
	case step == 0:
		prefetch.Value(p.Wallet)
		prefetch.String(p.Record.RequestID)
		prefetch.String(p.Record.Wallet)
	case step == 1 && p.Seal == nil:
		p.Wallet.Reservations.Prefetch()
		p.Wallet.Spending.Prefetch()
	}
}

// prefetchCommands takes all steps for the first PrefetchWindow of commands.
func (l *Ledger) prefetchCommands(commands []logformat.Command) {
	commands = commands[:min(len(commands), PrefetchWindow)]
	var payments [PrefetchWindow]*Payment
	for i, command := range commands {
		switch command := command.(type) {
		case *preparedPayment:
			prefetch.Value(command)
			prefetch.Value(command.Request)
		case *logformat.Seal:
			payments[i] = l.index.byID.Peek(hashPaymentID(command.Payment))
		case *preparedRecord:
			payments[i] = l.index.byID.Peek(hashPaymentID(command.Payment))
		}
		prefetch.Value(payments[i])
	}
	for step := range PrefetchStepCount {
		for i, command := range commands {
			if request, isRequest := command.(*preparedPayment); isRequest {
				request.Prefetch(step)
			} else {
				prefetchPayment(payments[i], step)
			}
		}
	}
}
