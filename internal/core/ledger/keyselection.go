package ledger

import (
	"iter"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// Availability is what a leader knows about the other operators.
type Availability struct {
	// Operators holds those that can take part in a round.
	Operators cluster.OperatorSet
	// FirstKeyEpochs holds, at index i-1, the result of secrets.Credentials.FindFirstKeyEpoch at operator i, or zero.
	FirstKeyEpochs [cluster.OperatorCount]api.KeyEpoch
}

// findOpeners returns the operators that can derive the mask seeds of epoch, whether or not they have accepted them yet.
func (l *Ledger) findOpeners(epoch api.KeyEpoch, availability Availability) cluster.OperatorSet {
	openers := l.store.Manifests.GetContinuingOperators(epoch)
	for operator := range openers.All() {
		if epoch < availability.FirstKeyEpochs[operator-1] {
			openers = openers.Without(operator)
		}
	}
	return openers
}

// rankHolders is higher for more holders, and highest if three of them are available.
func rankHolders(holders, available cluster.OperatorSet) int {
	if (holders & available).Len() >= cluster.Threshold {
		return cluster.OperatorCount + holders.Len()
	}
	return holders.Len()
}

// iterateSeeds yields the seed batches that a seal of epoch may name, oldest first, each with its holders.
func (l *Ledger) iterateSeeds(epoch api.KeyEpoch) iter.Seq2[logformat.KeyBatchID, cluster.OperatorSet] {
	return func(yield func(logformat.KeyBatchID, cluster.OperatorSet) bool) {
		if epoch == 0 {
			yield(0, l.store.Manifests.GetContinuingOperators(0))
			return
		}
		for _, id := range l.epoch.SeedBatches {
			batch := l.store.LoadKeyBatch(id)
			//guard:require K4 TestSealNamesARetainedKeyBatchAndSeedBatchOfOneEpoch only=batch.
			isUsable := batch != nil && batch.KeyEpoch == epoch && batch.IsFinal()
			if isUsable && !yield(id, batch.GetHolders(l.store.Manifests)) {
				return
			}
		}
	}
}

// selectSeeds returns the best seed batch of epoch for keyHolders, and those of them that hold it.
func (l *Ledger) selectSeeds(epoch api.KeyEpoch, keyHolders, available cluster.OperatorSet) (best logformat.KeyBatchID, bestHolders cluster.OperatorSet) {
	for id, holders := range l.iterateSeeds(epoch) {
		if holders &= keyHolders; rankHolders(holders, available) >= rankHolders(bestHolders, available) {
			best, bestHolders = id, holders
		}
	}
	return best, bestHolders
}

// SelectKeys returns the keys for a round with the wallet key at origin, and the operators that hold both their shares and
// their seeds. It prefers keys that three available operators hold, then those with the most holders, then the newest.
//
// On a tie, a Base wallet stays in the earlier key epoch: the pool of correlations from before an activation serves no later
// shares (K5), and only five operators can replace it. That ends once a holder of the later keys, which counts as a signer,
// could not open a seal of the earlier ones.
func (l *Ledger) SelectKeys(origin state.KeyRef, availability Availability) (best logformat.SigningKeys, bestHolders cluster.OperatorSet) {
	available, bestOpeners := availability.Operators, cluster.AllOperators
	for batch := range l.store.IterateRetainedBatches(l.store.LoadKeyBatch(origin.Batch)) {
		openers := l.findOpeners(batch.KeyEpoch, availability)
		seedBatch, holders := l.selectSeeds(batch.KeyEpoch, batch.GetHolders(l.store.Manifests)&openers, available)
		rank, bestRank := rankHolders(holders, available), rankHolders(bestHolders, available)
		needsNewPool := batch.Chain == api.ChainBase && bestHolders != 0 && batch.KeyEpoch > best.Seeds.Epoch
		keepsPool := needsNewPool && holders&^bestOpeners == 0
		if rank > bestRank || rank == bestRank && !keepsPool {
			best = logformat.SigningKeys{Seeds: logformat.MaskSeeds{Epoch: batch.KeyEpoch, SeedBatch: seedBatch}, KeyBatch: getNameInSeal(batch)}
			bestHolders, bestOpeners = holders, openers
		}
	}
	return best, bestHolders
}

// PredictKeys is SelectKeys for a payment request that has not been applied yet.
func (l *Ledger) PredictKeys(request *logformat.Request, availability Availability) (logformat.SigningKeys, cluster.OperatorSet) {
	if l.store.Manifest.Epoch > 0 { // Before that, every wallet has only the batch that generated its key.
		if w := l.store.LoadWallet(l.store.LoadBusiness(request.Business), request.Wallet); w != nil {
			return l.SelectKeys(w.Key, availability)
		}
	}
	return logformat.SigningKeys{}, cluster.AllOperators
}

func getNameInSeal(batch *KeyBatch) logformat.KeyBatchID {
	if batch.IsGeneration() {
		return 0
	}
	return batch.ID
}

// LocateKey returns where the batch that keys names has evaluation's key. isUsable is false unless the wallet retains that
// batch, the shard retains the seed batch, and both are final and of the named epoch (K4). A retired epoch has no key batch left.
func (l *Ledger) LocateKey(evaluation *Evaluation, keys logformat.SigningKeys) (key state.KeyRef, isUsable bool) {
	if l.store.Manifest.Epoch == 0 { // Every wallet has only the batch that generated its key, so none needs loading.
		//guard:require K4 TestSealWithUnknownKeysHasNoEffect
		isUsable = keys == logformat.SigningKeys{}
		return evaluation.Key, isUsable
	}
	for batch, offset := range l.store.IterateRetainedBatches(l.store.LoadKeyBatch(evaluation.Key.Batch)) {
		//guard:reject K4 TestSealNamesARetainedKeyBatchAndSeedBatchOfOneEpoch
		if getNameInSeal(batch) != keys.KeyBatch || batch.KeyEpoch != keys.Seeds.Epoch || !batch.IsFinal() {
			continue
		}
		for seedBatch := range l.iterateSeeds(keys.Seeds.Epoch) {
			//guard:require K4 TestSealNamesARetainedKeyBatchAndSeedBatchOfOneEpoch
			if seedBatch == keys.Seeds.SeedBatch {
				return state.KeyRef{Batch: batch.ID, Index: offset + evaluation.Key.Index}, true
			}
		}
	}
	return key, false
}
