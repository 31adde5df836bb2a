package server

import (
	"context"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// describeProblem answers an authentic command on its leader. A client, a proxy or a node may have sent the same
// request before, so a rejection says whether such a copy was executed. The log has committed the rejection before
// this look-up, so no copy can be executed after it.
func (s *Server) describeProblem(c *call, problem *api.Problem) response {
	// A payment's copy gets the payment, even from a revoked key.
	if c.routeIndex == paymentRoute || problem.Code == api.ProblemOverloaded || problem.Code == api.ProblemUnavailable {
		return newProblemResponse(problem)
	}
	request, err := logformat.NewUnparsedRequest(s.clusterID, c.method, c.target, c.key, c.timestamp, c.signature, c.body)
	if err != nil {
		return s.newErrorResponse(c, err)
	}
	marked := *problem // Concurrent copies share problem.
	ctx, cancel := context.WithDeadline(context.Background(), c.deadline)
	defer cancel()
	isExecuted, err := s.readLedger(ctx, c, ledger.ExecutionQuery{Request: request}, false)
	if err != nil {
		return s.newErrorResponse(c, err)
	}
	if marked.IsExecuted = isExecuted.(bool); marked.IsExecuted {
		marked.Detail = describeExecutedCopy(problem.Detail)
	}
	return newProblemResponse(&marked)
}

// describeExecutedCopy omits the detail of a remembered rejection, which denies that the request has any effect.
func describeExecutedCopy(detail string) string {
	const prefix = "an earlier copy of this signed request was executed, and only this copy failed: "
	if strings.Contains(detail, ledger.RejectedBeforeDetail) {
		return prefix + "the state has changed since"
	}
	return prefix + detail
}
