package chainrpc

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
)

const (
	inclusionTimeout      = 30 * time.Second
	inclusionPollInterval = 500 * time.Millisecond
)

// FetchTransactionCount returns the number of wallet's Base transactions at blockTag.
func (c *Client) FetchTransactionCount(ctx context.Context, wallet api.Address, blockTag string) (uint64, error) {
	count, err := Call[hexutil.Uint64](ctx, c, "eth_getTransactionCount", wallet.String(), blockTag)
	return uint64(count), err
}

// WaitForTransactionCount returns once the latest block's state has expectedCount transactions of wallet, or
// ErrCannotExecute after inclusionTimeout.
func (c *Client) WaitForTransactionCount(ctx context.Context, wallet api.Address, expectedCount uint64) error {
	for deadline := time.Now().Add(inclusionTimeout); ; {
		count, err := c.FetchTransactionCount(ctx, wallet, "latest")
		if err != nil || count >= expectedCount {
			return err
		}
		if !time.Now().Before(deadline) {
			return fmt.Errorf("%w: the wallet's transaction with account nonce %d is in no block after %s", ErrCannotExecute, count, inclusionTimeout)
		}
		select {
		case <-time.After(inclusionPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
