package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/gagliardetto/solana-go/programs/token"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/client/x402"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/mcpserver"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const fundsCheckTimeout = 1500 * time.Millisecond

// transferObstacleCodes are the rejections of a relay that also apply to a transfer that a seller sends.
var transferObstacleCodes = []api.ProblemCode{api.ProblemInsufficientFunds, api.ProblemPayeeAccountMissing, api.ProblemTransferBlocked}

// newBuyer returns the client of fetch_paid. Only that tool fails without a source of blockhashes, because
// pay can take them from a relay.
func (s *session) newBuyer(wallet *client.Wallet, relay *client.Relay, privateSellers []string) (*x402.Client, error) {
	addresses := make([]netip.AddrPort, len(privateSellers))
	for i, text := range privateSellers {
		var err error
		if addresses[i], err = netip.ParseAddrPort(text); err != nil {
			return nil, fmt.Errorf("--private-seller is %q, expected an IP address and a port, such as 127.0.0.1:4021", text)
		}
	}
	getBlockhash, err := s.selectBlockhashSource()
	if err != nil {
		getBlockhash = func(context.Context) ([32]byte, error) { return [32]byte{}, err }
	}
	checkFunds, err := s.newFundsCheck(wallet, relay)
	return &x402.Client{
		Wallet: wallet, HTTPClient: mcpserver.NewSellerClient(addresses), RPCURL: s.getRPCURL(api.ChainSolana), GetBlockhash: getBlockhash, CheckFunds: checkFunds,
	}, err
}

type fundsCheck = func(ctx context.Context, requestID string, intent api.Intent) error

// newFundsCheck asks the RPC server of wallet's chain or else relay, and returns nil if neither is known. The check
// fails only for a transfer that is known to fail on the chain, because a purchase needs neither server.
func (s *session) newFundsCheck(wallet *client.Wallet, relay *client.Relay) (fundsCheck, error) {
	address := wallet.PayerAddress()
	rpcURL := s.getRPCURL(address.Chain)
	if rpcURL == "" {
		return newRelayFundsCheck(wallet, relay), nil
	}
	server := chainrpc.New(rpcURL)
	manifest, err := s.fetchManifest()
	return func(ctx context.Context, _ string, intent api.Intent) error {
		ctx, cancel := context.WithTimeout(ctx, fundsCheckTimeout)
		defer cancel()
		obstacle := findTransferObstacle(ctx, server, manifest, address, intent)
		if obstacle == nil ||
			address.Chain == api.ChainSolana && server.CheckBlockhashSource(ctx, manifest.Solana) != nil ||
			address.Chain == api.ChainBase && server.CheckChainID(ctx, manifest.Base.ChainID) != nil {
			return nil
		}
		return obstacle
	}, err
}

// findTransferObstacle returns nil if a read fails. An x402 transaction never creates the payee's token account.
func findTransferObstacle(ctx context.Context, server *chainrpc.Client, manifest *cluster.Manifest, wallet api.Address, intent api.Intent) error {
	balance, err := server.FetchBalance(ctx, manifest, wallet, nil)
	switch {
	case err != nil && !strings.Contains(err.Error(), "could not find account"): // A new Solana wallet has no token account.
		return nil
	case balance.Int().LtUint64(uint64(intent.Amount)):
		return fmt.Errorf("%s: wallet %s has %s USDC, and the amount is %s", api.ProblemInsufficientFunds, wallet, api.Amount(balance.Int().Uint64()), intent.Amount)
	case wallet.Chain != api.ChainSolana:
		return nil
	}
	if account, err := server.FetchPayeeAccount(ctx, manifest.Solana, intent.Payee, nil); err == nil && account.State == token.Uninitialized {
		return fmt.Errorf("%s: payee %s has no USDC account, which the seller must create", api.ProblemPayeeAccountMissing, intent.Payee)
	}
	return nil
}

func newRelayFundsCheck(wallet *client.Wallet, relay *client.Relay) fundsCheck {
	if relay == nil {
		return nil
	}
	return func(ctx context.Context, requestID string, intent api.Intent) error {
		ctx, cancel := context.WithTimeout(ctx, fundsCheckTimeout)
		defer cancel()
		_, err := wallet.NewRelayBuilder(relay).BuildTransaction(ctx, wallet.PayerAddress(), requestID, intent)
		if rejection, isRejected := errors.AsType[*client.RelayError](err); isRejected && slices.Contains(transferObstacleCodes, rejection.Code) {
			return err
		}
		return nil
	}
}
