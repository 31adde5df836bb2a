package cli

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

var errNothingToWithdraw = errors.New("nothing to withdraw")

// resolveAllUnits returns the quantity that --all stands for. If requestID already has a payment, that is the
// payment's quantity, so that a repeated command resumes it.
func (s *session) resolveAllUnits(wallet *client.Wallet, walletID, requestID string, options *withdrawOptions) (api.Units, error) {
	payment, err := wallet.GetPayment(s.ctx, requestID, 0)
	if err == nil && payment.HasUnknownOutcome() {
		return api.Units{}, getVerdict(payment)
	}
	if err == nil && payment.Withdrawal != nil {
		return payment.Withdrawal.Units, nil
	}
	if problem, ok := errors.AsType[*api.Problem](err); err != nil && (!ok || problem.Code != api.ProblemNotFound) {
		return api.Units{}, err
	}
	return s.fetchWithdrawableUnits(walletID, wallet.PayerAddress(), options)
}

// fetchWithdrawableUnits returns the wallet's balance less the fee, or an error if that is not positive.
func (s *session) fetchWithdrawableUnits(walletID string, wallet api.Address, options *withdrawOptions) (api.Units, error) {
	if options.rpcURL != "" && wallet.Chain == api.ChainBase {
		if _, err := s.waitForNextNonce(s.ctx, chainrpc.New(options.rpcURL), walletID, wallet); err != nil {
			return api.Units{}, err
		}
	} else if options.rpcURL != "" {
		if err := s.waitForSolanaWithdrawal(s.ctx, chainrpc.New(options.rpcURL), walletID, options); err != nil {
			return api.Units{}, err
		}
	}
	withdrawal := &options.withdrawal
	balance, err := s.fetchBalance(options.rpcURL, wallet, chain.NewAsset(withdrawal))
	if err != nil {
		return api.Units{}, fmt.Errorf("read the wallet's balance of %s: %w", withdrawal.Asset, err)
	}
	units, reserve := balance.Int(), getFeeReserve(withdrawal)
	if !units.GtUint64(reserve) {
		return api.Units{}, fmt.Errorf("%w: the balance is %s units of %s, and the fee needs %d", errNothingToWithdraw, balance, withdrawal.Asset, reserve)
	}
	return api.Units(*units.SubUint64(units, reserve)), nil
}

// getFeeReserve returns how many units of the withdrawal's asset the wallet must keep to pay the fee.
func getFeeReserve(withdrawal *api.Withdrawal) uint64 {
	switch withdrawal.Asset {
	case api.AssetSOL:
		return solana.LamportsPerSignature
	case api.AssetETH:
		return policy.GetWithdrawalLimits(withdrawal, 0).MaxFeeWei
	}
	return 0
}

// fetchBalance asks a development cluster's verifier if rpcURL is empty.
func (s *session) fetchBalance(rpcURL string, wallet api.Address, asset *chain.Asset) (api.Units, error) {
	if rpcURL == "" {
		if asset != nil {
			return api.Units{}, errors.New("a development cluster's verifier holds only USDC: pass --rpc-url")
		}
		balance, err := chainapi.NewClient(s.profile.VerifierURL).GetBalance(s.ctx, wallet)
		return api.NewUnits(uint64(balance)), err
	}
	manifest, err := s.fetchManifest()
	if err != nil {
		return api.Units{}, err
	}
	return chainrpc.New(rpcURL).FetchBalance(s.ctx, manifest, wallet, asset)
}
