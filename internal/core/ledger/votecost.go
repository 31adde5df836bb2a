package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/wire"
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
func (l *Ledger) EstimateVoteCost(request *wire.Request) int {
	l.TrimCaches()
	b, problem := l.authorizeBusiness(request.Key, roleAdmin, request.Business)
	if problem != nil {
		return 0
	}
	maxSize := 0
	for i := range b.proposals {
		// This avoids hashing the request to find its change. No other kind of change delays a revocation.
		if p := &b.proposals[i]; p.wallet == request.Wallet && (request.Rotation == nil || p.kind == api.ChangeRotateAgent) {
			maxSize = max(maxSize, p.size)
		}
	}
	return len(b.proposals)/proposalsPerCostUnit + maxSize/proposalBytesPerCostUnit
}
