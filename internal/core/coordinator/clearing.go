package coordinator

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

// CountClearingPayments returns the number of the node's sealed payments on chain that wait for plain mask
// shares. They use no CPU meanwhile, and two slow operators make each wait for up to fork.Timeout.
func (s *Service) CountClearingPayments(chain api.Chain) int {
	return int(s.clearingCounts[scheme.GetByChain(chain)].Load())
}

func (c *Coordinator) countClearingPayments() (counts [scheme.Count]int64) {
	for p := range c.listPayments(phaseSealed) {
		if p.open.ID <= c.plainSharesThrough {
			counts[p.getScheme()]++
		}
	}
	return counts
}

// setClearingCounts replaces this coordinator's part of Service.CountClearingPayments.
func (c *Coordinator) setClearingCounts(counts [scheme.Count]int64) {
	for id, count := range counts {
		c.service.clearingCounts[id].Add(count - c.clearingCounts[id])
	}
	c.clearingCounts = counts
}
