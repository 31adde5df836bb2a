package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// listIDsWithoutASignature returns no ID, a transaction's hash, and the signature of another fee payer.
func listIDsWithoutASignature() []api.TransactionID {
	return []api.TransactionID{nil, newTransactionID("hash")[:32], newTransactionID("fee payer")}
}

func (f *fixture) newLineWithOwnBytes(requestID string, id api.TransactionID) api.LostPayment {
	line := newLostPayment(requestID, 100)
	line.TransactionID, line.PayloadHash = id, sha256.Sum256(f.getPayment(requestID).Payment.Transaction)
	return line
}

func TestLineWithTheBytesOfAHeldSealNeedsASignature(t *testing.T) {
	for _, id := range listIDsWithoutASignature() {
		f := newFixture(t)
		held := f.sealPayment("held", 100)
		line := f.newLineWithOwnBytes("held", id)
		f.recoverShard(logformat.Recovery{HoldsSeals: true, CommittedSeals: listSealIDs(held)})
		f.expect(f.reconcile(line), "invalid_request")
		line.TransactionID = append(held.R, held.R...)
		f.expect(f.reconcile(line), "ok")
		f.recordSeals(held)
		f.expect(f.getPayment("held"), "signed")
		f.expectBudget(100, 0)
	}
}

func TestLineWithTheBytesOfASealDoesNotCountAgain(t *testing.T) {
	for _, id := range listIDsWithoutASignature() {
		f := newFixture(t)
		f.recordSeals(f.sealPayment("signed", 100))
		line := f.newLineWithOwnBytes("signed", id)
		f.recoverShard(logformat.Recovery{})
		f.expect(f.reconcile(line), "ok")
		f.expect(f.getPayment("signed"), "signed")
		f.expectBudget(100, 0)
	}
}

func TestOnlyTheWalletsSignatureShowsAnotherOne(t *testing.T) {
	wallet, feePayer := admin1, agent1
	p := &Payment{Wallet: new(state.Wallet), Transaction: []byte("message")}
	p.Wallet.Chain, p.Wallet.ChainID, p.Wallet.Address = new(solana.Chain), api.ChainSolana, api.Address{Chain: api.ChainSolana, Bytes: wallet.key}
	expectEqual(t, "the wallet's signature", isWalletSignature(p, ed25519.Sign(wallet.private, p.Transaction)), true)
	expectEqual(t, "the fee payer's signature", isWalletSignature(p, ed25519.Sign(feePayer.private, p.Transaction)), false)
	p.Wallet.ChainID = api.ChainBase
	expectEqual(t, "a signature on Base", isWalletSignature(p, make([]byte, 65)), true)
	expectEqual(t, "a hash on Base", isWalletSignature(p, make([]byte, 32)), false)
}
