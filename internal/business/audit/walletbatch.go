package audit

import (
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// batchEffects holds the closures or withdrawals that may follow a batch's event. The ledger skips those that were in effect.
type batchEffects struct {
	batch     *api.Change
	remaining map[api.Hash]bool
}

func newBatchEffects(businessID string, batch *api.Change) batchEffects {
	effects := batchEffects{batch, make(map[api.Hash]bool)}
	for _, id := range batch.Batch.Close {
		effects.remaining[record.NewChange(api.ChangeCloseWallet, businessID, id, nil).ID] = true
	}
	for _, item := range batch.Batch.Withdrawals {
		effects.remaining[record.NewWithdrawalChange(businessID, item.Wallet, item.RequestID, &item.Withdrawal).ID] = true
	}
	return effects
}

// checkBatchEffect takes a change with a cause that no rotation or closure implies. The batch has its signatures.
func (v *verifier) checkBatchEffect(event *record.Event) (*api.Change, error) {
	change, err := event.Change.Describe(event.Time)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnknownRecord, err)
	}
	id, batch := record.ComputeChangeID(v.header.Business, change), v.batch.batch
	//guard:reject I1 TestVerifyChecksTheEffectsOfABatch
	if !v.batch.remaining[id] || id != change.ID || change.Cause != batch.ID || !change.Time.Equal(batch.Time) {
		return nil, fmt.Errorf("change %s does not follow from its cause, %s", change.ID, change.Cause)
	}
	if delete(v.batch.remaining, id); change.Kind == api.ChangeWithdrawal {
		return change, v.policies.apply(change, event.Time)
	}
	v.derived, err = v.policies.derivePolicies(&api.Change{ID: batch.ID, Wallet: change.Wallet})
	return change, err
}
