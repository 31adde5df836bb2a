package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A key that no three operators hold cannot be reshared, and would prevent every retirement. If the manifest has
// AbandonsUnconfirmed, and the key never had five holders, three operators that lack a share of a batch remove that.

// hasHadFiveHolders reports whether all operators of some epoch have verified their shares of origin's keys.
func (l *Ledger) hasHadFiveHolders(origin *KeyBatch) bool {
	return slices.ContainsFunc(l.ListRetainedBatches(origin), func(batch *KeyBatch) bool { return batch.Confirmed|batch.Accepted == cluster.AllOperators })
}

// getVerifiers returns the current operators that have verified their shares of batch, before or after it was final.
func (l *Ledger) getVerifiers(batch *KeyBatch) cluster.OperatorSet {
	return (batch.Confirmed | batch.Accepted) & l.store.Manifests.GetContinuingOperators(batch.KeyEpoch)
}

// mayAbandonSource returns the field of that name for a new resharing of origins.
func (l *Ledger) mayAbandonSource(origins []*KeyBatch) bool {
	//guard:require K6 TestOnlyALostWalletThatNeverHadFiveHoldersIsAbandoned
	return l.store.Manifest.AbandonsUnconfirmed && len(origins) == 1 && !l.hasHadFiveHolders(origins[0])
}

// handleMissingShare takes a resharing that has been saved with another logformat.KeyMissingShare.
func (l *Ledger) handleMissingShare(attempt *KeyBatch) {
	origin, source := l.store.LoadKeyBatch(attempt.Members[0].Origin), l.store.LoadKeyBatch(attempt.Members[0].Source.Batch)
	//guard:reject K6 TestOnlyALostWalletThatNeverHadFiveHoldersIsAbandoned only=Complainants
	if origin == nil || source == nil || (attempt.Complainants&^l.getVerifiers(source)).Len() <= cluster.OperatorCount-cluster.Threshold {
		return
	}
	origin = l.releaseBatches(origin, func(batch *KeyBatch) bool { return batch.ID == source.ID || !batch.IsFinal() })
	if l.saveKeyBatch(origin); origin.IsAbandoned() {
		l.epoch.AuxiliaryBatchCount++
		l.countRefreshedOrigin(origin.ID)
	}
}

// checkNotAbandoned returns a problem if no operators hold w's key any more.
func (l *Ledger) checkNotAbandoned(w *state.Wallet) *api.Problem {
	if l.epoch.AuxiliaryBatchCount == 0 || !l.hasRule(rule.AbandonedWallets) {
		return nil
	}
	if origin := l.store.LoadKeyBatch(w.Key.Batch); origin == nil || !origin.IsAbandoned() {
		return nil
	}
	return api.NewProblem(api.ProblemInvalidRequest,
		"wallet %q can sign nothing: fewer than three operators held its key, and a key epoch has abandoned it; use another wallet", w.ID)
}
