package keygen

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// ShareScan finds out whether an operator has its shares of the wallets from before it joined. Its zero value is ready for use.
type ShareScan struct {
	// scannedID is the batch up to which the operator awaits no share.
	scannedID logformat.KeyBatchID
}

// Advance runs in each tick, and reports whether self has its mask seeds and shares. Unlike the retirement, that needs no fifth operator.
func (s *ShareScan) Advance(state *ledger.Ledger, self cluster.Operator) (isComplete bool) {
	status := state.GetEpochStatus()
	if !state.GetManifests().HasDeparted(self, status.OldestEpoch) {
		return true
	}
	for end := min(s.scannedID+maxScannedBatches, status.LastOldBatch); s.scannedID < end; s.scannedID++ {
		if origin := state.FindKeySummary(s.scannedID + 1); hasWallets(origin) && awaitsShare(state, origin, self) {
			return false
		}
	}
	return s.scannedID >= status.LastOldBatch && status.SeedHolders.Contains(self)
}

// awaitsShare reports whether three operators can sign with the keys of origin, and self cannot. Other keys may be lost for good.
func awaitsShare(state *ledger.Ledger, origin *keybatch.State, self cluster.Operator) bool {
	var signers cluster.OperatorSet
	for _, batch := range state.ListRetainedBatches(origin) {
		if holders := batch.GetHolders(state.GetManifests()); holders.Len() >= cluster.Threshold {
			signers |= holders
		}
	}
	return signers != 0 && !signers.Contains(self)
}
