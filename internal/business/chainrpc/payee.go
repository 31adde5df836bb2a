package chainrpc

import (
	"context"
	"fmt"

	bin "github.com/gagliardetto/binary"
	"github.com/gagliardetto/solana-go"
	"github.com/gagliardetto/solana-go/programs/token"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

type accountInfo struct {
	Owner solana.PublicKey
	Data  solana.Data
}

// CheckSolanaPayee returns an error if payee is a token account or a mint.
func (c *Client) CheckSolanaPayee(ctx context.Context, payee api.Address) error {
	result, err := Call[struct{ Value *accountInfo }](ctx, c, "getAccountInfo", payee.String(),
		map[string]any{"encoding": "base64", "commitment": "confirmed", "dataSlice": map[string]int{"offset": 0, "length": solanachain.PayeeDataLength}})
	if err == nil && result.Value != nil {
		return solanachain.CheckPayeeProgram(payee, result.Value.Owner, result.Value.Data.Content)
	}
	return err
}

// FetchTokenAccount returns the zero value if no token account is at address. slot is that of the server's answer.
func (c *Client) FetchTokenAccount(ctx context.Context, address chain.Account) (account token.Account, slot uint64, _ error) {
	info, err := Call[struct {
		Context struct{ Slot uint64 }
		Value   *accountInfo
	}](ctx, c, "getAccountInfo", solana.PublicKey(address), map[string]any{"encoding": "base64", "commitment": "confirmed"})
	if err == nil {
		account, err = info.Value.decodeTokenAccount(address)
	}
	return account, info.Context.Slot, err
}

// decodeTokenAccount returns the zero value if a is nil or no token account, as it is after a transfer of SOL to address.
func (a *accountInfo) decodeTokenAccount(address chain.Account) (account token.Account, _ error) {
	if a == nil || a.Owner != solana.TokenProgramID {
		return account, nil
	}
	if err := account.UnmarshalWithDecoder(bin.NewBinDecoder(a.Data.Content)); err != nil {
		return token.Account{}, fmt.Errorf("decode token account %s: %w", solana.PublicKey(address), err)
	}
	return account, nil
}

// FetchPayeeAccount is FetchTokenAccount for payee's account of asset, or of USDC if asset is nil. It returns an error unless
// payee could spend what it receives there.
func (c *Client) FetchPayeeAccount(ctx context.Context, network cluster.SolanaNetwork, payee api.Address, asset *chain.Asset) (token.Account, error) {
	if err := c.CheckSolanaPayee(ctx, payee); err != nil || asset.IsNative() {
		return token.Account{}, err
	}
	address := solanachain.NewForNetwork(network).DeriveAssetAccount(payee, asset)
	account, _, err := c.FetchTokenAccount(ctx, address)
	if account.State != token.Uninitialized {
		err = solanachain.CheckAccountOwner(payee, address, account.Owner)
	}
	return account, err
}
