package coordinator

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

const (
	// earlyRoundTimeout and maxEarlyRounds bound the early rounds whose replies are still accepted.
	earlyRoundTimeout = 2 * time.Second
	maxEarlyRounds    = 1 << 14
)

// earlyRound is a round that is requested together with the payment's log entry. The signers
// learn of the entry's commit when the leader does, so they can then sign without waiting half a
// round trip for a request. As in any round, each signs only a reservation that its own replica has
// applied (I1). If the entry makes none, the round costs only its nonces.
type earlyRound struct {
	round
	// payment is set once adoptEarlyRound has made this the first round of that payment.
	payment *payment
	// isDecided says that the ledger has applied the request.
	isDecided bool
	// buffered holds the replies that arrived before payment was set, indexed by the signer's rank.
	buffered [cluster.Threshold]*peerproto.SignReply
}

type earlyRounds struct {
	// candidates holds the payments that the current Process has added to the proposer.
	candidates []*SubmittedRequest
	byID       serialTable[uint64, earlyRound]
	ordered    []*earlyRound
}

// isNeeded reports whether a reply to r can still be of use.
func (r *earlyRound) isNeeded(now time.Duration) bool {
	isSigning := r.payment != nil && r.payment.phase == phaseSigning
	return now-r.startedAt < earlyRoundTimeout && (!r.isDecided || isSigning)
}

// expire must not run between HandleOutcome and the Process that adopts the round.
func (e *earlyRounds) expire(now time.Duration) {
	for len(e.ordered) > 0 && !e.ordered[0].isNeeded(now) {
		e.byID.remove(e.ordered[0].requests[0].Round)
		e.ordered[0], e.ordered = nil, e.ordered[1:]
	}
}

// startEarlyRounds starts a round for each candidate, if the entry at index holds them. An index of
// zero only drops the candidates.
func (c *Coordinator) startEarlyRounds(index uint64) {
	for _, submission := range c.early.candidates {
		if index != 0 && len(c.early.ordered) < maxEarlyRounds {
			c.startEarlyRound(submission, index)
		}
	}
	c.early.candidates = slices.Delete(c.early.candidates, 0, len(c.early.candidates))
}

func (c *Coordinator) startEarlyRound(submission *SubmittedRequest, index uint64) {
	criteria := signerCriteria{scheme: scheme.GetByChain(submission.Request.Intent.Payee.Chain), confirmed: cluster.AllOperators}
	early := &earlyRound{round: round{startedAt: c.now}}
	if signers, isReady := c.prepareRound(&criteria, &early.round); isReady {
		c.sendRound(&early.round, peerproto.SignRequest{Tag: peerproto.GetRequestTag(submission.Request), Index: index, Signers: signers, Verified: submission.Request})
		c.early.byID.insert(c.lastID, early)
		c.early.ordered, submission.earlyRound = append(c.early.ordered, early), early
	}
}

// adoptEarlyRound makes p.earlyRound the payment's first round, if it names the current evaluation.
func (c *Coordinator) adoptEarlyRound(p *payment) {
	early := p.earlyRound
	p.earlyRound = nil
	if p.phase != phaseSigning || p.attemptCount > 0 || early.requests[0].Index != p.evaluation.Index || c.early.byID.get(early.requests[0].Round) == nil {
		return
	}
	early.payment, early.evaluation, early.startedAt = p, p.evaluation, c.now
	c.addRound(p, &early.round)
	for rank, reply := range early.buffered {
		if reply != nil {
			c.handleRoundReply(p, early.signers[rank], reply)
		}
	}
}

func (c *Coordinator) handleEarlyReply(from cluster.NodeID, reply *peerproto.SignReply) {
	early := c.early.byID.get(reply.Round)
	if early == nil {
		return
	}
	if early.payment != nil {
		c.handleRoundReply(early.payment, from, reply)
	} else if rank := slices.Index(early.signers[:], from); rank >= 0 && early.buffered[rank] == nil {
		early.buffered[rank] = reply
	}
}
