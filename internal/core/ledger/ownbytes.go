package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// This file compares a reconciliation's line with the bytes that this log has sealed for its request ID.

// hasOwnBytes reports whether line has the bytes that this log has sealed and charged, and shows no other signature of them.
// p may be nil.
func (l *Ledger) hasOwnBytes(p *Payment, line *api.LostPayment) bool {
	if p == nil || p.Record.Signers == 0 || line.IsDropped || line.PayloadHash != hashPayload(p) {
		return false
	}
	if l.hasRule(rule.ListedSignatures) {
		return !isWalletSignature(p, line.TransactionID)
	}
	return len(line.TransactionID) <= len(api.Hash{})
}

// isWalletSignature reports whether id is a signature of p's wallet, rather than the chain's ID of p's transaction. On Solana
// that ID is the fee payer's signature.
func isWalletSignature(p *Payment, id api.TransactionID) bool {
	if p.Wallet.ChainID == api.ChainSolana {
		return p.Wallet.Chain.VerifySignature(p.Wallet.Address, p.Transaction, id)
	}
	return len(id) > len(api.Hash{})
}

// checkHeldSeals rejects a line that does not show whether a held seal's signature exists, or another one of its bytes. The
// seal must open in the first case and must not in the second, and neither can be undone.
func (l *Ledger) checkHeldSeals(b *state.Business, lines []api.LostPayment) *api.Problem {
	if !l.hasRule(rule.ListedSignatures) {
		return nil
	}
	for i, line := range lines {
		p := l.findListedOpenPayment(b, &line)
		if p == nil || p.Phase != record.PhaseHeld || (&lostRequest{payment: p}).isOwnTransaction(line.TransactionID) {
			continue
		}
		//guard:reject I3 TestLineWithTheBytesOfAHeldSealNeedsASignature
		if l.hasOwnBytes(p, &line) {
			return api.NewProblem(api.ProblemInvalidRequest,
				"payments[%d]: request ID %q shows signing with these bytes, and transaction_id is not the wallet's signature: "+
					"give that signature for each payment that shows signing, instead of the chain's ID", i, line.RequestID)
		}
	}
	return nil
}
