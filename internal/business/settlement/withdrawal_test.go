package settlement

import (
	"testing"

	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
)

func TestWithdrawalIsFoundInTheAccountOfItsAsset(t *testing.T) {
	wallet, mint := solanaTransfer.Wallet, solana.PublicKey{7}
	tokenAccount, _, _ := solana.FindAssociatedTokenAddress(wallet.Bytes, mint)
	for asset, account := range map[string]string{api.AssetSOL: wallet.String(), mint.String(): tokenAccount.String()} {
		withdrawal := &api.Withdrawal{Asset: asset, Payee: solanaTransfer.Payee, Units: api.NewUnits(5)}
		transfer := chain.NewWithdrawalTransfer(wallet, withdrawal)
		payment := newPayment(transfer, must(solanachain.BuildTransfer(transfer, solanachain.BuildOptions{})), 64)
		payment.Withdrawal = withdrawal
		m := newMockSolana(wallet)
		m.executeMessage(payment.Transaction, 1, nil)
		m.methods["getSignaturesForAddress"] = func(parameters []any) any {
			if parameters[0] == account {
				return m.history
			}
			return []object{}
		}
		expectOutcome(t, must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil)), payment, wallet, Settled)
	}
}
