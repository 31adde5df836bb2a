package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// The lost log removed the wallet's explicit fee cap, and then signed a fee that exhausts the fee cap of the month or the business.
func TestLostFeeCountsWheneverTheRemovalOfAFeeCapIsRepeated(t *testing.T) {
	for name, setCap := range map[string]func(*fixture){
		"month": func(f *fixture) {
			f.editScopedCaps(func(p *api.WalletPolicy) { p.MonthlyCap = new(api.Amount(highestFeeValue)) })
		},
		"business": func(f *fixture) {
			f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Amount(highestFeeValue)) }), "ok")
		},
	} {
		for _, isEditFirst := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/isEditFirst=%t", name, isEditFirst), func(t *testing.T) {
				f, lost := newFixture(t), newLostPayment("lost", 1)
				setFeeCap := func(lamports *uint64) {
					f.editScopedCaps(func(p *api.WalletPolicy) { p.DailyFeeCapLamports = lamports })
				}
				f.advance(time.Hour) // The fixture starts on the last day of a month.
				f.raiseDailyCap()
				setCap(f)
				setFeeCap(new(uint64(10_000_000)))
				f.recoverShard(logformat.Recovery{})
				if isEditFirst {
					setFeeCap(nil)
				}
				lost.Fee = 1_100_000
				f.reconcileAndUnfreeze(lost)
				if !isEditFirst {
					setFeeCap(nil)
				}
				// Another wallet or another day excludes the wallet's own daily fee cap.
				walletID := "w"
				if name == "business" {
					walletID = "other"
					f.createWallets(newWalletPolicy(), walletID)
				} else {
					f.advance(24 * time.Hour)
				}
				f.expect(f.payHighestFee(agent1, walletID, 0), "fee_cap_exceeded")

				f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
				lost.Fee = 5000
				f.reconcileAndUnfreeze(lost)
				f.expect(f.payHighestFee(agent1, walletID, 0), "signing")
			})
		}
	}
}
