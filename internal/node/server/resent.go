package server

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/wire"
)

// describeProblem answers an authentic command on its leader. A proxy may have sent the same request before, unknown
// to the caller, so the answer says whether such a copy was executed.
func (s *Server) describeProblem(c *call, problem *api.Problem) response {
	answer := newProblemResponse(problem)
	if c.routeIndex == paymentRoute || !answer.deniesEffect() { // A payment's copy gets the payment, even from a revoked key.
		return answer
	}
	if isExecuted, err := s.hasExecuted(c); err != nil {
		return s.newErrorResponse(c, err)
	} else if !isExecuted {
		return answer
	}
	marked := *problem // Concurrent copies share problem.
	marked.IsExecuted = true
	marked.Detail = "an earlier copy of this signed request was executed, and only this copy failed: " + problem.Detail
	return newProblemResponse(&marked)
}

// hasExecuted is Ledger.HasExecuted on this node's replica.
func (s *Server) hasExecuted(c *call) (bool, error) {
	request, err := wire.NewUnparsedRequest(s.clusterID, c.method, c.target, c.key, c.timestamp, c.signature, c.body)
	if err != nil {
		return false, err
	}
	// The read may outlast the call, so its results are used only if ReadReplica succeeds.
	var isExecuted bool
	var ledgerErr error
	if err := s.config.Backend.ReadReplica(s.deadlines.getContext(c.deadline), c.shard, func(l *ledger.Ledger) {
		isExecuted, ledgerErr = l.HasExecuted(request)
	}); err != nil {
		return false, err
	}
	return isExecuted, ledgerErr
}
