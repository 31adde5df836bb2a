package api

import "fmt"

// The limits on what a platform key sends.
const (
	MaxDeniedPayees = 100_000
	// MaxDeniedPayeesPerChange bounds each list of a [DeniedPayeesChange]. A shard's payments wait while it decodes one.
	MaxDeniedPayeesPerChange = 2000
	// MaxSuspensionReasonSize is in bytes.
	MaxSuspensionReasonSize = 256
)

// Suspension says whether the platform has stopped a business's payments.
type Suspension struct {
	IsSuspended bool   `json:"suspended"`
	Reason      string `json:"reason,omitzero"`
	// Revision identifies the latest request that took effect, and is zero before the first. A [Change] omits it.
	Revision Hash `json:"revision,omitzero"`
}

// SuspensionRequest is the body of POST .../suspend and POST .../resume.
type SuspensionRequest struct {
	// Previous must be the current [Suspension.Revision], so a delayed or replayed request cannot undo a later one.
	Previous Hash `json:"previous,omitzero"`
	// Reason is shown to the business's admins and readers.
	Reason string `json:"reason,omitzero"`
}

// Validate checks the size of Reason.
func (r *SuspensionRequest) Validate() error {
	if len(r.Reason) > MaxSuspensionReasonSize {
		return fmt.Errorf("reason has %d bytes: expected at most %d", len(r.Reason), MaxSuspensionReasonSize)
	}
	return nil
}

// DeniedPayees describes one shard's copy of the list of addresses that no agent may pay.
type DeniedPayees struct {
	// Revision identifies the latest change that took effect, and is zero before the first.
	Revision Hash `json:"revision,omitzero"`
	Count    int  `json:"count"`
	// Hash depends only on the set of addresses.
	Hash Hash `json:"hash"`
	// UnconfirmedRecovery identifies a recovery that may have lost restrictions, or is zero. Until a change confirms it,
	// the shard takes no new payment.
	UnconfirmedRecovery uint64 `json:"unconfirmed_recovery,omitzero"`
	// Payees is set only for a read with the query include=payees.
	Payees []Address `json:"payees,omitempty"`
}

// DeniedPayeesChange is the body of PUT /v1/shards/{shard}/denied-payees. An address in both lists is denied.
type DeniedPayeesChange struct {
	// Previous must be the current [DeniedPayees.Revision].
	Previous Hash      `json:"previous,omitzero"`
	Add      []Address `json:"add,omitempty"`
	Remove   []Address `json:"remove,omitempty"`
	// Hash, unless it is zero, must be that of the resulting list. The change's receipt then proves the whole list.
	Hash Hash `json:"hash,omitzero"`
	// ConfirmedRecovery, unless it is nil, must be the current [DeniedPayees.UnconfirmedRecovery]. It states that the
	// resulting list and the shard's suspensions are complete.
	ConfirmedRecovery *uint64 `json:"confirmed_recovery,omitzero"`
}

// Usage counts the final payments that a business's agents got on one UTC day. Withdrawals do not count.
type Usage struct {
	Business string `json:"business"`
	// Day is the date of the seals and refusals, as YYYY-MM-DD.
	Day          string `json:"day"`
	SignedCount  uint64 `json:"signed"`
	RefusedCount uint64 `json:"refused"`
	// IsPartial says that the business had payments on or before Day that an earlier release may not have counted.
	IsPartial bool `json:"partial"`
}
