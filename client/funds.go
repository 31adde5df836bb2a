package client

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
)

const (
	fundsCheckTimeout = 1500 * time.Millisecond
	balanceOfSelector = "0x70a08231"
)

// ErrFundsAreHeld is the error of [Wallet.CheckFunds] if the balance covers a payment only without the wallet's other open payments.
var ErrFundsAreHeld = errors.New("other payments of the wallet hold its funds")

// FundsSource is what [Wallet.CheckFunds] asks: the RPC server of the wallet's chain or, if RPCURL is empty, Relay.
type FundsSource struct {
	RPCURL string
	Relay  *Relay
}

// CheckFunds returns an error if a transfer that a seller sends is known to fail on the chain. Such a transfer never creates
// the payee's token account. heldAmount is the sum of the caller's other payments that may not be on the chain yet.
// A purchase needs no source, so one that is absent, fails or takes over 1.5 s gives no error.
func (w *Wallet) CheckFunds(ctx context.Context, source FundsSource, requestID string, intent api.Intent, heldAmount api.Amount) error {
	ctx, cancel := context.WithTimeout(ctx, fundsCheckTimeout)
	defer cancel()
	if source.RPCURL != "" {
		server := rpcServer(source.RPCURL)
		if obstacle := w.findTransferObstacle(ctx, server, intent, heldAmount); obstacle != nil && w.isServerUsable(ctx, server) {
			return obstacle
		}
	} else if source.Relay != nil {
		return w.findRelayObstacle(ctx, source.Relay, requestID, intent)
	}
	return nil
}

func (w *Wallet) findTransferObstacle(ctx context.Context, server rpcServer, intent api.Intent, heldAmount api.Amount) error {
	isAccountMissing := make(chan bool, 1)
	go func() {
		if w.address.Chain != api.ChainSolana {
			isAccountMissing <- false
			return
		}
		hasAccount, err := server.checkPayee(ctx, w.client.manifest.Solana, chain.Transfer{Payee: intent.Payee})
		isAccountMissing <- err == nil && !hasAccount
	}()
	balance, isKnown := w.fetchBalance(ctx, server)
	switch {
	case !isKnown:
	case balance < intent.Amount:
		return fmt.Errorf("%s: wallet %s has %s USDC, and the amount is %s", api.ProblemInsufficientFunds, w.PayerAddress(), balance, intent.Amount)
	case <-isAccountMissing:
		return fmt.Errorf("%s: payee %s has no USDC account, which the seller must create", api.ProblemPayeeAccountMissing, intent.Payee)
	case balance-intent.Amount < heldAmount:
		return ErrFundsAreHeld
	}
	return nil
}

func (w *Wallet) fetchBalance(ctx context.Context, server rpcServer) (balance api.Amount, isKnown bool) {
	address := w.PayerAddress()
	if address.Chain == api.ChainBase {
		data := fmt.Sprintf("%s%064s", balanceOfSelector, strings.ToLower(strings.TrimPrefix(address.String(), "0x")))
		result, _ := callRPC[string](ctx, server, "eth_call", map[string]any{"to": w.GetNetwork().USDC, "data": data}, "latest")
		return parseBalance(strings.TrimPrefix(result, "0x"), 16)
	}
	account := api.Address{Chain: api.ChainSolana, Bytes: solana.NewForNetwork(w.client.manifest.Solana).DeriveAssetAccount(address, nil)}
	result, err := callRPC[struct {
		Value struct {
			Amount string `json:"amount"`
		} `json:"value"`
	}](ctx, server, "getTokenAccountBalance", account, map[string]any{"commitment": "confirmed"})
	if err != nil {
		return 0, strings.Contains(err.Error(), "could not find account") // A new wallet has no token account.
	}
	return parseBalance(result.Value.Amount, 10)
}

func parseBalance(text string, base int) (balance api.Amount, isValid bool) {
	units, isValid := new(big.Int).SetString(text, base)
	if !isValid || !units.IsUint64() {
		return 0, false
	}
	return api.Amount(units.Uint64()), true
}

// isServerUsable reports whether server has the cluster's network and, on Solana, is current.
func (w *Wallet) isServerUsable(ctx context.Context, server rpcServer) bool {
	if w.address.Chain == api.ChainSolana {
		return server.checkSolanaServer(ctx, w.client.manifest.Solana) == nil
	}
	chainID, _ := callRPC[string](ctx, server, "eth_chainId")
	return strings.EqualFold(chainID, fmt.Sprintf("%#x", w.client.manifest.Base.ChainID))
}

// findRelayObstacle returns the rejections of a preflight that also apply to a transfer that a seller sends.
func (w *Wallet) findRelayObstacle(ctx context.Context, relay *Relay, requestID string, intent api.Intent) error {
	request := &api.PreflightRequest{RequestID: requestID, Intent: intent}
	request.Intent.Description = ""
	err := w.callRelay(ctx, relay, "v1/preflight", &request.Wallet, request, new(api.PreflightResult))
	if rejection, isRejected := errors.AsType[*RelayError](err); isRejected {
		switch rejection.Code {
		case api.ProblemInsufficientFunds, api.ProblemPayeeAccountMissing, api.ProblemTransferBlocked:
			return err
		case api.ProblemOverloaded: // The relay holds the amount of each preflight that it passes.
			return ErrFundsAreHeld
		}
	}
	return nil
}
