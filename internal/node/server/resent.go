package server

import (
	"context"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// describeProblem answers an authentic command on its leader. A proxy may have sent the same request before, unknown
// to the caller, so the answer says whether such a copy was executed.
func (s *Server) describeProblem(c *call, problem *api.Problem) response {
	answer := newProblemResponse(problem)
	if c.routeIndex == paymentRoute || !answer.deniesEffect() { // A payment's copy gets the payment, even from a revoked key.
		return answer
	}
	if isExecuted, err := s.findEarlierCopy(c, s.config.Backend.ReadReplica, (*ledger.Ledger).HasExecuted); err != nil {
		return s.newErrorResponse(c, err)
	} else if !isExecuted {
		return answer
	}
	marked := *problem // Concurrent copies share problem.
	marked.IsExecuted = true
	marked.Detail = "an earlier copy of this signed request was executed, and only this copy failed: " + problem.Detail
	return newProblemResponse(&marked)
}

// mayHaveSubmittedCopy reports whether this leader has admitted another copy of c, or the ledger may show one that
// an earlier leader admitted. It tells a caller without a valid signature nothing.
func (s *Server) mayHaveSubmittedCopy(c *call) bool {
	if !s.isAuthentic(c) {
		return false
	}
	lookUp := (*ledger.Ledger).HasExecuted
	if c.routeIndex == paymentRoute || c.getRoute().path == withdrawalTransactionPath {
		lookUp = (*ledger.Ledger).HasSubmittedPayment
	}
	// The barrier makes a new leader apply all that an earlier one may have committed.
	isFound, err := s.findEarlierCopy(c, s.config.Backend.Read, lookUp)
	return isFound || err != nil || s.admittedChanges.Contains(hashSignature(c)) || s.callsWithinDeadline.Contains(hashSignature(c))
}

// findEarlierCopy runs lookUp on the ledger that read passes.
func (s *Server) findEarlierCopy(
	c *call, read func(context.Context, cluster.Shard, func(*ledger.Ledger)) error, lookUp func(*ledger.Ledger, *logformat.Request) (bool, error),
) (bool, error) {
	request, err := logformat.NewUnparsedRequest(s.clusterID, c.method, c.target, c.key, c.timestamp, c.signature, c.body)
	if err != nil {
		return false, err
	}
	// The read may outlast the call, so its results are used only if ReadReplica succeeds.
	var isExecuted bool
	var ledgerErr error
	if err := read(s.deadlines.getContext(c.deadline), c.shard, func(l *ledger.Ledger) {
		isExecuted, ledgerErr = lookUp(l, request)
	}); err != nil {
		return false, err
	}
	return isExecuted, ledgerErr
}
