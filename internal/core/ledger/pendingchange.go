package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// notDiscarded is the reason for removing a proposal that has taken effect.
const notDiscarded api.DiscardReason = ""

// removeProposals deletes pending changes of a business. The caller must then save the admin state.
func (l *Ledger) removeProposals(b *state.Business, reason api.DiscardReason, matches func(*record.Proposal) bool) {
	b.Proposals = slices.DeleteFunc(b.Proposals, func(p record.Proposal) bool {
		if !matches(&p) && !p.IsExpired(l.meta.Head.Time) {
			return false
		}
		if discarded := p.Discard(reason, l.meta.Head.Time); discarded.Reason != notDiscarded && l.hasRule(rule.DiscardedChanges) {
			l.storeDiscardedChange(b, &p, discarded)
		}
		l.store.Delete(l.store.MakeProposalKey(b.Number, p.ID))
		return true
	})
}

func (l *Ledger) storeDiscardedChange(b *state.Business, p *record.Proposal, change *api.DiscardedChange) {
	switch {
	case change.Reason != api.DiscardSuperseded:
	case change.Wallet == "":
		change.Version = b.Policy.Version
	default:
		change.Version = l.store.LoadWallet(b, change.Wallet).Policy.Version
	}
	var content []byte
	if l.hasRule(rule.DiscardedContent) {
		if change.Proposer = p.Proposer; isPolicyKind(p.Kind) {
			content = l.store.LoadProposal(b, p.ID).Content
		}
	}
	l.store.Set(l.makeDiscardedChangeKey(b, change.ID), record.AppendDiscardedChange(nil, change, content))
}

func isPolicyKind(kind api.ChangeKind) bool {
	return kind == api.ChangeBusinessPolicy || kind == api.ChangeWalletPolicy
}

// forgetDiscardedEdit takes a change that is pending or in effect. A withdrawal's record stays, because it blocks later votes.
func (l *Ledger) forgetDiscardedEdit(b *state.Business, c *record.Change) {
	if l.hasRule(rule.DiscardedContent) && isPolicyKind(c.Kind) && l.getDiscardReason(b, c.ID) != notDiscarded {
		l.store.Delete(l.makeDiscardedChangeKey(b, c.ID))
	}
}

func (l *Ledger) makeDiscardedChangeKey(b *state.Business, id api.Hash) []byte {
	return append(l.store.MakeBusinessKey(state.PrefixDiscardedChange, b.Number), id[:]...)
}

// getDiscardReason returns notDiscarded unless a pending change with id has ended without effect.
func (l *Ledger) getDiscardReason(b *state.Business, id api.Hash) (reason api.DiscardReason) {
	l.store.Decode(l.makeDiscardedChangeKey(b, id), func(d *codec.Decoder) { reason = record.ReadDiscardedChange(d, id, false).Reason })
	return reason
}

// voteForChange adds request to the votes for c, and commits c if they make a quorum and no delay holds it.
func (l *Ledger) voteForChange(b *state.Business, c *record.Change, request *logformat.Request, isReplay bool) answer {
	now := l.meta.Head.Time
	summary := record.Proposal{ID: c.ID, Kind: c.Kind, Wallet: c.Wallet, Proposer: request.Key, CreatedAt: now}
	summary.IsFrozenPolicy = l.hasRule(rule.FreezeRenewal) && isFrozenPolicy(request)
	index := b.FindProposal(c.ID, now)
	if c.Required = b.Policy.GetQuorum(); index >= 0 {
		summary, c.Calls = b.Proposals[index], l.store.LoadProposal(b, c.ID).Calls
		b.Proposals[index].Size = c.MeasureContent()
	}
	hasVoted := record.HasVoted(c.Calls, b.Policy, request.Key)
	switch {
	case isReplay && hasVoted:
		return answer{pending: l.store.DescribeProposal(c, &summary)}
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
	startsDelay := false
	//guard:require I1 TestAdminQuorum only=Required
	if len(c.Calls) >= c.Required {
		startsDelay = summary.NotBefore == 0
		if summary.NotBefore = l.computeNotBefore(b, c, &summary); summary.NotBefore == 0 {
			return l.acceptChange(b, c, request)
		}
	}
	if hasVoted && !startsDelay && l.hasRule(rule.IdempotentVotes) {
		return answer{pending: l.store.DescribeProposal(c, &summary)}
	}
	data := c.Append(nil)
	//guard:reject I7 TestStoredBodiesOfOneChangeAreBounded
	if len(data) > record.MaxProposalSize {
		return answer{problem: api.NewProblem(api.ProblemTooLarge,
			"the admins' requests for change %s have %d bytes: expected at most %d; send the same body as the others",
			c.ID, len(data), record.MaxProposalSize)}
	}
	if index < 0 {
		if problem := checkProposalQuota(b, request.Key, l.classifyUrgency(b, request), now); problem != nil {
			return answer{problem: problem}
		}
		l.removeProposals(b, api.DiscardExpired, func(p *record.Proposal) bool { return p.ID == c.ID })
		l.forgetDiscardedEdit(b, c)
		index, b.Proposals = len(b.Proposals), append(b.Proposals, summary)
		l.store.SaveAdminState(b)
	} else if startsDelay {
		b.Proposals[index].NotBefore = summary.NotBefore
		l.store.SaveAdminState(b)
	}
	b.Proposals[index].Size = c.MeasureContent()
	l.store.SetShared(l.store.MakeProposalKey(b.Number, c.ID), data)
	l.verdicts = append(append(append(l.verdicts, verdictProposal), c.ID[:]...), byte(len(c.Calls)))
	pending := l.store.DescribeProposal(c, &summary)
	if (!hasVoted || startsDelay) && l.hasRule(rule.PendingChangeEvents) {
		l.appendEvent(b, record.Event{Pending: pending})
	}
	return answer{pending: pending}
}

// acceptChange commits c, whose last vote is request.
func (l *Ledger) acceptChange(b *state.Business, c *record.Change, request *logformat.Request) answer {
	if isFrozenPolicy(request) && !isTargetFrozen(b, l.store.LoadWallet(b, c.Wallet), c) {
		l.discardPendingWithdrawals(b, c.Wallet)
	}
	l.recordEdit(b, c, request)
	l.commitChange(b, c)
	l.forgetDiscardedEdit(b, c)
	return answer{business: b}
}

// checkProposalQuota doubles the limits for a removal, so that other changes cannot leave it without room.
func checkProposalQuota(b *state.Business, proposer api.Key, class urgency, now int64) *api.Problem {
	var totalCount, ownCount int
	for i := range b.Proposals {
		if p := &b.Proposals[i]; !p.IsExpired(now) {
			if totalCount++; b.Policy.IsSamePerson(p.Proposer, proposer) {
				ownCount++
			}
		}
	}
	ownLimit, totalLimit := record.MaxProposalsPerAdmin, record.MaxProposalsPerBusiness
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
