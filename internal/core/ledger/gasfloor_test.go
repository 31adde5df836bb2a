package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestOwnBytesWithAGasLimitThatUSDCExceedsAreInvalid(t *testing.T) {
	base, payee := evm.New(testManifest.Base), api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}
	for _, test := range []struct {
		version  logformat.EntryVersion
		gasLimit uint64
		expected string
	}{{4, 34_000, "signing"}, {5, 34_000, "transaction_invalid"}, {5, 41_000, "transaction_invalid"}, {5, 43_000, "signing"}} {
		f, document := newEmptyFixture(t, 1), newWalletPolicy()
		f.mirror, f.store.Chains, f.entryVersion = nil, map[api.Chain]chain.Chain{api.ChainBase: base}, test.version
		document.Payees = []api.Address{payee}
		f.call(platform, "PUT", "", newBusinessPolicy())
		f.createWallets(document, "w")
		buildTransaction := func(transfer chain.Transfer, nonce uint64) []byte {
			return must(base.BuildTransaction(transfer, evm.TransactionOptions{Nonce: nonce, GasLimit: test.gasLimit, MaxFeePerGas: 1}))
		}
		wallet, intent := f.getWallet("w").Address, api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: 1}
		request := api.PaymentRequest{Intent: intent, Transaction: buildTransaction(chain.Transfer{Wallet: wallet, Payee: payee, Amount: 1}, 0)}
		f.expect(f.put(agent1, "a", request), test.expected)

		for asset, expected := range map[string]string{api.AssetUSDC: test.expected, api.AssetETH: "signing", "0x2222222222222222222222222222222222222222": "signing"} {
			withdrawal, path := api.Withdrawal{Asset: asset, Payee: payee, Units: api.NewUnits(5)}, withdrawalPath+asset
			f.expect(f.call(admin1, "PUT", path, withdrawal), "ok")
			transaction := buildTransaction(chain.NewWithdrawalTransfer(wallet, &withdrawal), 1)
			f.expect(f.call(admin1, "PUT", path+"/transaction", api.WithdrawalTransaction{Transaction: transaction}), expected)
		}
	}
}
