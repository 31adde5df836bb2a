package chainrpc

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// BalanceBatchSize is the most owners in one call of FetchUSDCBalances. It is the limit of Solana's getMultipleAccounts.
const BalanceBatchSize = 100

// BlockSelector names the state that a call reads, in the terms of one chain.
type BlockSelector string

// FinalizedSlot selects Solana's latest finalized slot.
const FinalizedSlot BlockSelector = "finalized"

// SelectRecentBlock selects the latest block on Base, and the latest confirmed slot on Solana.
func SelectRecentBlock(chain api.Chain) BlockSelector {
	if chain == api.ChainBase {
		return "latest"
	}
	return "confirmed"
}

// SelectBaseBlock selects a block by its number. A server that is no archive has only the state of recent ones.
func SelectBaseBlock(number uint64) BlockSelector { return BlockSelector(hexutil.EncodeUint64(number)) }

// FetchUSDCBalances returns the balances of 1 to BalanceBatchSize owners on one chain, with the block or slot that all are from.
// On Solana a balance is that of the associated token account, and zero if that does not exist. Base needs Multicall3.
func (c *Client) FetchUSDCBalances(ctx context.Context, manifest *cluster.Manifest, owners []api.Address, at BlockSelector) (_ []api.Amount, block uint64, _ error) {
	if owners[0].Chain == api.ChainBase {
		return c.fetchBaseUSDCBalances(ctx, manifest.Base, owners, at)
	}
	network, accounts := solanachain.NewForNetwork(manifest.Solana), make([]api.Address, len(owners))
	for i, owner := range owners {
		accounts[i] = api.Address{Chain: api.ChainSolana, Bytes: network.DeriveAccount(owner)}
	}
	result, err := Call[struct {
		Context struct{ Slot uint64 }
		Value   []*accountInfo
	}](ctx, c, "getMultipleAccounts", accounts, map[string]any{"encoding": "base64", "commitment": at})
	if err != nil {
		return nil, 0, err
	}
	if len(result.Value) != len(owners) {
		return nil, 0, fmt.Errorf("getMultipleAccounts returned %d accounts, expected %d", len(result.Value), len(owners))
	}
	balances := make([]api.Amount, len(owners))
	for i, info := range result.Value {
		account, err := info.decodeTokenAccount(accounts[i].Bytes)
		if err != nil {
			return nil, 0, err
		}
		balances[i] = api.Amount(account.Amount)
	}
	return balances, result.Context.Slot, nil
}

func (c *Client) fetchBaseUSDCBalances(ctx context.Context, settings cluster.BaseSettings, owners []api.Address, at BlockSelector) (_ []api.Amount, block uint64, _ error) {
	calls := make([]ContractCall, len(owners))
	for i, owner := range owners {
		calls[i] = ContractCall{Target: common.Address(settings.Token), CallData: slices.Concat(balanceOfSelector, encodeAddress(owner))}
	}
	outputs, block, err := c.aggregateCalls(ctx, calls, at)
	if err != nil {
		return nil, 0, err
	}
	token, balances := evm.New(settings).GetUSDCAddress(), make([]api.Amount, len(owners))
	for i, output := range outputs {
		units, err := decodeTokenBalance(token, output)
		if err != nil {
			return nil, 0, err
		}
		if !units.Int().IsUint64() {
			return nil, 0, fmt.Errorf("balanceOf returned %s for %s, expected at most %d", units, owners[i], uint64(math.MaxUint64))
		}
		balances[i] = api.Amount(units.Int().Uint64())
	}
	return balances, block, nil
}
