package evm

import (
	"bytes"

	"github.com/cuvane/cuvane/api"
)

// The rules in this file refuse a transaction that fails in every state of the chain. Its signature
// would count against the wallet's caps without ever moving money.

const (
	// These make up the intrinsic cost of a call (EIP-2028).
	gasPerTransaction = 21_000
	gasPerZeroByte    = 4
	gasPerNonzeroByte = 16
	// minTransferGas is a lower bound for any token contract: it changes two cold storage slots
	// (EIP-2929), and logs three topics and one word.
	minTransferGas = 2*5000 + 4*375 + 8*wordSize
	// minUSDCExtraGas is what USDC adds to that. Its proxy reads two cold slots, for its admin and its implementation, and calls a
	// cold account, which reads whether transfers are paused. No estimate is lower, so the floor refuses none.
	minUSDCExtraGas = 3*2100 + 2600
)

// checkReceivable refuses the payees for which the USDC contract always reverts.
func (c *Chain) checkReceivable(payee api.Address) *api.Reason {
	if payee == c.token || payee == (api.Address{Chain: api.ChainBase}) {
		return newReason(api.ReasonTransactionInvalid, "payee %s is the zero address or the token contract, which cannot receive USDC", payee)
	}
	return nil
}

func (c *call) checkExecutable(hasUSDCGasFloor bool) *api.Reason {
	zeroCount := bytes.Count(c.Data, []byte{0})
	minGas := uint64(gasPerTransaction + zeroCount*gasPerZeroByte + (len(c.Data)-zeroCount)*gasPerNonzeroByte + minTransferGas)
	switch {
	case c.isNative() && c.GasLimit < gasPerTransaction:
		return newReason(api.ReasonTransactionInvalid, "gas limit is %d, but no transaction executes in less than %d", c.GasLimit, gasPerTransaction)
	case !c.isNative() && c.GasLimit < minGas:
		return newReason(api.ReasonTransactionInvalid, "gas limit is %d, but no token transfer executes in less than %d; 100000 is enough for USDC", c.GasLimit, minGas)
	case c.MaxFeePerGas.IsZero():
		return newReason(api.ReasonTransactionInvalid, "maxFeePerGas is 0, expected at least the chain's base fee")
	case hasUSDCGasFloor && c.GasLimit < minGas+minUSDCExtraGas:
		return newReason(api.ReasonTransactionInvalid, "gas limit is %d, but no USDC transfer executes in less than %d; 65000 is enough for any payee", c.GasLimit, minGas+minUSDCExtraGas)
	}
	return nil
}

// checkExecutable requires an authorization that check accepted, whose times therefore fit 64 bits.
func (a *authorization) checkExecutable(bool) *api.Reason {
	if a.validAfter.Uint64()+1 == a.validBefore.Uint64() {
		return newReason(api.ReasonTransactionInvalid, "no second lies strictly between message.validAfter %s and message.validBefore %s", &a.validAfter, &a.validBefore)
	}
	return nil
}
