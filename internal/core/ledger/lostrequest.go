package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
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

// addLine keeps each transaction's first payee, its longest ID, and its largest cost in the latest list that names it.
func (l *Ledger) addLine(r *lostRequest, line *api.LostPayment) {
	added := record.ListedTransaction{
		ID: line.TransactionID, Payee: line.Payee, ListSequence: r.business.GetLastChange(api.ChangeReconciliation), IsDropped: line.IsDropped,
	}
	if !l.hasOwnBytes(r.payment, line) {
		added.Cost = record.GetLineCost(line)
	}
	// The dropped requests of a request ID have no seal's ID, and count as one payment whatever their payloads are.
	if l.hasRule(rule.ListedPayloads) && (!line.IsDropped || len(line.TransactionID) > 0) {
		added.PayloadHash = line.PayloadHash
	}
	switch known := r.findListed(line); {
	case known != nil:
		if known.ListSequence == added.ListSequence {
			added.Cost = added.Max(known.Cost)
		}
		if len(known.ID) > len(added.ID) {
			added.ID = known.ID
		}
		added.Payee, added.IsDropped = known.Payee, added.IsDropped || known.IsDropped
		added.PayloadHash = cmp.Or(added.PayloadHash, known.PayloadHash)
		*known, r.payee = added, added.Payee
	case len(r.Listed) < maxIDsPerLostRequest:
		r.Listed = append(r.Listed, added)
	default:
		r.Overflow = r.Overflow.Add(added.Cost)
	}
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

// saveDoubtfulRequest stores r and queues it for the next reconciliation. The queue already holds previousAmount of it.
func (l *Ledger) saveDoubtfulRequest(r *lostRequest, previousAmount uint64) {
	l.saveLostRequest(r)
	b := r.business
	count, total := b.Fields.GetUint(record.TagDoubtfulCount), record.Cost{Amount: b.Fields.GetUint(record.TagDoubtfulAmount)}
	l.store.SetShared(l.store.MakeSerialKey(state.PrefixDoubtfulRequest, b.Number, count),
		append(codec.AppendAddress(codec.AppendBytes(codec.AppendBytes(nil, r.walletID), r.requestID), r.payee), r.agent[:]...))
	l.setBusinessField(b, record.TagDoubtfulCount, count+1)
	l.setBusinessField(b, record.TagDoubtfulAmount, total.Add(r.ComputeUncharged().Subtract(record.Cost{Amount: previousAmount})).Amount)
}

func (l *Ledger) loadDoubtfulRequest(b *state.Business, serial uint64) (walletID, requestID string, payee api.Address, agent api.Key) {
	l.store.DecodeRequired(l.store.MakeSerialKey(state.PrefixDoubtfulRequest, b.Number, serial), func(d *codec.Decoder) {
		walletID, requestID, payee = d.ReadString(), d.ReadString(), d.ReadAddress()
		d.ReadFixed(agent[:])
	})
	return walletID, requestID, payee, agent
}
