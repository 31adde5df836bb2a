package client

import (
	"cmp"
	"context"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// facilitatorMargin is the validity that the reference x402 facilitator requires an authorization to have left. It sets no maximum.
const facilitatorMargin = 6 * time.Second

// minFacilitatedValidity also allows for the truncation of validBefore to seconds.
const minFacilitatedValidity = facilitatorMargin + time.Second

// maxShortOffer is the time up to which a seller has all of its offer before that margin.
const maxShortOffer = 8 * time.Second

// Network describes where a wallet pays, according to the cluster's manifest.
type Network struct {
	// USDC is the token's contract or mint.
	USDC api.Address
	// ChainID, TokenName and TokenVersion belong to the token's EIP-712 domain on Base.
	ChainID                 uint64
	TokenName, TokenVersion string
	IsSolanaDevnet          bool
}

// GetNetwork returns the network of the wallet's chain.
func (w *Wallet) GetNetwork() Network {
	base, network := w.client.manifest.Base, w.client.manifest.Solana
	if w.address.Chain == api.ChainBase {
		return Network{USDC: evm.New(base).GetUSDCAddress(), ChainID: base.ChainID, TokenName: base.TokenName, TokenVersion: base.TokenVersion}
	}
	return Network{USDC: solana.NewForNetwork(network).GetUSDCAddress(), IsSolanaDevnet: network == cluster.SolanaDevnet}
}

// CheckPayment is [Client.CheckPayment] for this wallet.
func (w *Wallet) CheckPayment(ctx context.Context, payment api.CheckRequest) (*api.CheckResult, error) {
	payment.PayeeWallet = cmp.Or(payment.PayeeWallet, w.payeeWallet)
	return w.client.CheckPayment(ctx, w.business, w.id, payment)
}

// WaitForDecision returns an existing payment once it is approved or signed. A rejection is a [*RefusedError].
func (w *Wallet) WaitForDecision(ctx context.Context, requestID string) (*api.Payment, error) {
	for {
		payment, err := w.GetPayment(ctx, requestID, pollWait)
		if err != nil || payment.Status == api.StatusApproved || payment.Status.IsFinal() {
			return reportVerdict(payment, wrapErrorAfterEffect(err))
		}
	}
}

// NewBoundedAuthorizationBuilder is like [Client.NewBaseAuthorizationBuilder] with the default validity, which it
// shortens to maxValidity if that is less. Up to 8 s of maxValidity come on top of the 7 s that an x402 facilitator needs.
func (w *Wallet) NewBoundedAuthorizationBuilder(maxValidity time.Duration) TransactionBuilder {
	return boundedAuthorizationBuilder{w.client, maxValidity}
}

type boundedAuthorizationBuilder struct {
	client      *Client
	maxValidity time.Duration
}

func (b boundedAuthorizationBuilder) BuildTransaction(ctx context.Context, wallet api.Address, requestID string, intent api.Intent) ([]byte, error) {
	requested := max(b.maxValidity, min(b.maxValidity, maxShortOffer)+minFacilitatedValidity)
	validity := max(min(requested, authorizationBuilder{}.getValidity(ctx)), minFacilitatedValidity)
	getBuildTerms(ctx).limitLifetime(validity - facilitatorMargin)
	return b.client.NewBaseAuthorizationBuilder(validity).BuildTransaction(ctx, wallet, requestID, intent)
}
