package coordinator

import (
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// A payment has three sign replies and five mask shares. Other cores have written those messages, and the
// payment's own state was last used milliseconds ago, so each access is a cache miss. The functions of this
// file follow one pointer at a time for a window of messages or submissions, which makes the misses overlap
// (journal/serial-step.md). They change no state.

// PrefetchMessages makes HandleSignReply and HandleMaskShare faster for up to ledger.PrefetchWindow messages.
// It ignores other kinds.
func (c *Coordinator) PrefetchMessages(messages []peerproto.Message) {
	for _, message := range messages {
		switch message := message.(type) {
		case *peerproto.SignReply:
			prefetch.Value(message)
		case *peerproto.MaskShare:
			prefetch.Value(message)
		}
	}
	for _, message := range messages {
		switch message := message.(type) {
		case *peerproto.SignReply:
			c.early.byID.prefetchSlot(message.Round)
			prefetch.Slice(message.R)
		case *peerproto.MaskShare:
			c.payments.prefetchSlot(message.Payment)
		}
	}
	rounds := make([]*earlyRound, 0, ledger.PrefetchWindow)
	for _, message := range messages {
		switch message := message.(type) {
		case *peerproto.SignReply:
			if early := c.early.byID.get(message.Round); early != nil {
				prefetch.Value(early)
				rounds = append(rounds, early)
			}
		case *peerproto.MaskShare:
			prefetch.Value(c.payments.get(message.Payment))
		}
	}
	for _, early := range rounds {
		prefetch.Value(early.payment)
		for _, reply := range &early.replies {
			prefetch.Value(reply)
		}
		if early.evaluation != nil {
			prefetch.Value(&early.evaluation.Digest)
		}
	}
}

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
	requests := make([]*logformat.Request, 0, ledger.PrefetchWindow)
	for _, submission := range submissions[:min(len(submissions), ledger.PrefetchWindow)] {
		request := submission.Request
		prefetch.String(request.Business)
		prefetch.String(request.RequestID)
		prefetch.Slice(request.Transaction)
		c.intake.proposed.Prefetch(hashSignature(&request.Signature))
		requests = append(requests, request)
	}
	c.config.Ledger.PrefetchRequests(requests)
}

// prefetchOpenings runs on a worker, and loads what openSeals reads.
func prefetchOpenings(jobs []*opening) {
	for _, job := range jobs {
		prefetch.Value(job)
	}
	for _, job := range jobs {
		prefetch.Value(job.open)
		prefetch.Value(&job.keys.PublicKeys)
		if job.sealedRound != nil {
			prefetch.Value(&job.sealedRound.requests[0].Signers)
		}
	}
	for _, job := range jobs {
		evaluation := job.candidate.Evaluation
		prefetch.Value(&job.keys.PublicKeys[evaluation.Key.Index])
		prefetch.Slice(evaluation.Payload)
	}
}
