package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestReservedFeeOfAnExemptWalletLeavesTheBusinessFeeCap(t *testing.T) {
	f, document := newFixture(t), newWalletPolicy()
	f.createWallets(document, "other")
	document.DailyFeeCapLamports = new(uint64(1_000_000))
	f.createWallets(document, "explicit")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Amount(highestFeeValue)) }), "ok")
	f.useFeeCap(agent1, 0, 10)
	f.expect(f.payHighestFee(agent1, "explicit", 0), "signing")
	f.expect(f.payHighestFee(agent1, "other", 0), "signing")
	f.expect(f.payHighestFee(agent1, "other", 0), "fee_cap_exceeded")
}
