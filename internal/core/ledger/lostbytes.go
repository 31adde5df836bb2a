package ledger

import (
	"crypto/sha256"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// This log lacks the bytes that another log signed. It finds them by the hash of their payload or, if that is unknown, by
// the memo or nonce that derives from their request ID. Only a business that has such bytes pays for the lookups.

// hashPayload returns the api.LostPayment.PayloadHash of a sealed payment.
func hashPayload(p *Payment) api.Hash {
	payload, _ := p.Wallet.Chain.DerivePayload(p.Transaction) // An evaluation has accepted the transaction.
	return sha256.Sum256(payload)
}

func makeLostPayloadKey(w state.WalletKey, payloadHash api.Hash) state.IndexKey {
	return state.MakeWalletIndexKey(state.PrefixLostTransaction, w, append([]byte{0}, payloadHash[:]...))
}

func makeLostReferenceKey(w state.WalletKey, reference []byte) state.IndexKey {
	return state.MakeWalletIndexKey(state.PrefixLostTransaction, w, append([]byte{1}, reference...))
}

// reserveLostBytes keeps a transaction of r from other request IDs. payloadHash is zero if it is unknown.
func (l *Ledger) reserveLostBytes(r *lostRequest, payloadHash api.Hash) {
	w := state.WalletKey{BusinessNumber: r.business.Number, ID: r.walletID}
	key := makeLostPayloadKey(w, payloadHash)
	if payloadHash == (api.Hash{}) && r.wallet != nil {
		key = makeLostReferenceKey(w, r.wallet.Chain.DeriveReference(r.requestID))
	}
	l.store.SetShared(key[:], []byte(r.requestID))
	l.setBusinessField(r.business, record.TagHasLostTransactions, 1)
}

// findLostDuplicate returns the request ID under which another log signed the accepted transaction of c, or the empty string.
func (l *Ledger) findLostDuplicate(c *candidate, accepted *chain.Accepted) string {
	if c.business.Fields.GetUint(record.TagHasLostTransactions) == 0 {
		return ""
	}
	c.business.NeedsLostKeys.Store(true)
	w := c.wallet.WalletKey
	requestID, found := l.store.Get(l.store.CopyIndexKey(makeLostPayloadKey(w, sha256.Sum256(accepted.Payload))))
	if reference := slices.Concat(accepted.Memo, accepted.Nonce); !found && len(reference) > 0 {
		requestID, _ = l.store.Get(l.store.CopyIndexKey(makeLostReferenceKey(w, reference)))
	}
	return string(requestID)
}

// preloadLostKeys prepares Ledger.findLostDuplicate.
func (p *Preparer) preloadLostKeys(b *state.Business, w state.WalletKey, accepted *chain.Accepted) {
	if b.NeedsLostKeys.Load() {
		p.loader.PreloadIndexValue(makeLostPayloadKey(w, sha256.Sum256(accepted.Payload)))
		p.loader.PreloadIndexValue(makeLostReferenceKey(w, slices.Concat(accepted.Memo, accepted.Nonce)))
	}
}
