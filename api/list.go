package api

import "time"

// Page is one part of a list. The list continues while NextCursor is set, even if a filter left
// Items short or empty.
type Page[T any] struct {
	Items      []T    `json:"items"`
	NextCursor string `json:"next_cursor,omitzero"`
	// LastSequence is set only in a page of events. No existing event has a higher Sequence, and every later one does.
	LastSequence uint64 `json:"last_sequence,omitzero"`
	// SequenceOffset is what recoveries have added to the Sequence of every event of the page.
	SequenceOffset uint64 `json:"sequence_offset,omitzero"`
	// IsPaymentsOnly says that a page of events omits changes and cap warnings, because its reader is only an approver.
	IsPaymentsOnly bool `json:"payments_only,omitzero"`
}

// PaymentFilter selects payments. A zero field selects all.
type PaymentFilter struct {
	Wallet    string
	RequestID string
	Status    Status
	Payee     Address
	Agent     Key
	// Since is inclusive and Until is exclusive. They apply to the DecidedAt of a final payment,
	// and to the CreatedAt of an open one.
	Since, Until time.Time
}

// Event is one item of a business's history: a payment that became final, pending_approval or
// approved, an admin change that took effect, or a vote for one that still waits. Exactly one of Payment,
// Change and PendingChange is set.
type Event struct {
	// Sequence counts the business's events from 1. A recovery gives all events higher numbers.
	// A list skips those that the caller may not see or did not ask for.
	Sequence uint64    `json:"sequence"`
	Time     time.Time `json:"time"`
	Payment  *Payment  `json:"payment,omitzero"`
	Change   *Change   `json:"change,omitzero"`
	// PendingChange lacks the content, which the list of pending changes has.
	PendingChange *Change `json:"pending_change,omitzero"`
	// CapWarnings are those that Payment caused. Approvers do not get them.
	CapWarnings []CapWarning `json:"cap_warnings,omitempty"`
	// RecoveryID is set on a recovery's freeze. It differs for each recovery, whose freezes can otherwise be equal, and never changes.
	RecoveryID uint64 `json:"recovery_id,omitzero"`
}

// BusinessSummary is a business in the platform's list.
type BusinessSummary struct {
	ID          string `json:"id"`
	Frozen      bool   `json:"frozen"`
	IsSuspended bool   `json:"suspended,omitzero"`
}
