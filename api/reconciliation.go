package api

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
)

// MaxLostPayments bounds the length of Reconciliation.Payments. Each replica applies them in one step.
const MaxLostPayments = 2000

// Reconciliation is the admins' list of the payments that a recovery has lost, and the body of POST .../reconciliations.
type Reconciliation struct {
	// PolicyVersion is the current version of the business policy. A later recovery therefore voids the votes.
	PolicyVersion uint64        `json:"policy_version"`
	Payments      []LostPayment `json:"payments"`
	// HasMore says that the list continues in another part, whose Previous is the change ID of this one.
	HasMore  bool `json:"has_more,omitzero"`
	Previous Hash `json:"previous,omitzero"`
	// CountsOnlyListed waives Budget.Unreconciled. Those request IDs stay consumed.
	CountsOnlyListed bool `json:"count_only_listed,omitzero"`
}

// Validate checks the number of payments, and that only the last part sets CountsOnlyListed.
func (r *Reconciliation) Validate() error {
	switch {
	case len(r.Payments) > MaxLostPayments:
		return fmt.Errorf("payments has %d items: expected at most %d in one part", len(r.Payments), MaxLostPayments)
	case r.HasMore && r.CountsOnlyListed:
		return fmt.Errorf("has_more is %t: expected count_only_listed only in the last part", r.HasMore)
	}
	return nil
}

// ReconciliationResult is the answer to a Reconciliation that has taken effect.
type ReconciliationResult struct {
	// ID is that of its change.
	ID Hash `json:"id"`
}

// LostPayment is a payment or a withdrawal that was signed in a log which a recovery has lost.
type LostPayment struct {
	Wallet    string  `json:"wallet"`
	RequestID string  `json:"request_id"`
	Payee     Address `json:"payee"`
	// Agent is the key that made the payment. A wallet with agent_limits requires it, unless Amount is zero.
	Agent Key `json:"agent,omitzero"`
	// IsUnlistedPayee says whether the payment counted in the cap of unlisted_payees. If it is nil, the payment counts there
	// unless the wallet's policies have listed Payee ever since the recovery.
	IsUnlistedPayee *bool `json:"unlisted_payee,omitzero"`
	// Amount and Fee count against the caps, so both are zero for a withdrawal. Fee is in lamports or wei.
	Amount Amount `json:"amount"`
	Fee    uint64 `json:"fee,omitzero"`
	// TransactionID distinguishes the transactions of one request ID. Each counts once.
	TransactionID TransactionID `json:"transaction_id,omitempty"`
	// PayloadHash is the SHA-256 of what the wallet's key signed: the message on Solana, and the 32-byte digest on Base.
	// No other request ID can have those bytes. Without it, that holds only if their memo or nonce derives from RequestID.
	PayloadHash Hash `json:"payload_hash,omitzero"`
	// IsDropped marks a line of an operator's dropped-payments file. Its TransactionID is the seal's ID, or empty.
	IsDropped bool `json:"dropped,omitzero"`
}

// Validate returns an error that names the first invalid field.
func (p *LostPayment) Validate() error {
	return cmp.Or(CheckID("wallet", p.Wallet), CheckID("request_id", p.RequestID))
}

// CompareLostPayments orders payments by all their fields.
func CompareLostPayments(a, b LostPayment) int {
	return cmp.Or(strings.Compare(a.Wallet, b.Wallet), strings.Compare(a.RequestID, b.RequestID), bytes.Compare(a.TransactionID, b.TransactionID),
		cmp.Compare(b.Amount, a.Amount), cmp.Compare(b.Fee, a.Fee), bytes.Compare(a.PayloadHash[:], b.PayloadHash[:]), cmp.Compare(a.getSourceRank(), b.getSourceRank()),
		cmp.Compare(a.Payee.Chain, b.Payee.Chain), bytes.Compare(a.Payee.Bytes[:], b.Payee.Bytes[:]), bytes.Compare(b.Agent[:], a.Agent[:]),
		cmp.Compare(b.GetPayeeClass(), a.GetPayeeClass()))
}

// PayeeClass is LostPayment.IsUnlistedPayee as a comparable value.
type PayeeClass uint8

// The values of PayeeClass, which are stored.
const (
	PayeeUnstated PayeeClass = iota
	PayeeListed
	PayeeUnlisted
)

// GetPayeeClass converts IsUnlistedPayee.
func (p *LostPayment) GetPayeeClass() PayeeClass {
	switch {
	case p.IsUnlistedPayee == nil:
		return PayeeUnstated
	case *p.IsUnlistedPayee:
		return PayeeUnlisted
	}
	return PayeeListed
}

func (p *LostPayment) getSourceRank() int {
	if p.IsDropped {
		return 1
	}
	return 0
}

// HasUnknownOutcome reports whether a log that a recovery has lost may have signed the request ID, with any
// intent and transaction, although the cluster has no signature for it.
func (p *Payment) HasUnknownOutcome() bool {
	return p.Status == StatusRefused && p.IsBeforeRecovery || p.Status == StatusFailed && p.Reason != nil && p.Reason.Code == ReasonOutcomeUnknown
}
