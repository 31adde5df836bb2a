package api

import "time"

// RepeatedFreeze is one admin's latest freeze of a wallet or a business that was frozen already. Such a freeze usually makes no
// policy version, and so has no [Change] and no [Event].
type RepeatedFreeze struct {
	// Wallet is empty for the business.
	Wallet string    `json:"wallet,omitzero"`
	Admin  Key       `json:"admin"`
	Time   time.Time `json:"time"`
}
