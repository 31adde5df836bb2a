package e2e

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

// The stored cluster's nodes sent no mask share, so each of its two wallets has a sealed payment without a record.
func TestSealsOfEntryVersion3OpenAfterTheUpgrade(t *testing.T) {
	checkStoredSeals(t, "testdata/unopened-seals/release-4-6de847a-public-test-keys.zip", "sealed")
}

// The seals are of key epochs 0 and 1.
func TestSealsOfEntryVersion4OpenAfterTheUpgrade(t *testing.T) {
	checkStoredSeals(t, "testdata/unopened-seals/release-5-public-test-keys.zip", "sealed-0", "sealed-1")
}

func checkStoredSeals(t *testing.T, path string, requestIDs ...string) {
	f := restoreCluster(t, path)
	f.businesses[0] = "public-test"
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		for _, requestID := range requestIDs {
			// A read waits for the opening.
			if payment := must(f.agent.GetPayment(f.Context(), f.businesses[0], chain.String(), requestID, 0)); payment.Status != api.StatusSigned {
				f.Errorf("payment %s on %s is %s, expected signed", requestID, chain, payment.Status)
			}
		}
	}
	// This verifies both signatures.
	f.runCommand(0, "The export is valid", f.formatAuditArguments("verify", f.exportHistory(0))...)
}
