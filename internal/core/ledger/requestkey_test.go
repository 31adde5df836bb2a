package ledger

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

func (f *fixture) deriveRequestKey(requestID string) state.IndexKey {
	return state.MakeWalletIndexKey(state.PrefixRequestID, state.WalletKey{BusinessNumber: f.store.LoadBusiness("acme").Number, ID: "w"}, requestID)
}

func TestCollidingRequestKeyNeverReturnsTheOtherPayment(t *testing.T) {
	f := newFixture(t)
	f.finish(f.reserve("signed", 100))
	cold, stored := f.openColdCopy()
	signedKey, collidingKey := f.deriveRequestKey("signed"), f.deriveRequestKey("colliding")
	sequence, _, err := stored.Get(signedKey[:])
	batch := stored.NewBatch()
	batch.Set(collidingKey[:], must(sequence, err))
	f.check(batch.Commit())

	prepared := &PreparedRequest{Request: f.signPayment(agent1, "colliding", "signed", 100)}
	cold.preparer.PrepareRequests(prepared)
	cold.NewDiskRead(prepared, f.now)()
	outcome, _, err := cold.PrecheckPrepared(prepared, f.now)
	f.expect(must(outcome, err), "request_id_conflict")

	_, err = cold.GetPayment(agent1.key, "acme", "w", "colliding", f.now)
	problem, _ := errors.AsType[*api.Problem](err)
	f.expect(Outcome{Problem: problem}, "not_found")
}

// The store keeps only its first error, so ClearPendingRead also discards that of the key's read.
func TestLookupThatFailsAfterAPendingReadIsRepeated(t *testing.T) {
	f := newFixture(t)
	f.finish(f.reserve("signed", 100))
	cold, gated := f.openColdCopy()
	lookup := &state.KeyLookup{Key: f.deriveRequestKey("signed")}
	cold.store.Fail(disk.ErrNotLoaded)
	gated.runWithoutReads(func() { cold.store.UpdateLookup(lookup) })
	cold.store.ClearPendingRead()
	if cold.store.UpdateLookup(lookup); lookup.Sequence == 0 {
		t.Errorf("the stored key has no sequence, and the store has error %v", cold.store.Err)
	}
}
