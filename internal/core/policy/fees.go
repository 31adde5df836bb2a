package policy

import (
	"math"
	"math/bits"

	"github.com/cuvane/cuvane/api"
)

// The default daily fee cap is the wallet's smallest dollar cap at a fixed exchange rate, plus an
// allowance that lets a wallet with a tiny cap pay at all. Verdicts depend on these values, so they
// change only with a new entry version. journal/fee-cap.md gives the reasons.
const (
	lamportsPerMicroDollar = 5           // $200 for one SOL
	weiPerMicroDollar      = 250_000_000 // $4,000 for one ETH
	// feeAllowanceCount is the number of payments at the policy's highest fee that the allowance covers.
	feeAllowanceCount = 10
)

// SetsFeeCap reports whether document has an explicit daily fee cap.
func SetsFeeCap(document *api.WalletPolicy) bool {
	return document.DailyFeeCapLamports != nil || document.DailyFeeCapWei != nil
}

// ComputeFeeBudget returns the state of a wallet's daily fee cap, given the fees of the payments that
// it sealed today and of those that it has reserved.
func ComputeFeeBudget(business *Business, wallet *Wallet, walletChain api.Chain, sealed, reserved uint64) api.FeeBudget {
	limit := computeFeeCap(business, wallet, walletChain)
	return api.FeeBudget{DailyCap: limit, Signed: sealed, Reserved: reserved, Remaining: computeRemainder(limit, sealed, reserved)}
}

// getFeeTerms returns, in lamports or wei, the explicit daily fee cap or nil, one micro-dollar, and the limit for one payment.
func getFeeTerms(wallet *Wallet, walletChain api.Chain) (explicit *uint64, rate, maxFee uint64) {
	if walletChain == api.ChainBase {
		return wallet.DailyFeeCapWei, weiPerMicroDollar, getOrDefault(wallet.MaxFeeWei, DefaultMaxFeeWei)
	}
	return wallet.DailyFeeCapLamports, lamportsPerMicroDollar, getOrDefault(wallet.MaxFeeLamports, DefaultMaxFeeLamports)
}

func findSmallestCap(business *Business, wallet *Wallet) api.Amount {
	smallestCap := wallet.DailyCap
	for _, limit := range business.GetSharedLimits(wallet.Group) {
		smallestCap = min(smallestCap, getOrDefault(limit, smallestCap))
	}
	return min(smallestCap, getOrDefault(wallet.MonthlyCap, smallestCap), getOrDefault(wallet.Rolling24HourCap, smallestCap))
}

func computeFeeCap(business *Business, wallet *Wallet, walletChain api.Chain) uint64 {
	explicit, rate, maxFee := getFeeTerms(wallet, walletChain)
	if explicit != nil {
		return *explicit
	}
	return addSaturating(multiplySaturating(uint64(findSmallestCap(business, wallet)), rate), multiplySaturating(maxFee, feeAllowanceCount))
}

func multiplySaturating(a, b uint64) uint64 {
	if high, low := bits.Mul64(a, b); high == 0 {
		return low
	}
	return math.MaxUint64
}
