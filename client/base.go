package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
)

const (
	defaultAuthorizationValidity = 10 * time.Minute
	// validityMargin allows for an estimate that is ahead of the cluster's time.
	validityMargin = 5 * time.Second
	// defaultGasLimit covers a USDC transfer to an account without a balance.
	defaultGasLimit = 100_000
	// minUSDCGasLimit covers that too, with little to spare. The payee's balance can fall to zero after an estimate.
	minUSDCGasLimit = 65_000
)

// BaseTransactionOptions holds what an EIP-1559 transaction needs from the chain. Fees are in wei.
type BaseTransactionOptions struct {
	// Nonce is the wallet's account nonce. Two payments with one nonce both count against the wallet's
	// caps, although the chain executes only one.
	Nonce                              uint64
	MaxFeePerGas, MaxPriorityFeePerGas uint64
	// GasLimit is 100,000 if zero, and is raised to 65,000 for USDC. Its product with MaxFeePerGas must not exceed the policy's max_fee_wei.
	GasLimit uint64
}

// builderFunc is a TransactionBuilder for a chain whose transactions depend on the cluster's settings.
type builderFunc func(ctx context.Context, transfer chain.Transfer) ([]byte, error)

func (f builderFunc) BuildTransaction(ctx context.Context, wallet api.Address, _ string, intent api.Intent) ([]byte, error) {
	return f(ctx, newTransfer(ctx, wallet, intent))
}

// NewBaseAuthorizationBuilder returns the builder of EIP-3009 authorizations, as typed data in JSON, that
// anyone can submit to the token until validity has passed. Zero selects 10 minutes, or less if the wallet's
// policy requires it. The nonce derives from the request ID. The token contract expects the signature with 27
// added to its last byte.
func (c *Client) NewBaseAuthorizationBuilder(validity time.Duration) TransactionBuilder {
	return authorizationBuilder{validity: validity, chain: evm.New(c.manifest.Base), clock: &c.clusterClock}
}

type authorizationBuilder struct {
	validity time.Duration
	chain    *evm.Chain
	clock    *clusterClock
}

// maxValidityKey is the context key of the limit on the validity. Zero means none.
type maxValidityKey struct{}

func (b authorizationBuilder) getValidity(ctx context.Context) time.Duration {
	if limit, _ := ctx.Value(maxValidityKey{}).(time.Duration); limit != 0 && b.validity == 0 {
		return min(limit-min(validityMargin, limit/10).Truncate(time.Second), defaultAuthorizationValidity)
	}
	return cmp.Or(b.validity, defaultAuthorizationValidity)
}

func (b authorizationBuilder) BuildTransaction(ctx context.Context, wallet api.Address, requestID string, intent api.Intent) ([]byte, error) {
	if intent.Asset != api.AssetUSDC && ctx.Value(withdrawalKey{}) != nil {
		return nil, fmt.Errorf("asset is %q, but an authorization can transfer only USDC", intent.Asset)
	}
	if b.validity < 0 {
		return nil, fmt.Errorf("validity is %s, expected a positive duration", b.validity)
	}
	return b.chain.BuildAuthorization(newTransfer(ctx, wallet, intent), evm.AuthorizationOptions{
		ValidBefore: uint64(b.clock.estimateTime().Add(b.getValidity(ctx)).Unix()), Nonce: evm.DeriveNonce(requestID),
	})
}

// NewBaseTransferBuilder returns the builder of EIP-1559 transactions, whose gas the wallet pays. It
// calls getOptions for each transaction. Pass the signed payment to [EncodeBaseTransaction].
func (c *Client) NewBaseTransferBuilder(getOptions func(ctx context.Context, wallet api.Address) (BaseTransactionOptions, error)) TransactionBuilder {
	return builderFunc(func(ctx context.Context, transfer chain.Transfer) ([]byte, error) {
		if getOptions == nil {
			return nil, errors.New("getOptions is nil")
		}
		options, err := getOptions(ctx, transfer.Wallet)
		if err != nil {
			return nil, fmt.Errorf("get the nonce and fees: %w", err)
		}
		gasLimit := cmp.Or(options.GasLimit, defaultGasLimit)
		if transfer.Asset == nil {
			gasLimit = max(gasLimit, minUSDCGasLimit)
		}
		return evm.New(c.manifest.Base).BuildTransaction(transfer, evm.TransactionOptions{
			Nonce: options.Nonce, GasLimit: gasLimit,
			MaxFeePerGas: options.MaxFeePerGas, MaxPriorityFeePerGas: options.MaxPriorityFeePerGas,
		})
	})
}

// EncodeBaseTransaction returns the argument of eth_sendRawTransaction for a signed EIP-1559 payment.
func EncodeBaseTransaction(payment *api.Payment) ([]byte, error) {
	return evm.AttachSignature(payment.Transaction, payment.Signature)
}
