package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// countingChain counts the calls of DeriveAccount.
type countingChain struct {
	chain.Chain
	derivationCount int
}

func (c *countingChain) DeriveAccount(owner api.Address) chain.Account {
	c.derivationCount++
	return c.Chain.DeriveAccount(owner)
}

func TestCachedAccountsEqualDerivedOnes(t *testing.T) {
	const transferCount = 500
	solanaChain, random := testChains[api.ChainSolana], rand.New(rand.NewPCG(1, 0))
	for _, payeeCount := range []int{1, state.MaxCachedPayeeCount, state.MaxCachedPayeeCount + 1, 4 * state.MaxCachedPayeeCount} {
		counter := &countingChain{Chain: solanaChain}
		w := &state.Wallet{WalletRecord: state.WalletRecord{Chain: counter, Address: newPayee(0)}}
		for range transferCount {
			intent := api.Intent{Payee: newPayee(random.IntN(payeeCount)), Amount: 7}
			expectEqual(t, "transfer", w.MakeTransfer(&intent), chain.Transfer{
				Wallet: w.Address, Payee: intent.Payee, Amount: intent.Amount,
				Source: solanaChain.DeriveAccount(w.Address), Destination: solanaChain.DeriveAccount(intent.Payee),
			})
		}
		expectEqual(t, "cached payee count", len(w.Accounts.Payees), min(payeeCount, state.MaxCachedPayeeCount))
		if payeeCount <= state.MaxCachedPayeeCount {
			expectEqual(t, "derivation count", counter.derivationCount, 1+payeeCount)
		}
	}
}

// A cached wallet gets its address later, and must not keep an account that was derived before then.
func TestAccountsAreCachedOnlyForTheWalletsChain(t *testing.T) {
	solanaChain, payee := testChains[api.ChainSolana], newPayee(1)
	w := &state.Wallet{WalletRecord: state.WalletRecord{Chain: solanaChain}}
	w.MakeTransfer(&api.Intent{Payee: payee})
	w.MakeTransfer(&api.Intent{})
	w.Address = newPayee(0)
	w.MakeTransfer(&api.Intent{Payee: api.Address{Chain: api.ChainBase, Bytes: payee.Bytes}})
	expectEqual(t, "cached payee count", len(w.Accounts.Payees), 0)
	expectEqual(t, "source", w.MakeTransfer(&api.Intent{Payee: payee}).Source, solanaChain.DeriveAccount(w.Address))
}
