package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// This file only replays entries from before rule.FreezeIDs, and its behavior never changes.

// checkFreezeTime returns a problem unless an edit that lifts the freeze of currentVersion has its ID in the query
// freeze_id, or has no such query and a timestamp that no accepted clock showed at the freeze.
func (l *Ledger) checkFreezeTime(b *state.Business, request *logformat.Request, currentVersion uint64) *api.Problem {
	var renewal record.FreezeRenewal
	isStored := l.store.Decode(l.store.MakeFreezeRenewalKey(b, request.Wallet), renewal.Read)
	ids := request.ListQueryValues("freeze_id")
	isSignedLater := renewal.Version != currentVersion || request.Timestamp > renewal.LogTime+api.MaxClockSkew.Milliseconds()
	if !isStored || isSignedLater && (l.meta.Head.Time <= renewal.LogTime || len(ids) == 0) || slices.Contains(ids, renewal.ID.String()) {
		return nil
	}
	return api.NewProblem(api.ProblemVersionConflict, "the latest freeze may have come after this change began")
}
