package query

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// followChanges visits the changes from the one at sequence on, newest first. Zero selects the latest.
func (r *Lister) followChanges(b *state.Business, sequence uint64, visit func(api.AuditRecord) bool) error {
	if sequence > b.EventCount {
		return newMissingEventsProblem(sequence, b)
	} else if sequence == 0 {
		sequence = b.LastChange
	}
	for sequence != 0 {
		var event record.Event
		key := r.store.MakeSerialKey(state.PrefixEvent, b.Number, sequence)
		stored, _ := r.store.Get(key)
		if !r.store.DecodeValue(key, stored, event.Read) {
			return r.store.Err
		} else if event.Change == nil {
			return api.NewProblem(api.ProblemInvalidRequest, "from is %d, expected the position of a change", sequence)
		}
		if r.spend(pointReadCost, len(stored)); !visit(api.AuditRecord{Sequence: sequence, Record: stored}) {
			break
		}
		sequence = event.Links.InBusiness
	}
	return nil
}

func newMissingEventsProblem(count uint64, b *state.Business) error {
	return api.NewProblem(api.ProblemUnavailable, "the request needs %d events, but this replica has %d", count, b.EventCount)
}

// ListAuditChanges lists for admins and readers the stored changes from the one at sequence on. Zero selects the latest.
func (r *Lister) ListAuditChanges(sequence uint64, limit int) (*api.AuditChanges, error) {
	b, _, err := r.startPage(state.FullReadRoles, "")
	if err != nil {
		return nil, err
	}
	page := &api.AuditChanges{Recovery: r.meta.GetRecoveryHash()}
	return page, r.followChanges(b, sequence, func(change api.AuditRecord) bool {
		page.Changes = append(page.Changes, change)
		return !r.isPageFull(len(page.Changes), limit)
	})
}

// CheckLatestAuditExcerpt is CheckAuditExcerpt for an excerpt that no change may follow.
func (r *Lister) CheckLatestAuditExcerpt(excerpt api.AuditExcerpt, head api.AuditHead) error {
	b, _, err := r.startPage(state.FullReadRoles, "")
	if err != nil {
		return err
	}
	//guard:reject I4 audit.TestFetchedChangesAreCompleteAndUnchanged
	if b.LastChange > excerpt.Through {
		return api.NewProblem(api.ProblemVersionConflict, "count is %d, but the latest change is event %d", excerpt.Through, b.LastChange)
	}
	return r.CheckAuditExcerpt(excerpt, 0, head)
}

// CheckAuditExcerpt tells admins and readers whether an excerpt of the business's history has head. The search for its changes
// starts as in ListAuditChanges, at laterChange.
func (r *Lister) CheckAuditExcerpt(excerpt api.AuditExcerpt, laterChange uint64, head api.AuditHead) error {
	b, _, err := r.startPage(state.FullReadRoles, "")
	switch {
	case err != nil:
		return err
	//guard:reject I1 audit.TestOperatorsAttestOnlyTheirOwnExcerpts
	case excerpt.Through > b.EventCount:
		return newMissingEventsProblem(excerpt.Through, b)
	//guard:reject I1 audit.TestOperatorsAttestOnlyTheirOwnExcerpts only=Through
	case laterChange != 0 && laterChange < excerpt.Through:
		return api.NewProblem(api.ProblemInvalidRequest, "from is %d, expected 0 or at least count %d", laterChange, excerpt.Through)
	}
	var hashes []api.Hash
	isComplete := true
	if r.budget = auditHeadBudget; excerpt.HasOnlyChanges {
		err = r.followChanges(b, laterChange, func(change api.AuditRecord) bool {
			if change.Sequence <= excerpt.After {
				return false
			} else if change.Sequence <= excerpt.Through {
				hashes = append(hashes, change.ComputeHash())
			}
			// A record of any size fits, and so does the later change beside it.
			isComplete = r.budget > 0 || len(hashes) <= 1 && (change.Sequence == laterChange || change.Sequence <= excerpt.Through)
			return isComplete
		})
		slices.Reverse(hashes)
	} else {
		sequence := excerpt.After
		r.scanStoredEvents(b, excerpt.After, func(stored []byte) bool {
			sequence++
			hashes = append(hashes, api.AuditRecord{Sequence: sequence, Record: stored}.ComputeHash())
			return sequence < excerpt.Through
		})
		isComplete, err = sequence == excerpt.Through, r.store.Err
	}
	switch {
	case err != nil:
		return err
	case !isComplete:
		return api.NewProblem(api.ProblemVersionConflict, "the events from %d to %d are too many for one attestation", excerpt.After+1, excerpt.Through)
	//guard:reject I1 audit.TestOperatorsAttestOnlyTheirOwnExcerpts
	case excerpt.ComputeHead(r.meta.GetRecoveryHash(), hashes) != head:
		return api.NewProblem(api.ProblemVersionConflict, "hash %s is not that of this replica's events from %d to %d", head.Hash, excerpt.After+1, excerpt.Through)
	}
	return nil
}
