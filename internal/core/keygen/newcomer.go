package keygen

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

// ShareScan finds out whether an operator has its shares of the wallets from before it joined, or from before its oldest key
// file. Its zero value is ready for use.
type ShareScan struct {
	// scannedID is the batch up to which the operator awaits no share.
	scannedID logformat.KeyBatchID
}

// Advance runs in each tick, and reports whether self has its mask seeds and shares. Unlike the retirement, that needs no fifth operator.
func (s *ShareScan) Advance(state *ledger.Ledger, credentials *secrets.Credentials, self cluster.Operator) (isComplete bool) {
	status, firstEpoch := state.GetEpochStatus(), credentials.FindFirstKeyEpoch()
	if firstEpoch <= status.OldestEpoch || firstEpoch > status.Epoch {
		return firstEpoch <= status.OldestEpoch
	}
	for end := min(s.scannedID+maxScannedBatches, status.LastOldBatch); s.scannedID < end; s.scannedID++ {
		if origin := state.FindKeySummary(s.scannedID + 1); hasWallets(origin) && awaitsShare(state, origin, self, firstEpoch) {
			return false
		}
	}
	return s.scannedID >= status.LastOldBatch && status.SeedHolders.Contains(self)
}

// awaitsShare reports whether three operators can sign with the keys of origin, and self, with its key files from firstEpoch on,
// cannot. Other keys may be lost for good.
func awaitsShare(state *ledger.Ledger, origin *keybatch.State, self cluster.Operator, firstEpoch api.KeyEpoch) (canOthersSign bool) {
	for _, batch := range state.ListRetainedBatches(origin) {
		if holders := batch.GetHolders(state.GetManifests()); holders.Len() >= cluster.Threshold {
			if holders.Contains(self) && batch.KeyEpoch >= firstEpoch {
				return false
			}
			canOthersSign = true
		}
	}
	return canOthersSign
}
