package ledger

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// maxCheckedBatches bounds the work of one call of AddEndangeredWallets to a few milliseconds.
const maxCheckedBatches = 128

// LookUpAddress returns the api.HashHoldersLeaf of a wallet in the newest epoch of activated, the node's chain. It finds
// none unless all of key.Holders are operators of that epoch, and have confirmed one batch that the wallet retains.
func (l *Ledger) LookUpAddress(key *peerproto.VerdictKey, activated *cluster.ManifestChain) (leaf api.Hash, found bool) {
	l.TrimCaches()
	b := l.store.LoadBusiness(key.Business)
	if b == nil {
		return leaf, false
	}
	record, _ := l.store.LoadWalletRecord(state.WalletKey{BusinessNumber: b.Number, ID: key.Wallet})
	hasHolders := func(batch *KeyBatch) bool { return key.Holders&^batch.GetHolders(activated) == 0 }
	//guard:require K6 TestAddressLeafNamesOnlyHolders
	found = record.IsReady() && (key.Holders == 0 || slices.ContainsFunc(l.ListRetainedBatches(l.FindKeySummary(record.Key.Batch)), hasHolders))
	leaf = api.HashHoldersLeaf(api.HashWalletLeaf(b.ID, key.Wallet, record.Address), activated.GetNewest().Epoch, key.Holders.ListNumbers())
	return leaf, found && l.store.Err == nil
}

// AddEndangeredWallets adds to found the wallets of batches above after that have no batch which three of continuing hold. A
// successor without the other operators may be unable to reshare them. The caller repeats it with next, until that is zero.
// The last call also counts the seals that no three of continuing could open.
func (l *Ledger) AddEndangeredWallets(found *api.EndangeredWallets, continuing cluster.OperatorSet, after logformat.KeyBatchID) (next logformat.KeyBatchID, _ error) {
	hasThreeHolders := func(batch *KeyBatch) bool { return (l.getVerifiers(batch) & continuing).Len() >= cluster.Threshold }
	for next = after; next < after+maxCheckedBatches; next++ {
		origin := l.FindKeySummary(next + 1)
		if origin == nil {
			found.SealCount += l.countEndangeredSeals(continuing)
			return 0, l.store.Err
		}
		if origin.IsGeneration() && origin.IsFinal() && !origin.IsAbandoned() && !slices.ContainsFunc(l.ListRetainedBatches(origin), hasThreeHolders) {
			if found.Count += len(origin.Wallets); !l.hasHadFiveHolders(origin) {
				found.UnconfirmedCount += len(origin.Wallets)
			}
			for _, wallet := range origin.Wallets[:min(len(origin.Wallets), api.MaxEndangeredWallets-len(found.Wallets))] {
				found.Wallets = append(found.Wallets, origin.Business+"/"+wallet)
			}
		}
	}
	return next, l.store.Err
}

func (l *Ledger) countEndangeredSeals(continuing cluster.OperatorSet) (count int) {
	for p := range l.index.byID.All() {
		if p.Seal == nil {
			continue
		}
		// A seal that has lost its third opener already must not prevent the epoch whose retirement ends it.
		if openers := l.store.Manifests.GetContinuingOperators(p.Seal.Keys.Seeds.Epoch); openers.Len() >= cluster.Threshold && (openers&continuing).Len() < cluster.Threshold {
			count++
		}
	}
	return count
}

// CheckEpochLoss returns an error if a key epoch could lose a wallet or a signature that its approvers have not given up.
func CheckEpochLoss(e *api.EndangeredWallets, abandonsUnconfirmed bool) error {
	//guard:require K6 epoch.TestEndangeredWalletsPreventAnApproval
	isAccepted := abandonsUnconfirmed && e.UnconfirmedCount == e.Count
	if e.Count > 0 && !isAccepted {
		return fmt.Errorf("the epoch could lose %d wallets: start the operators that have not confirmed them. "+
			"--abandon-unconfirmed accepts the loss of the %d that never had five holders", e.Count, e.UnconfirmedCount)
	}
	if e.SealCount > 0 && !abandonsUnconfirmed {
		return fmt.Errorf("the epoch would lose the signatures of %d sealed payments, which clients may already hold: run the departing operator "+
			"and the others until they are recorded, and finish any reconciliation. --abandon-unconfirmed accepts that these payments fail", e.SealCount)
	}
	return nil
}
