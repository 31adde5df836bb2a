package solana

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

func TestNativeWithdrawalIsExactlyOneTransfer(t *testing.T) {
	s, wallet := New(), api.Address{Chain: api.ChainSolana, Bytes: key{1}}
	transfer := chain.Transfer{Wallet: wallet, Payee: api.Address{Chain: api.ChainSolana, Bytes: key{2}}, Asset: &chain.Asset{Units: api.NewUnits(7)}}
	s.completeTransfer(&transfer)
	exact := s.newTransferInstruction(transfer)
	const tagAllocate = 8
	for name, instructions := range map[string][]uncompiledInstruction{
		"exact":         {exact},
		"two transfers": {exact, exact},
		"no transfer":   {{memoProgram, nil, nil}},
		"allocate":      {{systemProgram, exact.accounts, slices.Concat([]byte{tagAllocate}, exact.data[1:])}},
		"longer data":   {{systemProgram, exact.accounts, slices.Concat(exact.data, []byte{0})}},
		"third account": {{systemProgram, slices.Concat(exact.accounts, exact.accounts[:1]), exact.data}},
		"token call":    {exact, {tokenProgram, exact.accounts, []byte{tagTransfer}}},
	} {
		message := compileMessage(exact.accounts[0], instructions, [blockhashSize]byte{})
		if _, reason := s.Check(message, transfer, chain.Limits{MaxFeeLamports: LamportsPerSignature}); (reason == nil) != (name == "exact") {
			t.Errorf("%s: reason is %v", name, reason)
		}
	}
}
