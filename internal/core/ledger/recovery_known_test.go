package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func (f *fixture) checkBusinessTotal(expected api.Amount) error {
	if actual := f.loadBusiness("acme").signed.Get(f.now); actual != expected {
		return fmt.Errorf("the business's total is %d, expected %d", actual, expected)
	}
	return nil
}

// The lost entries raised the wallet's cap of 1000, signed 1500, and lowered it again.
func TestPaymentsUnderALostTemporaryCapCountAgainstTheBusiness(t *testing.T) {
	f := newFixture(t)
	f.recoverAfter(time.Hour)
	for _, id := range listIDs("lost", 15) {
		f.expectUnknownOutcome(f.reserve(id, 100))
	}
	knownbug.ExpectFailure(t, f.checkBusinessTotal(1500))
}

func TestRestoredCapChargesNoSurvivingPaymentAgain(t *testing.T) {
	f := newFixture(t)
	f.expect(f.finish(f.reserve("surviving", 100)), "signed")
	f.recoverAfter(time.Second)
	if err := f.checkBusinessTotal(100); err != nil {
		t.Fatal(err)
	}
	for _, dailyCap := range []api.Amount{1, 1000} {
		f.expect(f.editWallet(func(p *api.WalletPolicy) { p.DailyCap = dailyCap }), "ok")
	}
	knownbug.ExpectFailure(t, f.checkBusinessTotal(100))
}
