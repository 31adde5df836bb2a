package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestAuthorizationAloneEndsALostWithdrawal(t *testing.T) {
	f := newFixture(t)
	f.recoverAfter(time.Hour)
	f.expect(f.editBusiness(func(*api.BusinessPolicy) {}), "ok")
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	result := must(f.CheckWithdrawalTransaction(f.signWithdrawal(admin1, testWithdrawal, 1), f.now))
	if result.Allowed || result.Reason.Code != api.ReasonOutcomeUnknown {
		t.Errorf("the dry run gave %+v, expected outcome_unknown", result)
	}
	f.expectUnknownOutcome(f.getPayment("out"))

	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.expectUnknownOutcome(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)))
	f.expectBudget(0, 0)
}
