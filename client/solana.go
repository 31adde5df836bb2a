package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// SolanaTransfer is the [TransactionBuilder] for Solana. It builds a v0 message with the
// request ID as its memo, so two payments of one amount under one blockhash have different bytes.
type SolanaTransfer struct {
	// RPCURL names the Solana server that supplies blockhashes, and shows that the payee still owns its token account.
	RPCURL string
	// GetBlockhash replaces that server's blockhashes. Without RPCURL the builder reads no chain, so the caller checks the payee.
	GetBlockhash func(ctx context.Context) ([32]byte, error)
	// FeePayer pays the fee and any rent, and must also sign. The zero value means the wallet.
	FeePayer api.Address
	// CreatePayeeAccount creates the payee's USDC account unless it exists. Its rent of 2,039,280
	// lamports counts toward the policy's max_fee_lamports when the wallet pays it.
	CreatePayeeAccount bool
	// WalletPaysRent makes the wallet fund that account instead of FeePayer.
	WalletPaysRent bool
	// ComputeUnitLimit and ComputeUnitPrice, in micro-lamports, are set unless they are zero.
	ComputeUnitLimit uint32
	ComputeUnitPrice uint64
	// Memo, unless it is empty, replaces the request ID as the memo. The transfer then lists one more read-only
	// account, which derives from the request ID and keeps the bytes of two payments distinct.
	Memo string
	// OmitsMemo leaves the memo out. The transfer then has the same additional account as with Memo.
	OmitsMemo bool
}

// solanaNetworkKey is the context key of the cluster's Solana network. The context carries it so that
// it also reaches a SolanaTransfer inside a caller's own builder.
type solanaNetworkKey struct{}

// BuildTransaction implements [TransactionBuilder]. It uses the USDC mint of the cluster if ctx comes
// from [Wallet.Pay] or [Wallet.StartPayment], and that of mainnet otherwise.
func (t SolanaTransfer) BuildTransaction(ctx context.Context, wallet api.Address, requestID string, intent api.Intent) ([]byte, error) {
	network, _ := ctx.Value(solanaNetworkKey{}).(cluster.SolanaNetwork)
	transfer, server := newTransfer(ctx, wallet, intent), rpcServer(t.RPCURL)
	if t.RPCURL == "" && t.GetBlockhash == nil {
		return nil, errors.New("SolanaTransfer.RPCURL is empty and GetBlockhash is nil")
	}
	if t.RPCURL != "" {
		if _, err := server.checkPayee(ctx, network, transfer); err != nil {
			return nil, err
		}
	}
	if t.GetBlockhash == nil {
		t.GetBlockhash = func(ctx context.Context) ([32]byte, error) { return server.fetchBlockhash(ctx, network) }
	}
	blockhash, err := t.GetBlockhash(ctx)
	if err != nil {
		return nil, fmt.Errorf("get a blockhash: %w", err)
	}
	var reference [sha256.Size]byte
	memo := cmp.Or(t.Memo, requestID)
	if t.OmitsMemo {
		memo = ""
	}
	if t.Memo != "" || t.OmitsMemo {
		reference = sha256.Sum256(fmt.Appendf(nil, "cuvane-reference-v1\n%s\n%s", wallet, requestID))
	}
	return solana.BuildTransfer(transfer, solana.BuildOptions{
		Blockhash:          blockhash,
		Network:            network,
		Memo:               memo,
		Reference:          reference,
		FeePayer:           t.FeePayer,
		CreatePayeeAccount: t.CreatePayeeAccount,
		WalletPaysRent:     t.WalletPaysRent,
		ComputeUnitLimit:   t.ComputeUnitLimit,
		ComputeUnitPrice:   t.ComputeUnitPrice,
	})
}
