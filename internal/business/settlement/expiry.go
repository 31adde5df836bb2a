package settlement

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

// lostPaymentLifetime exceeds the validity of the bytes that the SDKs build by default, which is at most 10 minutes.
const lostPaymentLifetime = time.Hour

// ErrMayExecute is the error of FindExpiryBlock for a payment that has not expired.
var ErrMayExecute = errors.New("its transaction may still execute")

// FindExpiryBlock returns a finalized block or slot after which a final payment cannot execute, whether or not it has.
// It reads no history. The bytes of a payment that a recovery lost are unknown, and must be from an SDK's default builder.
func FindExpiryBlock(ctx context.Context, rpc *chainrpc.Client, chain api.Chain, payment *api.Payment) (uint64, error) {
	transfer, err := DecodeTransfer(payment, api.Address{})
	if err != nil {
		return 0, err
	}
	block, blockTime, err := FetchFinalizedBlock(ctx, rpc, chain)
	var hasExpired bool
	switch {
	case err != nil:
	case payment.HasUnknownOutcome():
		hasExpired = blockTime.After(payment.CreatedAt.Add(lostPaymentLifetime)) && blockTime.After(payment.DecidedAt.Add(lostPaymentLifetime))
	case transfer.Base != nil:
		hasExpired = transfer.Base.Authorization != nil && uint64(blockTime.Unix()) >= transfer.Base.Authorization.ValidBefore
	case !blockTime.Before(payment.DecidedAt.Add(clockMargin)): // isBlockhashValid is also false for a blockhash that is too new.
		hasExpired, block, err = checkBlockhashExpiry(ctx, rpc, transfer.blockhash, block)
	}
	if err == nil && !hasExpired {
		err = ErrMayExecute
	}
	return block, err
}

// FetchFinalizedBlock returns the number and the time of the latest finalized block or slot.
func FetchFinalizedBlock(ctx context.Context, rpc *chainrpc.Client, chain api.Chain) (uint64, time.Time, error) {
	if chain == api.ChainBase {
		block, err := chainrpc.Call[baseBlock](ctx, rpc, "eth_getBlockByNumber", "finalized", false)
		return uint64(block.Number), time.Unix(int64(block.Timestamp), 0), err
	}
	slot, err := chainrpc.Call[uint64](ctx, rpc, "getSlot", solanaOptions{Commitment: "finalized"})
	if err != nil {
		return 0, time.Time{}, err
	}
	unixTime, err := chainrpc.Call[int64](ctx, rpc, "getBlockTime", slot)
	return slot, time.Unix(unixTime, 0), err
}

// checkBlockhashExpiry reports whether blockhash is invalid in slot, which is finalized and no earlier than minSlot.
func checkBlockhashExpiry(ctx context.Context, rpc *chainrpc.Client, blockhash solana.Hash, minSlot uint64) (hasExpired bool, slot uint64, _ error) {
	validity, err := chainrpc.Call[struct {
		Context struct{ Slot uint64 }
		Value   *bool
	}](ctx, rpc, "isBlockhashValid", blockhash, solanaOptions{Commitment: "finalized", MinContextSlot: minSlot})
	if err != nil {
		return false, 0, err
	}
	if validity.Value == nil || validity.Context.Slot < minSlot {
		return false, 0, fmt.Errorf("isBlockhashValid gave no value for slot %d or later: %w", minSlot, chainrpc.ErrNoResult)
	}
	return !*validity.Value, validity.Context.Slot, nil
}
