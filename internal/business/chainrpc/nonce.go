package chainrpc

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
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
	var count uint64
	isIncluded, err := pollUntil(ctx, inclusionTimeout, func() (_ bool, err error) {
		count, err = c.FetchTransactionCount(ctx, wallet, "latest")
		return count >= expectedCount, err
	})
	if err == nil && !isIncluded {
		return fmt.Errorf("%w: the wallet's transaction with account nonce %d is in no block after %s", ErrCannotExecute, count, inclusionTimeout)
	}
	return err
}

// pollUntil calls check until it returns true or an error, or timeout has passed, and returns its last result.
func pollUntil(ctx context.Context, timeout time.Duration, check func() (bool, error)) (bool, error) {
	for deadline := time.Now().Add(timeout); ; {
		if isDone, err := check(); isDone || err != nil || !time.Now().Before(deadline) {
			return isDone, err
		}
		if ctxtime.Sleep(ctx, inclusionPollInterval) != nil {
			return false, ctx.Err()
		}
	}
}
