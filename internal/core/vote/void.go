package vote

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

const (
	// signRetryTicks is the period at which a replica tries again to get a missing signature past the Releaser and the query.
	signRetryTicks = 25
	// queryRetryTicks is the period at which it repeats a query to those that have not answered.
	queryRetryTicks = 5
)

// voidState is a Voter's state for rules 6 and 7.
type voidState struct {
	// closed holds the ballots that had a closed member at the last Process, or have got one since.
	closed    []*ballot
	lastQuery uint64
}

// voidProgress is a replica's progress toward the Void of one round.
type voidProgress struct {
	// members holds all that have been closed, and index is an applied index that covers those entries.
	members logformat.Members
	index   uint64
	// retryAt is the tick at which to request the missing signatures.
	retryAt          uint64
	applied, cleared logformat.VoidSignature
	// lateSums has the members whose last share arrived after their Close. They are reported to the leader, and are no votes.
	lateSums vote
	// query is the running one, or nil.
	query *query
	// heard holds what each other operator has said about its votes, in all answers so far.
	heard       [cluster.OperatorCount]heardVotes
	isReportDue bool
}

type heardVotes struct {
	mayHaveVoted logformat.Members
	sums         []logformat.MemberSums
}

// A query asks the other operators for their votes, beside the fork check for index, which covers the Close of members. It
// carries that check's certificate, so an operator that answers without a vote releases no fast share afterwards.
type query struct {
	members logformat.Members
	index   uint64
	// message is nil until the Releaser has the certificate.
	message *peerproto.VoteQuery
	// unanswered is waited for until the tick deadline, and asked again at the tick sendAt.
	unanswered       cluster.OperatorSet
	deadline, sendAt uint64
}

func (v *Voter) noteClosedMembers(b *ballot, round *ledger.Round) {
	closed := round.GetMembers(record.PinClosed)
	if closed == 0 {
		return
	}
	if b.void == nil {
		b.void, v.closed = new(voidProgress), append(v.closed, b)
	}
	if p := b.void; closed&^p.members != 0 {
		p.members, p.index, p.retryAt, p.isReportDue = p.members|closed, v.config.Ledger.GetHead().Index, 0, true
	}
}

// listSignable returns the members whose Void the replica may sign.
func (v *Voter) listSignable(b *ballot) (signable logformat.Members) {
	//guard:reject I3 TestNewVoterSignsNoVoidOfAnEarlierRound only=Generation
	//guard:reject I10 TestReplicaThatLosesTrustReleasesNothing only=IsTrusted
	if b.id.Index <= v.config.Status.Generation || !v.config.Host.IsTrusted() {
		return 0
	}
	for position := range v.config.Ledger.FindRound(b.id).GetMembers(record.PinClosed).All() {
		//guard:require I3 TestVoterReportsItsSumAndSignsNoVoid
		if !b.members.Contains(position) {
			signable = signable.With(position)
		}
	}
	return signable
}

func (v *Voter) advanceVoids() (hasNewItems bool) {
	v.closed = slices.DeleteFunc(v.closed, func(b *ballot) bool {
		if v.config.Ledger.FindRound(b.id).GetUndecided() == 0 {
			return true
		}
		p := b.void
		if v.tickCount >= p.retryAt && v.config.Host.IsTrusted() {
			p.retryAt = v.tickCount + signRetryTicks
			hasNewItems = v.requestSignatures(b) || hasNewItems
		}
		if p.query != nil {
			v.advanceQuery(b)
		}
		if leader := v.config.Status.Leader; p.isReportDue && leader != 0 && v.config.Host.IsTrusted() {
			p.isReportDue = false
			v.config.Network.Send(leader, v.config.Shard, v.makeReport(b.id, 0))
		}
		return false
	})
	return hasNewItems
}

// requestSignatures passes the Releaser an item for each missing signature. Each item is limited to the members
// that are closed now, because the Releaser waits only for the commit index and the heads that cover those.
func (v *Voter) requestSignatures(b *ballot) (hasNewItems bool) {
	p, members, recipient := b.void, v.listSignable(b), v.config.Status.Leader.Operator()
	if members&^p.applied.Members != 0 {
		v.config.Releaser.ReleaseApplied(recipient, func() { v.signVoid(b, &p.applied, logformat.VoidApplied, members) })
		hasNewItems = true
	}
	if members&^p.cleared.Members != 0 {
		v.config.Releaser.ReleaseAfterForkCheck(recipient, p.index, func() {}) // This starts the fork check.
		if hasNewItems = true; p.query == nil || members&^p.query.members != 0 {
			p.query = &query{members: members, index: p.index}
		}
	}
	return hasNewItems
}

// signVoid extends signature by those of members that are still signable.
func (v *Voter) signVoid(b *ballot, signature *logformat.VoidSignature, level logformat.VoidLevel, members logformat.Members) {
	manifest := v.config.Ledger.GetManifest()
	members &= v.listSignable(b)
	if identity := v.config.Host.FindIdentity(manifest); identity != nil && members&^signature.Members != 0 {
		*signature = logformat.SignVoid(manifest, identity, v.config.Ledger.MakeVoidSubject(b.id), level, members|signature.Members)
		b.void.isReportDue = true
	}
}

// advanceQuery is rule 7.
func (v *Voter) advanceQuery(b *ballot) {
	p, q := b.void, b.void.query
	if q.message == nil {
		heads := v.config.Releaser.ShowCertificate(q.index)
		if heads == nil {
			return
		}
		v.lastQuery++
		q.message = &peerproto.VoteQuery{Round: b.id, Number: v.lastQuery, Head: heads.Head, Certificate: heads.Certificate}
		// The current tick is partly over, so one more makes a whole fork.Timeout.
		q.unanswered, q.deadline = cluster.AllOperators.Without(v.config.Self.Operator()), v.tickCount+fork.TimeoutTicks+1
	}
	if v.tickCount >= q.sendAt {
		q.sendAt = v.tickCount + queryRetryTicks
		for _, node := range v.config.Host.ListPeerNodes() {
			if q.unanswered.Contains(node.Operator()) {
				v.config.Network.Send(node, v.config.Shard, q.message)
			}
		}
	}
	//guard:reject I10 TestClearedSignatureWaitsForTheAnswers
	if v.tickCount < q.deadline && q.unanswered&v.config.Releaser.ListAwaitedOperators() != 0 {
		return
	}
	p.query = nil
	v.config.Releaser.ReleaseAfterForkCheck(v.config.Status.Leader.Operator(), q.index, func() {
		v.signVoid(b, &p.cleared, logformat.VoidCleared, q.members&^p.listBlocked())
	})
}

// listBlocked returns the members for which two other operators may have voted. One could be lying.
func (p *voidProgress) listBlocked() (blocked logformat.Members) {
	var heardOnce logformat.Members
	for i := range p.heard {
		//guard:effect I10 TestTwoVotesPreventAClearedSignature
		blocked |= heardOnce & p.heard[i].mayHaveVoted
		heardOnce |= p.heard[i].mayHaveVoted
	}
	return blocked & p.members
}

// HandleQuery answers the leader's or another replica's query.
func (v *Voter) HandleQuery(link peers.Link, message *peerproto.VoteQuery) {
	from, releaser := link.Peer, v.config.Releaser
	if message.Number == 0 {
		if from == v.config.Status.Leader && v.config.Host.IsTrusted() {
			v.config.Network.Send(from, v.config.Shard, v.makeReport(message.Round, 0))
		}
		return
	}
	//guard:reject I10 TestAnswerFollowsTheQuerysCertificate
	if from.Operator() == v.config.Self.Operator() || !releaser.HandleHeads(link, &peerproto.Heads{Head: message.Head, Certificate: message.Certificate}) {
		return
	}
	// In its replay, a replica may lack a vote that it has deleted. Before its admission, it may lack its predecessor's.
	//guard:require I10 TestOnlyAReplicaThatKnowsItsOperatorsVotesAnswers
	if v.config.Ledger.GetHead().Index >= v.config.ReplayIndex && (v.config.Status.IsVoter && releaser.IsAdmitted() || releaser.IsHandingOver()) {
		v.config.Network.Send(from, v.config.Shard, v.makeReport(message.Round, message.Number))
	}
}

// HandleAnswer takes a report whose Query is not zero.
func (v *Voter) HandleAnswer(from cluster.Operator, answer *peerproto.VoteReport) {
	b := v.byID[answer.Round]
	if b == nil || b.void == nil || from == v.config.Self.Operator() {
		return
	}
	p, heard := b.void, &b.void.heard[from-1]
	if answer.MayHaveVoted&^heard.mayHaveVoted != 0 {
		heard.mayHaveVoted |= answer.MayHaveVoted
		if len(answer.Sums) > 0 {
			heard.sums = answer.Sums
		}
		p.isReportDue = p.isReportDue || p.listBlocked() != 0
	}
	//guard:require I10 TestClearedSignatureWaitsForTheAnswers only=answer.
	if q := p.query; q != nil && q.message != nil && answer.Query == q.message.Number && !answer.IsRetired {
		q.unanswered = q.unanswered.Without(from)
	}
}

// makeReport returns the answer to the query with number, or the report to the leader if that is zero.
func (v *Voter) makeReport(id logformat.RoundID, number uint64) *peerproto.VoteReport {
	report := &peerproto.VoteReport{Round: id, Query: number, IsRetired: v.config.Releaser.IsHandingOver()}
	undecided := v.config.Ledger.FindRound(id).GetUndecided()
	if v.isApplied(id) {
		//guard:effect I10 TestAnswerCountsADecidedMemberAsAVote
		report.MayHaveVoted = ^undecided
	}
	b := v.byID[id]
	if b == nil {
		return report
	}
	//guard:effect I10 TestAnswerHasAnUnsyncedVote
	report.MayHaveVoted |= b.members
	var forwarded, late logformat.Members
	if report.MissingSigners = b.signers &^ b.replied; number == 0 && b.void != nil {
		report.Applied, report.Cleared, forwarded = b.void.applied, b.void.cleared, b.void.listBlocked()&undecided
		late = b.void.lateSums.members & undecided
	}
	for position := range (b.members | forwarded | late).All() {
		member := logformat.MemberSums{Position: position}
		if b.members.Contains(position) {
			member.Sums = b.sums[position : position+1]
		} else if !forwarded.Contains(position) {
			member.Sums = b.void.lateSums.sums[position : position+1]
		} else {
			//guard:effect I7 sim.TestHeardSumsReachTheLeader
			member.Sums = b.void.listHeardSums(position)
		}
		if len(member.Sums) > 0 {
			report.Sums = append(report.Sums, member)
		}
	}
	return report
}

// listHeardSums returns the sums of the first two operators that have named one. At most one of them is lying.
func (p *voidProgress) listHeardSums(position logformat.Position) (sums []logformat.Sum) {
	for i := range p.heard {
		if named := findSums(p.heard[i].sums, position); len(named) > 0 && len(sums) < peerproto.MaxReportedSums {
			sums = append(sums, named[0])
		}
	}
	return slices.CompactFunc(sums, logformat.Sum.Equal)
}

// findSums takes the Sums of a peerproto.VoteReport.
func findSums(members []logformat.MemberSums, position logformat.Position) []logformat.Sum {
	i, isFound := slices.BinarySearchFunc(members, position, func(member logformat.MemberSums, target logformat.Position) int {
		return int(member.Position) - int(target)
	})
	if !isFound {
		return nil
	}
	return members[i].Sums
}
