package display

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// MinFundingConfirmations is the fewest confirmations of a wallet's key with which one dishonest operator cannot block its funds.
const MinFundingConfirmations = client.MinFundingConfirmations

// GetFundingAddress returns wallet's address, or the zero address until it has MinFundingConfirmations.
func GetFundingAddress(wallet *api.Wallet) api.Address {
	if cluster.OperatorCount-len(wallet.UnconfirmedOperators) < MinFundingConfirmations {
		return api.Address{}
	}
	return wallet.Address
}

// minFees holds the fee of one signature on Solana, and that of a transaction's intrinsic gas at 1 wei on Base.
var minFees = map[api.Chain]uint64{api.ChainSolana: solana.LamportsPerSignature, api.ChainBase: 21_000}

// IsFeeCapExhausted reports whether the daily fee cap refuses every payment whose fee wallet would pay.
func IsFeeCapExhausted(wallet *api.Wallet) bool {
	return wallet.Budget.Fees != nil && wallet.Budget.Fees.Remaining < minFees[wallet.Chain]
}
