package review_test

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/review"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func TestVerifyRejectsOtherContentUnderAnID(t *testing.T) {
	original := api.Change{Kind: api.ChangeWalletPolicy, Wallet: "purchasing", WalletPolicy: &api.WalletPolicy{Version: 2, DailyCap: api.Dollar}}
	original.ID = record.ComputeChangeID("acme", &original)
	if err := review.Verify("acme", &original); err != nil {
		t.Fatal(err)
	}
	for name, edit := range map[string]func(*api.Change){
		"other cap":     func(c *api.Change) { c.WalletPolicy = &api.WalletPolicy{Version: 2, DailyCap: 2 * api.Dollar} },
		"other wallet":  func(c *api.Change) { c.Wallet = "payroll" },
		"second policy": func(c *api.Change) { c.BusinessPolicy = &api.BusinessPolicy{Version: 2} },
		"no policy":     func(c *api.Change) { c.WalletPolicy = nil },
		"other kind":    func(c *api.Change) { c.Kind, c.WalletPolicy = "other", nil },
	} {
		edited := original
		edit(&edited)
		if review.Verify("acme", &edited) == nil {
			t.Errorf("%s: Verify accepts the change", name)
		}
	}
}
