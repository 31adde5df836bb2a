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
}

// startEarlyRounds starts the rounds for requests, which the entry at index holds in that order. It overwrites requests.
func (c *Coordinator) startEarlyRounds(index uint64, requests []*logformat.Request) {
	for len(requests) > 0 && len(c.early.pending) < maxEarlyRounds {
		chain, draft, availability := requests[0].Intent.Payee.Chain, newRoundDraft(index, len(requests)), c.getAvailability()
		requests = slices.DeleteFunc(requests, func(request *logformat.Request) bool {
			if len(draft.request.Members) == peerproto.MaxBlockSize || request.Intent.Payee.Chain != chain {
				return false
			}
			keys, holders := c.config.Ledger.PredictKeys(request, availability)
			return draft.tryAddMember(peerproto.RoundMember{Tag: peerproto.GetRequestTag(request)}, request, keys, holders)
		})
		early := &round{members: make([]*payment, len(draft.request.Members))}
		if signers, isReady := c.prepareRound(&signerCriteria{scheme: scheme.GetByChain(chain), confirmed: draft.holders}, cluster.AllOperators, early); isReady {
			c.sendRound(early, signers, draft.request)
			c.early.pending = append(c.early.pending, early)
		}
	}
}

// adoptEarlyRounds gives a block to each early round whose entry the ledger has applied.
func (c *Coordinator) adoptEarlyRounds() {
	applied := c.config.Ledger.GetHead().Index
	for e := &c.early; len(e.pending) > 0 && e.pending[0].requests[0].Index <= applied; e.pending[0], e.pending = nil, e.pending[1:] {
		c.adoptEarlyRound(e.pending[0])
	}
	c.early.reserved.Reset()
}

func (c *Coordinator) adoptEarlyRound(early *round) {
	request := &early.requests[0]
	b := c.newBlock(request.GetScheme(), request.Index)
	b.members = make([]*payment, 0, len(request.Members))
	for position, open := range c.early.reserved.MatchTags(request) {
		if open == nil {
			continue
		}
		if p := c.getTracked(open); p != nil && p.block == nil && p.evaluation.Index == b.index && p.getScheme() == b.scheme {
			b.addMember(p)
			early.members[position] = p
		}
	}
	c.addRound(b, early)
	buffered := early.replies
	if early.objectors != 0 {
		early.awaitObjectors()
	} else if slices.ContainsFunc(buffered[:], func(reply *peerproto.SignReply) bool { return reply != nil && reply.IsEarly }) {
		// The requests have arrived. The timeout still allows for a signer that waits for the apply.
		b.roundTimer.start(c.now, c.computeRoundTimeout(b)-c.getQuorumRoundTrip()/2)
	}
	clear(early.replies[:])
	for rank, reply := range buffered {
		if reply != nil && c.rounds[request.Round] != nil {
			c.takeReply(early, rank, reply)
		}
	}
}
