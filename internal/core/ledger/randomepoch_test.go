package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// dishonestOperators accept shares that they lack, and operator 2 also deals wrong ones.
const dishonestOperators cluster.OperatorSet = 0b00011

// randomEpochRun is a leader that appends commands in any order.
type randomEpochRun struct {
	*epochFixture
	source *rand.Rand
}

func (r *randomEpochRun) listBatches(matches func(*KeyBatch) bool) (batches []*KeyBatch) {
	for id := range r.meta.LastKeyBatch {
		if batch := must(r.GetKeyBatch(id + 1)); matches(batch) {
			batches = append(batches, batch)
		}
	}
	return batches
}

func (r *randomEpochRun) canOpen(id logformat.KeyBatchID, operator cluster.Operator) bool {
	batch := must(r.GetKeyBatch(id))
	_, err := dkg.OpenShares(batch.Batch, batch.Dealings, operator, r.getDecryptionKey(batch, operator))
	return err == nil
}

func (r *randomEpochRun) appendReshare() {
	var ids []logformat.KeyBatchID
	origins := r.listBatches((*KeyBatch).IsGeneration)
	for _, index := range r.source.Perm(len(origins))[:1+r.source.IntN(2)] {
		retained := r.ListRetainedBatches(origins[index])
		ids = append(ids, origins[index].ID, retained[r.source.IntN(len(retained))].ID)
	}
	r.apply(encodeReshare(firstThree, ids...))
}

// appendMessage appends what operator can send for batch.
func (r *randomEpochRun) appendMessage(batch *KeyBatch, operator cluster.Operator) {
	lacksSource := false
	for _, member := range batch.Members {
		lacksSource = lacksSource || !batch.IsDealt() && !r.canOpen(member.Source.Batch, operator)
	}
	switch isFaulty := operator == 2 && r.source.IntN(3) == 0; {
	case batch.AwaitsDealing(operator) && !lacksSource:
		var victims cluster.OperatorSet
		if isFaulty {
			victims = cluster.OperatorSet(r.source.IntN(16) * r.source.IntN(3))
		}
		r.apply(r.signDealing(batch.ID, operator, victims, func(terms []group.FieldElement) {
			if isFaulty && victims == 0 && terms != nil {
				terms[0] = terms[0].Add(terms[0])
			}
		}))
	case !batch.IsDealt():
	case !r.canOpen(batch.ID, operator) && (!dishonestOperators.Contains(operator) || r.source.IntN(2) == 0):
		r.apply(r.signComplaint(batch.ID, operator))
	case batch.IsGeneration() && (batch.IsFinal() || isFaulty):
		r.sendMessages(batch.ID, logformat.KeyConfirmation, operator)
	default:
		r.sendMessages(batch.ID, logformat.KeyAcceptance, operator)
	}
}

func (r *randomEpochRun) runStep(index int) {
	unfinished := r.listBatches(func(k *KeyBatch) bool {
		return !k.IsRemoved && k.KeyEpoch == r.current.Manifest.Epoch && k.Confirmed|k.Complainants != cluster.AllOperators
	})
	switch choice := r.source.IntN(60); {
	case choice == 0:
		r.startEpoch([]string{"rrrrr", "rrrcc"}[r.source.IntN(2)])
	case choice < 3:
		r.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), fmt.Sprint("wallet", index)))
	case choice < 8:
		r.apply(logformat.AppendDealSeeds(nil, logformat.DealSeeds{Dealers: firstThree}))
	case choice < 18 || len(unfinished) == 0:
		r.appendReshare()
	default:
		id := unfinished[r.source.IntN(len(unfinished))].ID
		for _, slot := range r.source.Perm(cluster.OperatorCount)[r.source.IntN(3):] {
			r.appendMessage(r.FindKeySummary(id), cluster.Operator(slot+1))
		}
	}
}

// checkInvariants checks K6, and recomputes the counters and the index.
func (r *randomEpochRun) checkInvariants() {
	status, referenceCounts, pendingCount := r.GetEpochStatus(), map[logformat.KeyBatchID]int{}, uint64(0)
	for _, origin := range r.listBatches((*KeyBatch).IsGeneration) {
		hasHonestHolders, isRefreshed := false, origin.ID > status.LastOldBatch
		for _, batch := range r.ListRetainedBatches(origin) {
			referenceCounts[batch.ID]++
			hasHonestHolders = hasHonestHolders || batch.IsFinal() && r.canOpen(batch.ID, 3) && r.canOpen(batch.ID, 4) && r.canOpen(batch.ID, 5)
			isRefreshed = isRefreshed || batch.KeyEpoch == status.Epoch && batch.Confirmed == cluster.AllOperators
			expectEqual(r.t, "a retained batch is retired", r.IsRetired(batch.KeyEpoch), false)
		}
		if expectEqual(r.t, "three honest operators hold the keys", hasHonestHolders, origin.IsFinal()); !isRefreshed {
			pendingCount++
		}
	}
	expectEqual(r.t, "pending origins", status.PendingOriginCount, pendingCount)
	var unconfirmed []logformat.KeyBatchID
	for _, batch := range r.listBatches(func(k *KeyBatch) bool { return !k.IsRemoved }) {
		if batch.Batch.Purpose == dkg.PurposeResharing {
			expectEqual(r.t, "reference count", batch.ReferenceCount, referenceCounts[batch.ID])
		}
		if batch.IsDealt() && !batch.Confirmed.Contains(2) {
			unconfirmed = append(unconfirmed, batch.ID)
		}
	}
	listed := must(r.ListUnconfirmedBatches(2, 0, 1000))
	expectEqual(r.t, "number of unlisted batches", len(slices.DeleteFunc(unconfirmed, func(id logformat.KeyBatchID) bool { return slices.Contains(listed, id) })), 0)
}

func TestRandomEpochCommandsLeaveThreeHonestHolders(t *testing.T) {
	slowtest.SkipIfShort(t)
	retirementCount := 0
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &randomEpochRun{newEpochFixture(t), rand.New(rand.NewPCG(seed, 0))}
			r.startEpoch("rrrrr")
			for index := 0; index < 150 && !t.Failed(); index++ {
				r.runStep(index)
				r.checkInvariants()
			}
			retirementCount += min(1, int(r.GetEpochStatus().OldestEpoch))
		})
	}
	if retirementCount == 0 {
		t.Error("no run retired an epoch")
	}
}
