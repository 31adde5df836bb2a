package ledger

import (
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// These take about as long as one unit of EstimateRotationCost.
const proposalsPerCostUnit, proposalBytesPerCostUnit = 64, 16 << 10

// EstimateVoteCost returns the work that the pending changes add to an admin change, in the unit of
// EstimateRotationCost: it loads the other admins' votes, and stores the list of all pending changes.
func (l *Ledger) EstimateVoteCost(request *logformat.Request) int {
	l.TrimCaches()
	b, problem := l.store.AuthorizeBusiness(request.Key, state.RoleAdmin, request.Business)
	if problem != nil {
		return 0
	}
	maxSize, computeID := 0, sync.OnceValue(func() api.Hash { return newChange(request).ID })
	isOwn := func(p *record.Proposal) bool {
		if request.Kind == logformat.PutWithdrawal { // selectChange may choose another ID, but requires a valid request.
			return p.Kind == api.ChangeWithdrawal
		}
		return p.ID == computeID()
	}
	for i := range b.Proposals {
		if p := &b.Proposals[i]; p.Size >= proposalBytesPerCostUnit && p.Wallet == request.Wallet && isOwn(p) {
			maxSize = max(maxSize, p.Size)
		}
	}
	return len(b.Proposals)/proposalsPerCostUnit + maxSize/proposalBytesPerCostUnit
}
