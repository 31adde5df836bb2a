package vote

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// minSealedReports is the number of reports that are sealed without a timeout. One could be invented.
const minSealedReports = 2

// decideMembers proposes a Void or a Seal for each closed member of r that can have one. In order, it prefers the leader's
// own vote, four signatures, two reports, three cleared signatures, and a single report.
func (t *Tally) decideMembers(now time.Duration, r *talliedRound) {
	r.decideAt = now + replica.TickInterval/2
	listPending := func() logformat.Members { return r.round.GetMembers(record.PinClosed) &^ r.proposed }
	if listPending() == 0 {
		return
	}
	self := t.config.Self.Operator()
	t.proposeSeal(now, r, listPending()&r.reports[self-1].MayHaveVoted, func(reporters cluster.OperatorSet, _ logformat.Position) bool {
		return reporters.Contains(self)
	})

	void := r.buildVoid(listPending(), logformat.VoidApplied)
	t.proposeVoid(now, r, void, listPending()&void.FindSignedMembers(logformat.VoidApplied, cluster.FastThreshold))

	t.proposeSeal(now, r, listPending(), func(reporters cluster.OperatorSet, _ logformat.Position) bool {
		//guard:require I7 sim.TestInventedSumIsNotSealed
		return reporters.Len() >= minSealedReports
	})

	void = r.buildVoid(listPending(), logformat.VoidCleared)
	voidable := listPending() & void.FindSignedMembers(logformat.VoidCleared, cluster.Threshold)
	if voidable&^r.voidable != 0 {
		r.voidable, r.voidableAt = r.voidable|voidable, now
	}
	if voidable != 0 && !t.awaitsFourthSignature(now, r, voidable) {
		t.proposeVoid(now, r, void, voidable)
	}

	t.proposeSeal(now, r, listPending()&^voidable, func(reporters cluster.OperatorSet, position logformat.Position) bool {
		// With two operators failed, any other round would need the reporter as a signer.
		//guard:require I7 TestSingleReportIsSealedOnlyAfterTwoOperatorsFail
		return (t.listFailedOperators(now, r, position) &^ reporters).Len() > cluster.OperatorCount-cluster.FastThreshold
	})
}

// buildVoid takes each operator's signature of at least minLevel that covers more of members.
func (r *talliedRound) buildVoid(members logformat.Members, minLevel logformat.VoidLevel) *logformat.VoidRound {
	void := &logformat.VoidRound{Round: r.round.ID}
	for i := range r.reports {
		report := &r.reports[i]
		if void.Signatures[i] = report.Cleared; minLevel == logformat.VoidApplied && report.Applied.Members&members&^report.Cleared.Members != 0 {
			void.Signatures[i] = report.Applied
		}
	}
	return void
}

// awaitsFourthSignature reports whether a Void by three of members must wait. After it, an objection fails a payment instead of refusing it.
func (t *Tally) awaitsFourthSignature(now time.Duration, r *talliedRound, members logformat.Members) bool {
	unsigned := r.selectOperators(func(report *peerproto.VoteReport) bool {
		return members&^(report.Applied.Members|report.Cleared.Members|report.MayHaveVoted) != 0
	}) &^ t.config.GetSilentOperators()
	if unsigned == 0 {
		return false
	}
	for position := range members.All() {
		if t.config.HasObjection(r.round.GetPin(position).GetPayment().ID) {
			if now < r.voidableAt+fork.Timeout {
				return true
			}
			t.avoidSigners(r, unsigned&r.round.Signers)
		}
	}
	// The answers to one query of the leader can all have cleared signatures, and the fourth arrives just after the third.
	roundTrip := t.config.GetRoundTrip()
	return now < max(r.closedAt+roundTrip, r.voidableAt+min(roundTrip, replica.TickInterval))
}

// listFailedOperators returns the operators from which no cleared signature for position is expected any more.
func (t *Tally) listFailedOperators(now time.Duration, r *talliedRound, position logformat.Position) cluster.OperatorSet {
	failed := t.config.GetSilentOperators()
	if now >= r.closedAt+clearedTimeout {
		failed = cluster.AllOperators
	} else if now >= r.closedAt+reportTimeout {
		failed |= cluster.AllOperators &^ r.reported
	}
	return failed &^ r.selectOperators(func(report *peerproto.VoteReport) bool { return report.Cleared.Members.Contains(position) })
}

func (t *Tally) proposeVoid(now time.Duration, r *talliedRound, void *logformat.VoidRound, members logformat.Members) {
	if members == 0 {
		return
	}
	r.proposed, r.proposedAt = r.proposed|members, now
	t.config.Propose(logformat.AppendVoidRound(nil, void))
	for position := range members.All() {
		t.config.HandleVoidProposed(r.round.GetPin(position).GetPayment())
	}
}

// proposeSeal seals those of candidates that have a report, and that isAllowed accepts.
func (t *Tally) proposeSeal(now time.Duration, r *talliedRound, candidates logformat.Members, isAllowed func(reporters cluster.OperatorSet, position logformat.Position) bool) {
	seal := logformat.SealRound{Round: r.round.ID}
	for position := range candidates.All() {
		reporters := r.selectOperators(func(report *peerproto.VoteReport) bool { return findSums(report.Sums, position) != nil })
		if reporters != 0 && isAllowed(reporters, position) {
			seal.Members = append(seal.Members, logformat.MemberSums{Position: position, Sums: t.collectSums(r, position)})
			r.proposed, r.proposedAt = r.proposed.With(position), now
		}
	}
	if len(seal.Members) > 0 {
		t.config.Propose(logformat.AppendSealRound(nil, &seal))
	}
}

// collectSums returns the distinct reported sums that a Seal has room for, which are all of at least two reports. The leader's come first.
func (t *Tally) collectSums(r *talliedRound, position logformat.Position) (sums []logformat.Sum) {
	first := int(t.config.Self.Operator() - 1)
	for i := range r.reports {
		for _, sum := range findSums(r.reports[(first+i)%len(r.reports)].Sums, position) {
			if len(sums) < logformat.MaxSumCount && !slices.ContainsFunc(sums, sum.Equal) {
				sums = append(sums, sum)
			}
		}
	}
	return sums
}
