package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// The limits on changes that wait for a quorum of admins.
const (
	// ProposalLifetime is the number of milliseconds from a change's first vote to its expiry.
	ProposalLifetime = 7 * 24 * 60 * 60 * 1000
	// MaxProposalsPerAdmin counts the pending changes that an admin sent first, so that one admin
	// cannot block the others.
	MaxProposalsPerAdmin    = 500
	MaxProposalsPerBusiness = 8000
	// MaxProposalSize bounds the stored bytes of one change. Equal bodies are stored once.
	MaxProposalSize = 4 * api.MaxBodySize
)

// A proposal summarizes a pending change, whose ChangeRecord is stored under its own key.
type proposal struct {
	id        api.Hash
	kind      api.ChangeKind
	wallet    string
	proposer  api.Key
	createdAt int64
	// isFrozenPolicy is set only from entry version 3. saveAdminState stores it after all proposals.
	isFrozenPolicy bool
	// size is the number of bytes that the last vote loaded or stored. It is not stored, and only EstimateVoteCost reads it.
	size int
}

func (p *proposal) isExpired(now int64) bool { return now >= p.createdAt+ProposalLifetime }

func (p *proposal) append(data []byte) []byte {
	data = append(append(data, p.id[:]...), p.proposer[:]...)
	return codec.AppendUvarints(codec.AppendBytes(codec.AppendBytes(data, p.kind), p.wallet), uint64(p.createdAt))
}

func (p *proposal) read(d *codec.Decoder) {
	d.ReadFixed(p.id[:])
	d.ReadFixed(p.proposer[:])
	p.kind, p.wallet, p.createdAt = api.ChangeKind(d.ReadString()), d.ReadString(), int64(d.ReadUvarint())
}

// findProposal returns the index in b.proposals of the change with the given ID, or -1 if it is not pending at now.
func (b *business) findProposal(id api.Hash, now int64) int {
	return slices.IndexFunc(b.proposals, func(p proposal) bool { return p.id == id && !p.isExpired(now) })
}

// removeProposals deletes pending changes of a business. The caller must then save the admin state.
func (l *Ledger) removeProposals(b *business, matches func(*proposal) bool) {
	b.proposals = slices.DeleteFunc(b.proposals, func(p proposal) bool {
		if !matches(&p) && !p.isExpired(l.head.Time) {
			return false
		}
		l.delete(l.makeProposalKey(b.number, p.id))
		return true
	})
}

// loadProposal returns a pending change under the current policy. It drops the votes of keys that are no
// longer admins, and requires the current quorum.
func (s *store) loadProposal(b *business, id api.Hash) *ChangeRecord {
	c := new(ChangeRecord)
	s.decodeRequired(s.makeProposalKey(b.number, id), c.read)
	c.Calls = slices.DeleteFunc(c.Calls, func(call logformat.SignedCall) bool { return !b.policy.IsAdmin(call.Key) })
	c.Required = b.policy.GetQuorum()
	return c
}

// voteForChange adds request to the votes for c, and commits c if they make a quorum.
func (l *Ledger) voteForChange(b *business, c *ChangeRecord, request *logformat.Request, isReplay bool) answer {
	now := l.head.Time
	summary := proposal{id: c.ID, kind: c.Kind, wallet: c.Wallet, proposer: request.Key, createdAt: now}
	summary.isFrozenPolicy = l.hasRule(rule.FreezeRenewal) && isFrozenPolicy(request)
	index := b.findProposal(c.ID, now)
	if c.Required = b.policy.GetQuorum(); index >= 0 {
		summary, c.Calls = b.proposals[index], l.loadProposal(b, c.ID).Calls
		b.proposals[index].size = c.measureContent()
	}
	hasVoted := hasCaller(c.Calls, request.Key)
	switch {
	case isReplay && hasVoted:
		return answer{pending: l.describeChange(c, summary.createdAt)}
	//guard:reject I1 TestReplayedVoteDoesNotReviveAnExpiredChange
	case isReplay:
		return answer{problem: newReplayConflict(request)}
	//guard:require I1 TestAdminQuorum
	case !hasVoted:
		c.Calls = append(c.Calls, request.GetSignedCall())
	}
	if problem := l.checkLockout(b, request.BusinessPolicy, c); problem != nil {
		return answer{problem: problem}
	}
	//guard:require I1 TestAdminQuorum only=Required
	if len(c.Calls) >= c.Required {
		l.commitChange(b, c)
		return answer{business: b}
	}
	if hasVoted && l.hasRule(rule.IdempotentVotes) {
		return answer{pending: l.describeChange(c, summary.createdAt)}
	}
	data := c.append(nil)
	//guard:reject I7 TestStoredBodiesOfOneChangeAreBounded
	if len(data) > MaxProposalSize {
		return answer{problem: api.NewProblem(api.ProblemTooLarge,
			"the admins' requests for change %s have %d bytes: expected at most %d; send the same body as the others",
			c.ID, len(data), MaxProposalSize)}
	}
	if index < 0 {
		if problem := b.checkProposalQuota(request.Key, l.classifyUrgency(b, request), now); problem != nil {
			return answer{problem: problem}
		}
		l.removeProposals(b, func(p *proposal) bool { return p.id == c.ID })
		index, b.proposals = len(b.proposals), append(b.proposals, summary)
		l.saveAdminState(b)
	}
	b.proposals[index].size = c.measureContent()
	l.setShared(l.makeProposalKey(b.number, c.ID), data)
	l.verdicts = append(append(append(l.verdicts, verdictProposal), c.ID[:]...), byte(len(c.Calls)))
	pending := l.describeChange(c, summary.createdAt)
	if !hasVoted && l.version >= logformat.EntryVersion2 {
		l.appendEvent(b, Event{Pending: pending})
	}
	return answer{pending: pending}
}

// checkProposalQuota doubles the limits for a removal, so that other changes cannot leave it without room.
func (b *business) checkProposalQuota(proposer api.Key, class urgency, now int64) *api.Problem {
	var totalCount, ownCount int
	for i := range b.proposals {
		if p := &b.proposals[i]; !p.isExpired(now) {
			if totalCount++; p.proposer == proposer {
				ownCount++
			}
		}
	}
	ownLimit, totalLimit := MaxProposalsPerAdmin, MaxProposalsPerBusiness
	if class == urgencyRemoval {
		ownLimit, totalLimit = 2*ownLimit, 2*totalLimit
	}
	//guard:reject I7 TestOneAdminCannotFillTheProposals TestPendingChangesOfABusinessAreBounded
	if ownCount >= ownLimit || totalCount >= totalLimit {
		return newQuotaExceeded(decisionPollInterval,
			"too many changes wait for other admins: key %s has %d of at most %d, and the business %d of at most %d",
			proposer, ownCount, ownLimit, totalCount, totalLimit)
	}
	return nil
}
