package relay

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestHoldSurvivesAPowerLoss(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		must(f.requestPreflight("first", 60*api.Dollar))
		f.losePower()
		f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
		must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
		f.advanceUntilIdle()
		must(0, f.store.syncChanges())
		f.losePower()
		f.expectCode("", getProblemCode(f.requestPreflight("third", 40*api.Dollar)))
	})
}

func TestSeveralBusinessesLeaveGasForOthers(t *testing.T) {
	const feeCount, businessCount = 2000, 20
	f := newFixture(t, api.ChainBase)
	f.setGasBalance(feeCount * f.getFee())
	claimedCount := 0
	for index := range businessCount {
		f.wallet = f.proveWallet(fmt.Sprint("business-", index), f.wallet.Address, 1, 2, 3)
		account := must(f.loadAccount(f.wallet.Business))
		for f.claimGas(&delivery{account: account}, f.getFee(), feeCount*f.getFee()) == nil {
			claimedCount++
		}
	}
	if freeCount := feeCount - claimedCount; freeCount < feeCount/25 {
		t.Errorf("%d businesses leave %d of %d fees, expected at least %d", businessCount, freeCount, feeCount, feeCount/25)
	}
	f.wallet = f.proveWallet("other", f.wallet.Address, 1, 2, 3)
	f.expectCode("", getProblemCode(f.requestPreflight("order", 1)))
}
