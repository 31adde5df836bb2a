package query

import (
	"bytes"
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// auditHeadBudget lets CheckAuditHead hash about 250,000 payments, in the unit of PageBudget.
const auditHeadBudget = 40 * PageBudget

// scanStoredEvents visits the stored events with a sequence above after, while the budget lasts.
func (r *Lister) scanStoredEvents(b *state.Business, after uint64, visit func(stored []byte) bool) {
	r.store.Scan(r.store.MakeBusinessKey(state.PrefixEvent, b.Number), binary.BigEndian.AppendUint64(nil, after+1), false, func(_, value []byte) bool {
		r.spend(scanCost, len(value))
		return visit(value) && r.budget > 0
	})
}

// ListAuditRecords lists for admins and readers the stored events with a sequence above after, oldest first.
func (r *Lister) ListAuditRecords(after uint64, limit int) (*api.AuditPage, error) {
	b, _, err := r.startPage(state.FullReadRoles, "")
	if err != nil {
		return nil, err
	}
	page := &api.AuditPage{Head: b.GetAuditHead()}
	r.scanStoredEvents(b, after, func(stored []byte) bool {
		page.Records = append(page.Records, bytes.Clone(stored))
		return len(page.Records) < limit && !r.isPageLate()
	})
	return page, r.store.Err
}

// CheckAuditHead tells admins whether the business's history starts with the events of head.
//
// Only the latest head is stored. But extending the given hash by the later events reaches that head
// only if the hash is right, so the cost depends on the age of head and not on the length of history.
func (r *Lister) CheckAuditHead(head api.AuditHead) error {
	b, _, err := r.startPage(state.FullReadRoles, "")
	if err != nil {
		return err
	}
	if head.Count > b.EventCount {
		return api.NewProblem(api.ProblemUnavailable, "count is %d, but this replica has %d events", head.Count, b.EventCount)
	}
	extended := head
	r.budget = auditHeadBudget
	r.scanStoredEvents(b, head.Count, func(stored []byte) bool {
		extended = api.AuditHead{Count: extended.Count + 1, Hash: record.ExtendEventChain(extended.Hash, stored)}
		return true
	})
	switch {
	case r.store.Err != nil:
		return r.store.Err
	case extended.Count < b.EventCount:
		return api.NewProblem(api.ProblemVersionConflict, "count %d is too far behind the current %d: use a newer head", head.Count, b.EventCount)
	case extended.Hash != b.EventHead:
		return api.NewProblem(api.ProblemVersionConflict, "hash %s is not this replica's after %d events", head.Hash, head.Count)
	}
	return nil
}
