package coordinator

import (
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// prefetchSubmissions makes Submit faster for up to ledger.PrefetchWindow submissions.
func prefetchSubmissions(submissions []*SubmittedRequest) {
	for _, submission := range submissions {
		prefetch.Value(submission)
	}
	for _, submission := range submissions {
		prefetch.Value(submission.Request)
	}
}

// prefetchRequests prepares the ledger and the intake for the first ledger.PrefetchWindow of submissions.
func (c *Coordinator) prefetchRequests(submissions []*SubmittedRequest) {
	for _, submission := range submissions[:min(len(submissions), ledger.PrefetchWindow)] {
		c.intake.proposed.Prefetch(hashSignature(&submission.Request.Signature))
		c.config.Ledger.PrefetchRequest(&submission.prepared)
	}
}
