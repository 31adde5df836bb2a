package ledger

import (
	"bytes"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func TestExplicitDefaultFeeIsTheSameWithdrawal(t *testing.T) {
	explicit := testWithdrawal
	explicit.MaxFee = policy.DefaultWithdrawalFeeLamports
	for _, votes := range [][2]api.Withdrawal{{testWithdrawal, explicit}, {explicit, testWithdrawal}} {
		f := newQuorumFixture(t)
		f.expect(f.call(admin1, "PUT", withdrawalPath, votes[0]), "pending")
		f.expect(f.call(admin2, "PUT", withdrawalPath, votes[1]), "ok")
		f.expect(f.call(admin3, "PUT", withdrawalPath, votes[1]), "ok")
		f.expect(f.finish(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))), "signed")
		f.expect(f.call(admin3, "PUT", withdrawalPath, votes[1]), "ok")
	}
}

func TestUnexecutableSOLWithdrawalIsRefused(t *testing.T) {
	f, withdrawal := newFixture(t), testWithdrawal
	withdrawal.Asset = api.AssetSOL
	f.expect(f.call(admin1, "PUT", withdrawalPath, withdrawal), "ok")
	transfer := chain.NewWithdrawalTransfer(f.getWallet("w").Address, &withdrawal)
	transaction := must(solana.BuildTransfer(transfer, solana.BuildOptions{ComputeUnitLimit: 0x010203}))
	transaction = bytes.Replace(transaction, []byte{3, 2, 1, 0}, []byte{0, 0, 0, 0}, 1) // The builder refuses a limit of 0.
	request := f.sign(admin1, "PUT", withdrawalPath+"/transaction", api.WithdrawalTransaction{Transaction: transaction})
	expectEqual(t, "result of the check", must(f.CheckWithdrawalTransaction(request, f.now)).Allowed, false)
	f.expect(f.submit(request), "transaction_invalid")
}
