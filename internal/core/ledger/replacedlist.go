package ledger

import (
	"bytes"
	"iter"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A list's change ID covers only its content, so a list that was applied may be a late copy, or an admin's way back from a wrong
// correction. Under rule.ReplacingLists it is in effect only while no later list has other lines for one of its request IDs.
// Otherwise the sender must name that later list in api.Reconciliation.Previous, which a late copy cannot do.

// hashLinesByRequest yields the key and the hash of the lines of each request ID in payments.
func hashLinesByRequest(b *state.Business, payments []api.LostPayment) iter.Seq2[state.IndexKey, api.Hash] {
	return func(yield func(state.IndexKey, api.Hash) bool) {
		for lines := range api.GroupByRequest(payments) {
			key := state.MakeWalletIndexKey(state.PrefixReconciliation, state.WalletKey{BusinessNumber: b.Number, ID: lines[0].Wallet}, lines[0].RequestID)
			if !yield(key, record.NewReconciliationChange(b.ID, &api.Reconciliation{Payments: lines}).ID) {
				return
			}
		}
	}
}

func (l *Ledger) saveLatestLines(b *state.Business, payments []api.LostPayment) {
	if l.hasRule(rule.ReplacingLists) {
		for key, hash := range hashLinesByRequest(b, payments) {
			l.store.SetShared(key[:], hash[:])
		}
	}
}

// checkNotReplaced takes a list that has been applied.
func (l *Ledger) checkNotReplaced(b *state.Business, list *api.Reconciliation) *api.Problem {
	if !l.hasRule(rule.ReplacingLists) {
		return nil
	}
	for key, hash := range hashLinesByRequest(b, list.Payments) {
		//guard:reject I4 TestReplacedListIsRejectedUntilItNamesTheLatest
		if stored, _ := l.store.Get(l.store.CopyIndexKey(key)); !bytes.Equal(stored, hash[:]) {
			return api.NewProblem(api.ProblemVersionConflict,
				"a later list has replaced lines of this one: to put it into effect again, set previous to the ID of the latest reconciliation in the history")
		}
	}
	return nil
}
