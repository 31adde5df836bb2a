package shard

import (
	"errors"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// ErrBadSignature means that a request's key did not sign it.
var ErrBadSignature = errors.New("the request's signature is invalid")

// unverifiedRequest is a request for shard that waits for the verification of its signature.
type unverifiedRequest struct {
	shard *Shard
	*coordinator.SubmittedRequest
}

// Submit runs a client's command on this node's coordinator of shard. It calls done exactly once,
// from any goroutine, with an outcome, ErrBadSignature or coordinator.ErrNotLeader.
func (s *Set) Submit(shard cluster.Shard, request *logformat.Request, done func(ledger.Outcome, error)) {
	arrival := &coordinator.SubmittedRequest{Request: request, Receiver: coordinator.ReceiverFunc(done), StageStartedAt: s.config.Clock.GetMonotonicTime()}
	if !s.submissions.Push(unverifiedRequest{s.shards[shard], arrival}) {
		done(ledger.Outcome{Problem: api.NewProblem(api.ProblemOverloaded, "%d requests are waiting for verification", maxQueuedSubmissions)}, nil)
	}
}

// SubmitVerified is Submit for a request whose signature this node has verified for its signing text.
func (s *Set) SubmitVerified(shard cluster.Shard, request *logformat.Request, done func(ledger.Outcome, error)) {
	s.shards[shard].submitBlock([]*coordinator.SubmittedRequest{{Request: request, Receiver: coordinator.ReceiverFunc(done), StageStartedAt: s.config.Clock.GetMonotonicTime()}})
}

func (s *Set) verifySubmissions(submissions []unverifiedRequest) {
	requests := make([]*logformat.Request, len(submissions))
	for i, submission := range submissions {
		requests[i] = submission.Request
	}
	for i, isValid := range logformat.VerifyRequests(s.clusterID, requests) {
		//guard:require I1 sim.TestLeaderAppendsNoForgedRequest
		if submission := submissions[i]; isValid {
			submission.shard.submitBlock([]*coordinator.SubmittedRequest{submission.SubmittedRequest})
		} else {
			submission.Receiver.HandleResult(ledger.Outcome{}, ErrBadSignature)
		}
	}
}
