package ledger

import (
	"bytes"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// maxIDsPerLostRequest bounds each list of a record.LostRequest. A transaction beyond it counts whenever it is listed.
const maxIDsPerLostRequest = 16

// A lostRequest is a request ID that another log may have signed, with this log's state of it.
type lostRequest struct {
	record.LostRequest
	key, requestKey state.IndexKey
	business        *state.Business
	walletID        string
	requestID       string
	payee           api.Address
	// agent is zero if it is not known.
	agent      api.Key
	payeeClass api.PayeeClass
	// wallet and payment are nil if this log lacks them.
	wallet  *state.Wallet
	payment *Payment
}

func appendWithinLimit[T any](ids []T, id T) []T {
	return append(ids, id)[:min(len(ids)+1, maxIDsPerLostRequest)]
}

func (l *Ledger) loadLostRequest(b *state.Business, walletID, requestID string, payee api.Address, agent api.Key) *lostRequest {
	r := &lostRequest{business: b, walletID: walletID, requestID: requestID, payee: payee, agent: agent, wallet: l.store.LoadWallet(b, walletID)}
	walletKey := state.WalletKey{BusinessNumber: b.Number, ID: walletID}
	r.LostRequest, r.key = l.store.LoadLostRequest(walletKey, requestID)
	if r.requestKey = state.MakeWalletIndexKey(state.PrefixRequestID, walletKey, requestID); r.wallet != nil {
		r.payment = l.findPayment(b, r.wallet, r.requestKey)
	} else {
		r.payment = l.findPayment(b, &state.Wallet{WalletKey: walletKey}, r.requestKey)
	}
	return r
}

// isOwnTransaction reports whether id is known to name the transaction that this log has sealed, and therefore charged.
func (r *lostRequest) isOwnTransaction(id api.TransactionID) bool {
	p := r.payment
	if p == nil || p.Record.Signers == 0 || len(id) < len(api.Hash{}) {
		return false
	}
	prefix := api.Hash(id)
	return slices.Contains(listSumIDs(p), prefix) || prefix == r.OwnSealID && prefix != api.Hash{} ||
		bytes.Equal(id, p.Wallet.Chain.DeriveTransactionID(p.Transaction, p.Record.Signature))
}

// consumeRequestID stores a payment for which record.Payment.IsLost holds. r must have no payment.
func (l *Ledger) consumeRequestID(r *lostRequest, amount api.Amount, fields codec.Fields) {
	b, head := r.business, l.meta.Head
	lost := record.Payment{
		Wallet: r.walletID, RequestID: r.requestID, Intent: api.Intent{Asset: api.AssetUSDC, Payee: r.payee, Amount: amount}, Agent: r.agent, Submitter: r.agent,
		Status: api.StatusFailed, Refusal: &policy.Refusal{Code: api.ReasonOutcomeUnknown}, PolicyVersion: api.PolicyVersion{Business: b.Policy.Version, Wallet: 1},
		RequestIndex: head.Index, EvaluationIndex: head.Index, CreatedAt: head.Time, EvaluatedAt: head.Time, DecidedAt: head.Time, Fields: fields,
	}
	if r.wallet != nil {
		lost.PolicyVersion = state.GetPolicyVersion(b, r.wallet)
		l.finishPayment(&Payment{Business: b, Wallet: r.wallet, RequestKey: r.requestKey, Record: lost})
		return
	}
	// The request key also binds a wallet that is created later with this ID.
	l.appendEvent(b, record.Event{Payment: &lost, Links: record.EventLinks{InBusiness: b.LastUnsigned}})
	b.LastUnsigned = b.EventCount
	//guard:effect I3 TestDroppedSealOfAMissingWalletCountsAndStaysConsumed
	l.store.AddFinalKey(r.requestKey, b.EventCount)
}

// endRivalPayment ends r's open payment, because another log has signed its request ID.
func (l *Ledger) endRivalPayment(r *lostRequest) {
	//guard:reject I4 TestListedSignatureOfAnotherRoundCountsOnce
	if opensOnlyIfListed(r.payment) {
		l.endDoubtfulPayment(r.payment)
		*r = *l.loadLostRequest(r.business, r.walletID, r.requestID, r.payee, r.agent)
		return
	}
	if r.payment.Seal != nil {
		r.OwnSealID = getSealID(r.payment)
	}
	l.endWithUnknownOutcome(r.payment)
}

// endWithUnknownOutcome makes an open payment final, and keeps its bytes from other request IDs.
func (l *Ledger) endWithUnknownOutcome(p *Payment) {
	l.detachPayment(p)
	r := &p.Record
	if r.Status, r.Refusal = api.StatusFailed, (&policy.Refusal{Code: api.ReasonOutcomeUnknown}); p.Seal == nil {
		r.ExpiresAt, r.DecidedAt, r.PolicyVersion = 0, l.meta.Head.Time, state.GetPolicyVersion(p.Business, p.Wallet)
	}
	l.finishPayment(p)
}

func (l *Ledger) saveLostRequest(r *lostRequest) { l.store.SetShared(r.key[:], r.Append(nil)) }

func newSealCharge(sealed *record.Payment) *record.Charge {
	return &record.Charge{
		Payee: sealed.Intent.Payee, Agent: sealed.Agent, Scope: sealed.GetScope(), WalletVersion: sealed.PolicyVersion.Wallet,
		Group: sealed.GetGroup(), IsInternal: sealed.GetPayeeWallet() != "",
	}
}

// getSealCharge requires SealedAt. Entry version 4 stored no SealCharge, and a step of a settlement reads no payment. The scope
// is then empty, which selects only the totals that have every seal.
func (r *lostRequest) getSealCharge() *record.Charge {
	switch {
	case r.SealCharge != nil:
		return r.SealCharge
	case r.payment != nil:
		return newSealCharge(&r.payment.Record)
	}
	return &record.Charge{Payee: r.payee, Agent: r.agent}
}

// chargeSealInWindows handles an uncommitted seal of the current day, which only the sliding windows lack.
func (l *Ledger) chargeSealInWindows(r *lostRequest) {
	if w, now := r.wallet, l.meta.Head.Time; r.SealedAt != 0 && policy.GetNextMidnight(r.SealedAt) > now && w != nil {
		//guard:effect I4 TestDiscardedSealCountsInTheRollingCapFromTheReconciliationOn
		w.Spending.ChargeWindows(w.Policy, api.Amount(r.Open.Amount), now)
		l.markWalletDirty(w)
		r.Charged = r.Open
	}
}
