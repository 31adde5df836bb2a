package coordinator

import (
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// proposeSeal appends the seal of a round that all three signers approved. It reports false if their
// replies do not fit together.
func (c *Coordinator) proposeSeal(p *payment, finished *round) bool {
	id := p.getScheme()
	seal := logformat.Seal{
		Payment: p.open.ID, Digest: p.evaluation.Digest, Signers: finished.requests[0].Signers,
		R: c.service.protocols[id].combineNonces(&finished.replies),
	}
	sum := id.GetGroup().Zero()
	for _, reply := range finished.replies {
		share, err := id.GetGroup().DecodeScalar(reply.Masked)
		//guard:reject I3 sim.TestUnusableReplyIsNotSealed
		if err != nil || seal.R == nil {
			return false
		}
		sum = sum.Add(share)
	}
	seal.Masked = sum.Encode()
	c.roundTimes[id].addSample(c.now, c.now-finished.startedAt)
	c.service.hedgeBudgets[id].recordFinishedRound(finished, c.now)
	c.proposer.add(logformat.AppendSeal(c.proposer.commands, seal))
	c.setPhase(p, phaseProposed)
	p.rounds = append(p.rounds, finished)
	return true
}

func (c *Coordinator) proposeAbort(p *payment, abort logformat.Abort) {
	c.proposer.add(logformat.AppendAbort(c.proposer.commands, abort))
	c.setPhase(p, phaseProposed)
}
