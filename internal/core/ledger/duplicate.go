package ledger

import (
	"bytes"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// No two open or sealed payments of a wallet have the same payload. A payment can be found by its payload
// in one of two ways:
//
//   - If the payload's memo is the payment's own request ID, as in every transaction that the SDKs build
//     for Solana, then the memo leads to its request key. This applies from entry version 2 on.
//   - Any other payment has a payload key besides its request key.
//
// The first way halves the keys that a payment stores and looks up (journal/hashed-keys.md).

// findDuplicate returns the open or sealed payment that has the accepted payload, or nil. payloadKey is
// the key that c needs, or zero if its memo serves.
func (l *Ledger) findDuplicate(c *candidate, accepted *chain.Accepted) (duplicate *Payment, payloadKey indexKey) {
	w := c.wallet
	hasMemo := l.hasRule(rule.MemoIndex) && len(accepted.Memo) > 0
	hasOwnMemo := hasMemo && string(accepted.Memo) == c.requestID
	//guard:reject I3 TestDuplicateIsFoundWhateverItsMemo only=hasNoPayloadKeys
	if !hasOwnMemo || !w.hasNoPayloadKeys {
		payloadKey = makeWalletIndexKey(prefixPayload, w.walletKey, accepted.Payload)
		l.prefetcher.prefetchKey(payloadKey)
		duplicate = l.findPayment(c.business, w, payloadKey)
	}
	if hasOwnMemo {
		return duplicate, indexKey{}
	}
	//guard:reject I3 TestDuplicateIsFoundWhateverItsMemo
	if hasMemo && duplicate == nil {
		duplicate = l.findDuplicateByMemo(c, accepted)
	}
	return duplicate, payloadKey
}

func (l *Ledger) findDuplicateByMemo(c *candidate, accepted *chain.Accepted) *Payment {
	p := l.findPayment(c.business, c.wallet, makeWalletIndexKey(prefixRequestID, c.wallet.walletKey, accepted.Memo))
	if p == nil || p.record.Status == api.StatusRefused {
		return nil
	}
	if payload, err := c.wallet.chain.DerivePayload(p.transaction); err == nil && !bytes.Equal(payload, accepted.Payload) {
		return nil
	}
	return p
}

// recordPayloadKey records that a payment of w has a payload key.
func (s *store) recordPayloadKey(w *wallet) {
	if w.hasNoPayloadKeys {
		w.hasNoPayloadKeys = false
		//guard:effect I3 TestDuplicateIsFoundWhateverItsMemo
		s.saveWalletRecord(w.walletKey, w.walletRecord)
	}
}
