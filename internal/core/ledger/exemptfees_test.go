package ledger

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestReservedFeeOfAnExemptWalletLeavesTheBusinessFeeCap(t *testing.T) {
	f, document := newFixture(t), newWalletPolicy()
	f.createWallets(document, "other")
	document.DailyFeeCapLamports = new(uint64(1_000_000))
	f.createWallets(document, "explicit")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Amount(highestFeeValue)) }), "ok")
	f.useFeeCap(agent1, 0, 10)
	f.expect(f.payHighestFee(agent1, "explicit", 0), "signing")
	var violation error
	if outcome := f.payHighestFee(agent1, "other", 0); outcome.Open == nil {
		f.expect(outcome, "fee_cap_exceeded")
		violation = errors.New("the reserved fee of a wallet with its own fee cap has used up that of the business")
	}
	knownbug.ExpectFailure(t, violation)
}
