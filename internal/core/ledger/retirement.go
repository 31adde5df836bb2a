package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// EpochStatus is a shard's progress through the key epoch in force.
type EpochStatus struct {
	Epoch api.KeyEpoch
	// OldestEpoch is the earliest one that is not retired. The refresh is complete when it equals Epoch.
	OldestEpoch api.KeyEpoch
	// SeedHolders holds the operators that have accepted the best seed batch of Epoch. It is empty in epoch 0.
	SeedHolders cluster.OperatorSet
	// LastBatch is the newest key batch.
	LastBatch logformat.KeyBatchID
	// LastOldBatch is the last one from before the switch. PendingOriginCount is the number of generated ones up
	// to it whose keys do not yet have five holders in Epoch.
	LastOldBatch       logformat.KeyBatchID
	PendingOriginCount uint64
	// AuxiliaryBatchCount is that of state.EpochProgress.
	AuxiliaryBatchCount uint64
}

// GetEpochStatus returns the progress after the last applied command.
func (l *Ledger) GetEpochStatus() EpochStatus {
	status := EpochStatus{
		Epoch: l.store.Manifest.Epoch, OldestEpoch: l.epoch.OldestEpoch, AuxiliaryBatchCount: l.epoch.AuxiliaryBatchCount,
		LastBatch: l.meta.LastKeyBatch, LastOldBatch: l.epoch.LastOldBatch, PendingOriginCount: l.epoch.PendingOriginCount,
	}
	if status.Epoch > 0 {
		_, status.SeedHolders = l.selectSeeds(status.Epoch, cluster.AllOperators, cluster.AllOperators)
	}
	return status
}

// IsRetired reports whether no new seal can name epoch.
func (l *Ledger) IsRetired(epoch api.KeyEpoch) bool { return epoch < l.epoch.OldestEpoch }

// FindNeededEpoch returns the earliest key epoch whose secrets a wallet or an unrecorded seal needs. It visits every open payment.
func (l *Ledger) FindNeededEpoch() api.KeyEpoch {
	epoch := l.epoch.OldestEpoch
	for p := range l.index.byID.All() {
		if p.Seal != nil {
			//guard:effect K8 TestRetiredEpochIsNeededUntilItsLastSealIsRecorded
			epoch = min(epoch, p.Seal.Keys.Seeds.Epoch)
		}
	}
	if l.store.Err != nil {
		return 0
	}
	return epoch
}

// CountRetiredHeldSeals returns the number of seals of retired key epochs that open only after a reconciliation.
// It visits every open payment.
func (l *Ledger) CountRetiredHeldSeals() (count int) {
	for p := range l.index.byID.All() {
		if p.Phase == record.PhaseHeld && l.IsRetired(p.Seal.Keys.Seeds.Epoch) {
			count++
		}
	}
	return count
}

// countRefreshedOrigin takes a generated batch whose keys have just reached five holders in the epoch in force.
func (l *Ledger) countRefreshedOrigin(id logformat.KeyBatchID) {
	//guard:require K6 TestKeyGenerationInFlightAtTheSwitch
	if id <= l.epoch.LastOldBatch {
		l.epoch.PendingOriginCount--
		l.retireIfComplete()
	}
}

// retireIfComplete retires all earlier epochs if no wallet needs them any more, and saves l.epoch.
func (l *Ledger) retireIfComplete() {
	//guard:require K6 TestRetirementNeedsFiveHoldersOfTheSeedsAndOfEveryWallet
	if status := l.GetEpochStatus(); status.PendingOriginCount == 0 && status.SeedHolders == cluster.AllOperators {
		l.epoch.OldestEpoch = status.Epoch
		l.releaseSeedBatches(func(batch *KeyBatch) bool { return batch.KeyEpoch < status.Epoch })
	}
	l.saveEpochProgress()
}
