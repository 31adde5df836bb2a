package ledger

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestStolenKeyCannotCancelItsRemoval(t *testing.T) {
	f, removeAdmin := newDelayFixture(t), func(p *api.BusinessPolicy) { p.Admins = listKeys(admin1, admin2) }
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.expect(f.voteForEdit(admin1, removeAdmin), "pending")
	f.expect(f.call(admin3, "POST", "/freeze", nil), "ok")
	var violation error
	if summarize(f.voteForEdit(admin2, removeAdmin)) != "ok" {
		violation = errors.New("the freeze by the removed key discarded the first of two votes")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestStolenKeyCannotBurnFeesInWithdrawals(t *testing.T) {
	f, withdrawal, fees := newDelayFixture(t), testWithdrawal, uint64(0)
	withdrawal.Payee, withdrawal.Units = safePayee, api.NewUnits(1)
	for i := range 100 {
		if summarize(f.call(admin1, "PUT", fmt.Sprint("/wallets/w/withdrawals/burn-", i), withdrawal)) == "ok" {
			fees += policy.DefaultWithdrawalFeeLamports
		}
	}
	var violation error
	if value := policy.ConvertFee(fees, api.ChainSolana); value > 10*api.Dollar {
		violation = fmt.Errorf("fees of $%s are authorized at once, and the business's daily cap is $1", value)
	}
	knownbug.ExpectFailure(t, violation)
}
