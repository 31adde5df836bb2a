package solana

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// DeriveFee returns the Accepted.Fee of a compact transaction that Check has accepted, on any network. It needs no address
// of the wallet, which it identifies by its index in the transfer instruction.
func DeriveFee(compact []byte, intent *api.Intent, requestID string) uint64 {
	if len(compact) > 0 && compact[0] == formatStandard {
		return LamportsPerSignature
	}
	placeholders := chain.Transfer{
		Wallet: api.Address{Bytes: key{1}}, Source: chain.Account{2}, Destination: chain.Account{3}, Payee: intent.Payee, Amount: intent.Amount,
	}
	var c checker
	if transaction, err := New().Expand(compact, placeholders, requestID); err != nil || c.decode(transaction) != nil {
		return 0
	}
	walletIndex, funderIndex := -1, -1
	for _, instruction := range c.instructions[:c.instructionCount] {
		getAccount := func(position int) int {
			if position >= len(instruction.accountIndexes) {
				return -1
			}
			return int(instruction.accountIndexes[position])
		}
		switch program := c.getKey(instruction.programIndex); {
		case program == tokenProgram && len(instruction.data) > 0 && instruction.data[0] == tagTransferChecked:
			walletIndex = getAccount(3)
		case program == tokenProgram:
			walletIndex = getAccount(2)
		case program == systemProgram:
			walletIndex = getAccount(0)
		case program == associatedTokenProgram:
			funderIndex = getAccount(0)
		case program == computeBudgetProgram:
			c.budget.apply(instruction.data)
		}
	}
	if walletIndex < 0 {
		return 0
	}
	c.transfer.Wallet.Bytes = c.getKey(byte(walletIndex))
	c.isRentPaidByWallet = funderIndex >= 0 && c.getKey(byte(funderIndex)) == c.transfer.Wallet.Bytes
	fee, _ := c.checkCost(^uint64(0))
	return fee
}
