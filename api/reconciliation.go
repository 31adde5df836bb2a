package api

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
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
	// WalletEditCount must be Budget.WalletEditCount, so a later edit voids the votes for offsets that it may change.
	WalletEditCount uint64 `json:"wallet_edit_count,omitzero"`
	// UnreconciledHash must be Budget.UnreconciledHash in the last part. It states that the list has considered those payments.
	UnreconciledHash *Hash `json:"unreconciled_hash,omitzero"`
	// CountsOnlyListed occurs only in the history of earlier releases, where it waived Budget.Unreconciled.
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
	// Agent is the key that made the payment. An offset of an agent requires it.
	Agent Key `json:"agent,omitzero"`
	// Offsets is all that the line counts, and must not be nil in a request. The lines of a request ID in one list replace
	// the offsets of its earlier lines.
	Offsets []Offset `json:"offsets,omitzero"`
	// IsUnlistedPayee, Groups and CountsForSuccessors are what the admins know of the payment's counters, and nil otherwise.
	// The cluster only stores them, for the command that computes Offsets.
	IsUnlistedPayee     *bool    `json:"unlisted_payee,omitzero"`
	Groups              []string `json:"groups,omitzero"`
	CountsForSuccessors *bool    `json:"successors,omitzero"`
	// Amount and Fee are zero for a withdrawal. Fee is in lamports or wei.
	Amount Amount `json:"amount"`
	Fee    uint64 `json:"fee,omitzero"`
	// TransactionID distinguishes the transactions of one request ID. Each counts once.
	TransactionID TransactionID `json:"transaction_id,omitempty"`
	// PayloadHash is the SHA-256 of what the wallet's key signed: the message on Solana, and the 32-byte digest on Base.
	// No other request ID can have those bytes. Without it, that holds only if their memo or nonce derives from RequestID.
	PayloadHash Hash `json:"payload_hash,omitzero"`
	// IsDropped marks a payment that was open at the recovery, or that operators reported. Its TransactionID is the seal's ID, or empty.
	IsDropped bool `json:"dropped,omitzero"`
}

// Validate returns an error that names the first invalid field.
func (p *LostPayment) Validate() error {
	err := cmp.Or(CheckID("wallet", p.Wallet), CheckID("request_id", p.RequestID))
	for _, name := range p.Groups {
		err = cmp.Or(err, CheckID("groups", name))
	}
	if err == nil && p.Agent == (Key{}) && slices.ContainsFunc(p.Offsets, func(offset Offset) bool { return offset.Counter.IsAgent() }) {
		return errors.New("agent is missing, but an offset has its counter")
	}
	return err
}

// UsesOffsets reports whether p has a key that the releases without offsets lack.
func (p *LostPayment) UsesOffsets() bool {
	return p.Offsets != nil || p.Groups != nil || p.CountsForSuccessors != nil
}

// GroupByRequest yields the lines of each request ID in lines, all in the order of CompareLostPayments.
func GroupByRequest(lines []LostPayment) iter.Seq[[]LostPayment] {
	return func(yield func([]LostPayment) bool) {
		for rest := slices.SortedStableFunc(slices.Values(lines), CompareLostPayments); len(rest) > 0; {
			count := 1
			for count < len(rest) && rest[count].Wallet == rest[0].Wallet && rest[count].RequestID == rest[0].RequestID {
				count++
			}
			if !yield(rest[:count:count]) {
				return
			}
			rest = rest[count:]
		}
	}
}

// CompareLostPayments orders payments by all their fields.
func CompareLostPayments(a, b LostPayment) int {
	if order := cmp.Or(strings.Compare(a.Wallet, b.Wallet), strings.Compare(a.RequestID, b.RequestID)); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.TransactionID, b.TransactionID),
		cmp.Compare(b.Amount, a.Amount), cmp.Compare(b.Fee, a.Fee), bytes.Compare(a.PayloadHash[:], b.PayloadHash[:]), compareBools(a.IsDropped, b.IsDropped),
		cmp.Compare(a.Payee.Chain, b.Payee.Chain), bytes.Compare(a.Payee.Bytes[:], b.Payee.Bytes[:]), bytes.Compare(b.Agent[:], a.Agent[:]),
		cmp.Compare(b.GetPayeeClass(), a.GetPayeeClass()), compareBools(a.Groups != nil, b.Groups != nil), slices.Compare(a.Groups, b.Groups),
		compareBools(a.CountsForSuccessors != nil, b.CountsForSuccessors != nil), compareBools(a.ExcludesSuccessors(), b.ExcludesSuccessors()),
		slices.CompareFunc(b.Offsets, a.Offsets, compareOffsets))
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// ExcludesSuccessors reports whether CountsForSuccessors is stated to be false.
func (p *LostPayment) ExcludesSuccessors() bool {
	return p.CountsForSuccessors != nil && !*p.CountsForSuccessors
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

// HasUnknownOutcome reports whether a log that a recovery has lost may have signed the request ID, with any
// intent and transaction, although the cluster has no signature for it.
func (p *Payment) HasUnknownOutcome() bool {
	return p.Status == StatusRefused && p.IsBeforeRecovery || p.Status == StatusFailed && p.Reason != nil && p.Reason.Code == ReasonOutcomeUnknown
}
