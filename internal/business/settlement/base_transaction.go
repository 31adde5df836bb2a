package settlement

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/internal/core/chain"
)

func (c *baseChecker) checkTransaction(ctx context.Context, transfer *Transfer) (Result, error) {
	nonce := transfer.Base.AccountNonce
	nextNonce, isFinalized, err := readState[hexutil.Uint64](ctx, c, "eth_getTransactionCount", transfer.Wallet.String())
	if err != nil {
		return Result{}, err
	}
	if uint64(nextNonce) <= nonce {
		return newResult(Open, "account nonce %d is unused in finalized blocks, and the transaction never expires", nonce), nil
	}
	if transfer.TransactionID != "" {
		receipt, err := c.fetchFinalizedReceipt(ctx, transfer.TransactionID)
		if err != nil {
			return Result{}, err
		}
		if receipt != nil {
			return c.interpretReceipt(transfer, receipt), nil
		}
	}
	result, err := c.findReplacement(ctx, transfer)
	if result.Outcome == Unknown && !isFinalized && transfer.TransactionID != "" {
		if isKnown, _ := c.rpc.HasBaseTransaction(ctx, transfer.TransactionID); isKnown {
			return newResult(Open, "the transaction's block is not finalized"), nil
		}
	}
	return result, err
}

// interpretReceipt requires a token's Transfer event, because a call also succeeds if the token returns
// false or its address has no code.
func (c *baseChecker) interpretReceipt(transfer *Transfer, receipt *baseReceipt) Result {
	result, asset := NewExecutionResult(transfer.TransactionID, *receipt.Status == 1), chain.NewAsset(transfer.Payment.Withdrawal)
	if result.Outcome == Reverted || asset.IsNative() {
		return result
	}
	token := c.token
	if asset != nil {
		token = common.Address(asset.Token.Bytes[:common.AddressLength])
	}
	if !slices.ContainsFunc(receipt.Logs, func(log baseLog) bool {
		return log.isTransferFrom(token, transfer.Wallet) && log.matchesPayment(transfer.Payment)
	}) {
		result.Outcome, result.Detail = Unknown, "the transaction succeeded, and its receipt has no Transfer event with this payee and quantity"
	}
	return result
}

// findReplacement looks for the receipt of another payment with transfer's account nonce. Only the cluster
// signs for the wallet, so one of its payments used the nonce.
func (c *baseChecker) findReplacement(ctx context.Context, transfer *Transfer) (Result, error) {
	index, isCached := c.nonceIndexes.Load(transfer.Wallet)
	if !isCached {
		var err error
		if index, err = IndexByAccountNonce(c.listPayments(transfer.Payment.Wallet)); err != nil {
			return Result{}, fmt.Errorf("list the payments of wallet %q: %w", transfer.Payment.Wallet, err)
		}
		c.nonceIndexes.Store(transfer.Wallet, index)
	}
	for _, id := range index.(NonceIndex)[transfer.Base.AccountNonce] {
		if id == transfer.TransactionID {
			continue
		}
		receipt, err := c.fetchFinalizedReceipt(ctx, id)
		if err != nil {
			return Result{}, err
		}
		if receipt != nil {
			return Result{Outcome: Replaced, TransactionID: id}, nil
		}
	}
	return newResult(Unknown, "account nonce %d is used, and no receipt shows by which transaction", transfer.Base.AccountNonce), nil
}
