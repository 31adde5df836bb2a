package chainrpc

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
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

// FetchTransactionBlock returns the number of the block or slot that has a transaction, or an error if the server knows none.
func (c *Client) FetchTransactionBlock(ctx context.Context, chain api.Chain, transactionID string) (uint64, error) {
	if chain == api.ChainBase {
		receipt, err := CallOptional[struct{ BlockNumber *hexutil.Uint64 }](ctx, c, "eth_getTransactionReceipt", transactionID)
		if err != nil {
			return 0, err
		} else if receipt != nil && receipt.BlockNumber != nil {
			return uint64(*receipt.BlockNumber), nil
		}
	} else if status, err := c.FetchSignatureStatus(ctx, transactionID, 0); err != nil {
		return 0, err
	} else if status != nil {
		return status.Slot, nil
	}
	return 0, fmt.Errorf("the RPC server has transaction %s in no block", transactionID)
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
