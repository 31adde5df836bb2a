package e2e

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

// The stored cluster's nodes sent no mask share, so each of its two wallets has a sealed payment without a record.
func TestSealsOfEntryVersion3OpenAfterTheUpgrade(t *testing.T) {
	f := restoreCluster(t, "testdata/unopened-seals/release-4-6de847a-public-test-keys.zip")
	f.businesses[0] = "public-test"
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		// A read waits for the opening.
		if payment := must(f.agent.GetPayment(f.Context(), f.businesses[0], chain.String(), "sealed", 0)); payment.Status != api.StatusSigned {
			f.Errorf("the payment on %s is %s, expected signed", chain, payment.Status)
		}
	}
	// This verifies both signatures.
	f.runCommand(0, "The export is valid", f.formatAuditArguments("verify", f.exportHistory(0))...)
}
