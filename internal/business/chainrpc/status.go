package chainrpc

import (
	"context"
	"fmt"
)

// SignatureStatus describes a Solana transaction that is in a block. Err is nil if it succeeded.
type SignatureStatus struct {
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
