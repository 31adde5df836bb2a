package api

import "time"

// The limits on requests. Sizes are in bytes.
const (
	// MaxBodySize bounds the body of an admin call.
	MaxBodySize = 8 << 20
	// MaxPaymentBodySize bounds the body of a payment, a decision or a check.
	MaxPaymentBodySize = 16 << 10
	// MaxNestingDepth bounds the number of objects and arrays that enclose a JSON value.
	MaxNestingDepth = 16
	// MaxDescriptionSize bounds Intent.Description.
	MaxDescriptionSize = 1024
	// MaxWalletsPerRequest bounds the length of CreateWalletsRequest.Wallets.
	MaxWalletsPerRequest = 1000
	// DefaultPageSize is the default of a list's limit parameter, and MaxPageSize is its maximum.
	DefaultPageSize = 100
	MaxPageSize     = 1000
	// MaxWait bounds the wait parameter of a long poll.
	MaxWait = 60 * time.Second
)
