package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (l *Ledger) checkClosure(request *logformat.Request) changeCheck {
	b, w, problem := l.authorizeWallet(request.Key, roleAdmin, request.Business, request.Wallet, l.head.Time)
	return changeCheck{problem, b, problem == nil && w.isClosed}
}

// closeWallet ends a wallet's payments and edits permanently. Its key and history remain, so the admins
// can still withdraw what arrives later.
func (l *Ledger) closeWallet(b *business, w *wallet, changeID api.Hash) {
	w.isClosed = true
	l.storeChange(b, newDerivedChange(b, w.id, w.policy.DeriveClosed(), changeID))
	l.removeProposals(b, func(p *proposal) bool { return p.kind == api.ChangeWalletPolicy && p.wallet == w.id })
}
