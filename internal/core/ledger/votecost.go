package ledger

import (
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// These take about as long as one unit of EstimateRotationCost.
const proposalsPerCostUnit, proposalBytesPerCostUnit = 64, 16 << 10

// measureContent returns the size in bytes of c's content and of its calls' bodies.
func (c *ChangeRecord) measureContent() int {
	size := len(c.content)
	for i := range c.Calls {
		size += len(c.Calls[i].Body)
	}
	return size
}

// EstimateVoteCost returns the work that the pending changes add to an admin change, in the unit of
// EstimateRotationCost: it loads the other admins' votes, and stores the list of all pending changes.
func (l *Ledger) EstimateVoteCost(request *logformat.Request) int {
	l.TrimCaches()
	b, problem := l.authorizeBusiness(request.Key, roleAdmin, request.Business)
	if problem != nil {
		return 0
	}
	maxSize, computeID := 0, sync.OnceValue(func() api.Hash { return newChange(request).ID })
	isOwn := func(p *proposal) bool {
		if request.Kind == logformat.PutWithdrawal { // selectChange may choose another ID, but requires a valid request.
			return p.kind == api.ChangeWithdrawal
		}
		return p.id == computeID()
	}
	for i := range b.proposals {
		if p := &b.proposals[i]; p.size >= proposalBytesPerCostUnit && p.wallet == request.Wallet && isOwn(p) {
			maxSize = max(maxSize, p.size)
		}
	}
	return len(b.proposals)/proposalsPerCostUnit + maxSize/proposalBytesPerCostUnit
}
