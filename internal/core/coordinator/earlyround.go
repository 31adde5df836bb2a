package coordinator

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/core/signer"
)

// maxEarlyRounds bounds the rounds whose entries are not applied yet.
const maxEarlyRounds = 1 << 12

// earlyRounds holds the rounds that were requested together with their payments' log entry. The signers
// learn of the entry's commit when the leader does, so they can then sign without waiting half a
// round trip for a request. As in any round, each signs only reservations that its own replica has
// applied (I1). A member for which the entry makes none costs only its nonces.
type earlyRounds struct {
	// pending holds the rounds that have no block yet, in the order of their entries.
	pending []*round
	// reserved holds the payments that were reserved since the last Process.
	reserved signer.Reservations
}

// startEarlyRounds starts the rounds for requests, which the entry at index holds in that order.
func (c *Coordinator) startEarlyRounds(index uint64, requests []*logformat.Request) {
	var byScheme [scheme.Count][]*logformat.Request
	for i, request := range requests {
		id := scheme.GetByChain(request.Intent.Payee.Chain)
		byScheme[id] = append(slices.Grow(byScheme[id], len(requests)-i), request)
	}
	for id, selected := range byScheme {
		for members := range slices.Chunk(selected, peerproto.MaxBlockSize) {
			if len(c.early.pending) < maxEarlyRounds {
				c.startEarlyRound(scheme.ID(id), index, members)
			}
		}
	}
}

func (c *Coordinator) startEarlyRound(id scheme.ID, index uint64, requests []*logformat.Request) {
	early := &round{members: make([]*payment, len(requests))}
	signers, isReady := c.prepareRound(&signerCriteria{scheme: id, confirmed: cluster.AllOperators}, early)
	if !isReady {
		return
	}
	members := make([]peerproto.RoundMember, len(requests))
	for i, request := range requests {
		members[i].Tag = peerproto.GetRequestTag(request)
	}
	c.sendRound(early, peerproto.SignRequest{Index: index, Signers: signers, Members: members, Verified: requests})
	c.early.pending = append(c.early.pending, early)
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
	clear(early.replies[:])
	for rank, reply := range buffered {
		if reply != nil {
			c.HandleSignReply(early.signers[rank], reply)
		}
	}
}
