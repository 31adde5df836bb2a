package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestEarlierClientCannotRemoveAFeeCap(t *testing.T) {
	for _, setCap := range []func(*api.WalletPolicy){
		func(p *api.WalletPolicy) { p.DailyFeeCapLamports = new(uint64(5000)) },
		func(p *api.WalletPolicy) { p.DailyFeeCapWei = new(uint64(5000)) },
	} {
		f, withoutCap := newFixture(t), newWalletPolicy()
		f.expect(f.editWallet(setCap), "ok")
		withCap := f.getWallet("w").Policy
		withCap.Version, withoutCap.Version = 3, 4
		f.expect(f.call(admin1, "PUT", "/wallets/w/policy", withCap), "ok")
		for _, query := range []string{"", "?policy_schema=1", "?policy_schema=two", "?other=2"} {
			f.expect(f.call(admin1, "PUT", "/wallets/w/policy"+query, withoutCap), "invalid_request")
		}
		f.expect(f.call(admin1, "PUT", "/wallets/w/policy?policy_schema=2", withoutCap), "ok")
	}
}
