package chainrpc

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// MaxConfirmationAge is how long after its signature a Solana transaction may still be confirmed: up to 90 s
// in which its blockhash is valid, and inclusionTimeout.
const MaxConfirmationAge = 90*time.Second + inclusionTimeout

// SignatureStatus describes a Solana transaction that is in a block. Err is nil if it succeeded.
type SignatureStatus struct {
	Slot               uint64
	Err                any
	ConfirmationStatus string
}

// FetchSignatureStatus returns nil if the server finds no transaction with that ID up to at least minimumSlot.
// That is no proof of absence: a server also answers so when its long-term storage fails.
func (c *Client) FetchSignatureStatus(ctx context.Context, transactionID string, minimumSlot uint64) (*SignatureStatus, error) {
	result, err := Call[struct {
		Context struct{ Slot uint64 }
		Value   []*SignatureStatus
	}](ctx, c, "getSignatureStatuses", []string{transactionID}, map[string]any{"searchTransactionHistory": true})
	if err != nil {
		return nil, err
	}
	if len(result.Value) != 1 || result.Context.Slot < minimumSlot {
		return nil, fmt.Errorf("getSignatureStatuses returned %d values for slot %d, expected 1 for slot %d or later: %w",
			len(result.Value), result.Context.Slot, minimumSlot, ErrNoResult)
	}
	return result.Value[0], nil
}

// WaitForConfirmation returns once a Solana transaction is in a confirmed block, after inclusionTimeout, or
// MaxConfirmationAge after signedAt.
// The timeout is no error, because a server cannot tell a transaction in transit from one that was never sent.
func (c *Client) WaitForConfirmation(ctx context.Context, transactionID string, signedAt time.Time) error {
	timeout := min(inclusionTimeout, MaxConfirmationAge-time.Since(signedAt))
	if timeout <= 0 {
		return nil
	}
	_, err := pollUntil(ctx, timeout, func() (bool, error) {
		result, err := Call[struct{ Value []SignatureStatus }](ctx, c, "getSignatureStatuses", []string{transactionID})
		return len(result.Value) == 1 && slices.Contains([]string{"confirmed", "finalized"}, result.Value[0].ConfirmationStatus), err
	})
	return err
}
