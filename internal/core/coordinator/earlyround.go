package coordinator

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/core/signer"
)

// maxEarlyRounds bounds the rounds whose entries are not applied yet.
const maxEarlyRounds = 1 << 12

// earlyRounds holds the rounds that were requested together with their payments' log entry. A signer
// answers such a round when it appends the entry, or else when it applies it (package signer has the rules). A member
// for which the entry makes no reservation costs only its nonces.
type earlyRounds struct {
	// pending holds the rounds that have no block yet, in the order of their entries.
	pending []*round
	// reserved holds the payments that were reserved since the last Process.
	reserved signer.Reservations[ledger.Payment]
	// adoptedPayment is the highest payment as of the latest adoption. voteShares holds each operator's shares of later ones.
	adoptedPayment logformat.PaymentID
	voteShares     [cluster.OperatorCount][]*peerproto.MaskShares
}

// startEarlyRounds starts ordinary rounds for payments, which the entry at index holds in that order. It overwrites payments.
func (c *Coordinator) startEarlyRounds(index uint64, payments []proposedPayment) {
	for len(payments) > 0 && len(c.early.pending) < maxEarlyRounds {
		var early *round
		if early, payments = c.prepareEarlyRound(index, payments, false); early != nil {
			c.sendEarlyRound(early)
		}
	}
}

// prepareEarlyRound returns a round for the first of payments and for all that fit it, or nil if no signers are ready.
// It overwrites payments with the rest.
func (c *Coordinator) prepareEarlyRound(index uint64, payments []proposedPayment, mayBeDirect bool) (early *round, rest []proposedPayment) {
	first, draft, availability := payments[0], newRoundDraft(index, len(payments)), c.getAvailability()
	chain := first.Request.Intent.Payee.Chain
	early = &round{proposed: make([]proposedPayment, 0, cap(draft.request.Members))}
	rest = slices.DeleteFunc(payments, func(payment proposedPayment) bool {
		request := payment.Request
		if len(draft.request.Members) == peerproto.MaxBlockSize || request.Intent.Payee.Chain != chain || payment.isInDoubt != first.isInDoubt {
			return false
		}
		keys, holders := c.config.Ledger.PredictKeys(request, availability)
		isAdded := draft.tryAddMember(peerproto.RoundMember{Tag: peerproto.GetRequestTag(request)}, request, keys, holders)
		if isAdded {
			early.proposed = append(early.proposed, payment)
		}
		return isAdded
	})
	early.members = make([]*payment, len(early.proposed))
	criteria := signerCriteria{scheme: scheme.GetByChain(chain), confirmed: draft.holders, mayBeDirect: mayBeDirect, keyEpoch: draft.request.Seeds.Epoch}
	signers, isReady := c.prepareRound(&criteria, cluster.AllOperators, early)
	if !isReady {
		return nil, rest
	}
	early.completeRequests(signers, draft.request)
	return early, rest
}

func (c *Coordinator) sendEarlyRound(early *round) {
	for _, payment := range early.proposed {
		//guard:effect I7 sim.TestEditWaitsForNoDirectRound
		c.gates.setHold(payment.SubmittedRequest, !early.isDirect())
	}
	c.sendRound(early)
	c.early.pending, early.proposed = append(c.early.pending, early), nil
}

// adoptEarlyRounds gives a block to each early round whose entry the ledger has applied.
func (c *Coordinator) adoptEarlyRounds() {
	applied := c.config.Ledger.GetHead().Index
	for e := &c.early; len(e.pending) > 0 && e.pending[0].requests[0].Index <= applied; e.pending[0], e.pending = nil, e.pending[1:] {
		c.adoptEarlyRound(e.pending[0])
	}
	c.early.reserved.Reset()
	c.early.adoptedPayment = c.highestPayment
	c.deliverEarlyVoteShares()
}

func (c *Coordinator) adoptEarlyRound(early *round) {
	request := &early.requests[0]
	b := c.newBlock(request.GetScheme(), request.Index)
	b.members, b.shareTimer = make([]*payment, 0, len(request.Members)), stoppedTimer
	var voteShares []shareSet
	if early.isDirect() {
		voteShares = make([]shareSet, len(request.Members))
	}
	for position, open := range c.early.reserved.MatchTags(request) {
		if open == nil || !early.hasMember(open, position) {
			continue
		}
		if p := c.getTracked(open); p != nil && p.block == nil && p.evaluation.Index == b.index && p.getScheme() == b.scheme {
			b.addMember(p)
			if early.members[position] = p; early.isDirect() {
				p.pin.voteShares = &voteShares[position]
			}
		}
	}
	if c.addRound(b, early); early.isClosed {
		c.closePins(b.members, 0)
		b.roundTimer.deadline = c.now
	}
	buffered := early.replies
	if early.objectors != 0 {
		early.awaitObjectors()
	} else if !early.isClosed && slices.ContainsFunc(buffered[:], func(reply *peerproto.SignReply) bool { return reply != nil && reply.IsEarly }) {
		// The requests have arrived. The timeout still allows for a signer that waits for the apply.
		b.roundTimer.start(c.now, c.computeRoundTimeout(b)-c.getQuorumRoundTrip()/2)
	}
	if early.isDirect() && !early.isClosed && early.objectors == 0 {
		// What has delayed the commit may delay the shares too, and a Close just before them leaves few votes.
		b.roundTimer.deadline += min(2*max(0, c.now-early.sentAt-c.getQuorumRoundTrip()-slowMargin), maxTimeout/2)
	}
	clear(early.replies[:])
	for rank, reply := range buffered {
		if reply != nil && c.rounds[request.Round] != nil {
			c.takeReply(early, rank, reply)
		}
	}
}
