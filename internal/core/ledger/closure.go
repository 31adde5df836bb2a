package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (l *Ledger) checkClosure(request *logformat.Request) state.ChangeCheck {
	b, w, problem := l.store.AuthorizeWallet(request.Key, state.RoleAdmin, request.Business, request.Wallet, l.meta.Head.Time)
	return state.ChangeCheck{Problem: problem, Business: b, IsInEffect: problem == nil && w.IsClosed}
}

// closeWallet ends a wallet's payments and edits permanently. Its key and history remain, so the admins
// can still withdraw what arrives later.
func (l *Ledger) closeWallet(b *state.Business, w *state.Wallet, changeID api.Hash) {
	w.IsClosed = true
	l.storeChange(b, newDerivedChange(b, w.ID, w.Policy.DeriveClosed(), changeID))
}

// discardEditsOf ends the pending edits of wallets that another change has given a new version.
func (l *Ledger) discardEditsOf(b *state.Business, wallets map[*state.Wallet]bool) {
	isChanged := make(map[string]bool, len(wallets))
	for w := range wallets {
		isChanged[w.ID] = true
	}
	l.removeProposals(b, api.DiscardSuperseded, func(p *record.Proposal) bool { return p.Kind == api.ChangeWalletPolicy && isChanged[p.Wallet] })
}
