package api

import "time"

// DiscardReason says why a pending change ended without effect.
type DiscardReason string

// The reasons of a DiscardedChange.
const (
	// DiscardSuperseded means that another change replaced the policy that it was based on.
	DiscardSuperseded DiscardReason = "superseded"
	// DiscardExpired means that it had no quorum after seven days.
	DiscardExpired DiscardReason = "expired"
	// DiscardFreeze means that it would have lifted a freeze which an admin then repeated, or is a withdrawal or a
	// delayed edit that an admin's freeze stopped.
	DiscardFreeze DiscardReason = "freeze"
	// DiscardRecovery means that it is a withdrawal which the cluster may have signed before it lost data.
	DiscardRecovery DiscardReason = "recovery"
)

// DiscardedChange is what remains of a pending change that ended without effect.
type DiscardedChange struct {
	ID     Hash          `json:"id"`
	Kind   ChangeKind    `json:"kind"`
	Wallet string        `json:"wallet,omitzero"`
	Reason DiscardReason `json:"reason"`
	// Version is that of the policy which superseded the change.
	Version uint64    `json:"version,omitzero"`
	Time    time.Time `json:"time"`
	// Proposer is the admin who sent the change first, if that is known.
	Proposer Key `json:"proposer,omitzero"`
	// A read of one discarded edit has its policy, unless that is large. A list has none.
	BusinessPolicy *BusinessPolicy `json:"business_policy,omitzero"`
	WalletPolicy   *WalletPolicy   `json:"wallet_policy,omitzero"`
}
