package api

import "time"

// CapWarningPercent is the part of a cap at which a CapWarning occurs.
const CapWarningPercent = 80

// CapWarning says that a payment took the signed total under a cap from below CapWarningPercent to at least that.
type CapWarning struct {
	Name CapName `json:"name"`
	// Group accompanies CapGroupDaily and CapGroupMonthly.
	Group string `json:"group,omitzero"`
	Limit Amount `json:"limit"`
	// Signed includes that payment, and no reservation.
	Signed Amount `json:"signed"`
}

// EventCursor is a position in a business's events.
type EventCursor struct {
	// After is the last sequence number seen. If it is zero, the events start at the time Since.
	After uint64    `json:"after"`
	Since time.Time `json:"since"`
}

// AlertsFilter is the value of the events' query parameter filter that omits signed payments without a CapWarning.
const AlertsFilter = "alerts"
