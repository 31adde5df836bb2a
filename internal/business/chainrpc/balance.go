package chainrpc

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

var balanceOfSelector = crypto.Keccak256([]byte("balanceOf(address)"))[:4]

// FetchBalance returns how much of asset, or of USDC if asset is nil, wallet holds in a recent block.
func (c *Client) FetchBalance(ctx context.Context, manifest *cluster.Manifest, wallet api.Address, asset *chain.Asset) (api.Units, error) {
	switch {
	case wallet.Chain == api.ChainSolana:
		account := api.Address{Chain: api.ChainSolana, Bytes: solana.NewForNetwork(manifest.Solana).DeriveAssetAccount(wallet, asset)}
		return c.fetchSolanaBalance(ctx, account, asset.IsNative())
	case asset == nil:
		return c.fetchBaseTokenBalance(ctx, wallet, evm.New(manifest.Base).GetUSDCAddress())
	case asset.IsNative():
		return c.fetchETHBalance(ctx, wallet)
	}
	return c.fetchBaseTokenBalance(ctx, wallet, asset.Token)
}

// FetchLamports returns account's balance with the slot that it is from.
func (c *Client) FetchLamports(ctx context.Context, account api.Address) (lamports, slot uint64, _ error) {
	result, err := Call[struct {
		Context struct{ Slot uint64 }
		Value   uint64
	}](ctx, c, "getBalance", account.String(), map[string]any{"commitment": "confirmed"})
	return result.Value, result.Context.Slot, err
}

func (c *Client) fetchSolanaBalance(ctx context.Context, account api.Address, isNative bool) (api.Units, error) {
	if isNative {
		lamports, _, err := c.FetchLamports(ctx, account)
		return api.NewUnits(lamports), err
	}
	// getTokenAccountBalance answers with an error for a wallet that has never held the token.
	tokenAccount, _, err := c.FetchTokenAccount(ctx, account.Bytes)
	return api.NewUnits(tokenAccount.Amount), err
}

func (c *Client) fetchETHBalance(ctx context.Context, wallet api.Address) (api.Units, error) {
	balance, err := Call[hexutil.U256](ctx, c, "eth_getBalance", wallet.String(), "latest")
	return api.Units(balance), err
}

func (c *Client) fetchBaseTokenBalance(ctx context.Context, wallet, token api.Address) (balance api.Units, _ error) {
	data := hexutil.Bytes(slices.Concat(balanceOfSelector, encodeAddress(wallet)))
	result, err := Call[hexutil.Bytes](ctx, c, "eth_call", map[string]any{"to": token.String(), "data": data}, "latest")
	if err != nil {
		return balance, err
	}
	return decodeTokenBalance(token, result)
}

// FetchBaseUSDCBalance returns wallet's balance with the number of the block that it is from. It needs Multicall3.
func (c *Client) FetchBaseUSDCBalance(ctx context.Context, manifest *cluster.Manifest, wallet api.Address) (balance api.Units, block uint64, _ error) {
	result, block, err := c.CallContractWithBlock(ctx, manifest.Base.Token, slices.Concat(balanceOfSelector, encodeAddress(wallet)))
	if err != nil {
		return balance, 0, err
	}
	balance, err = decodeTokenBalance(evm.New(manifest.Base).GetUSDCAddress(), result)
	return balance, block, err
}

func decodeTokenBalance(token api.Address, result []byte) (balance api.Units, _ error) {
	if len(result) != common.HashLength {
		return balance, fmt.Errorf("%s is not a token: balanceOf returned %d bytes, expected %d", token, len(result), common.HashLength)
	}
	return api.Units(*balance.Int().SetBytes(result)), nil
}
