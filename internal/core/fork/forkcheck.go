package fork

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// forkCheck is the state of the fork check, which is rule 2 of the package comment.
type forkCheck struct {
	// awaitedIndex is the highest index that a waiting item needs checked.
	awaitedIndex, checkedIndex uint64
	// sentCertificates holds the certificates that wait for answers, oldest first.
	sentCertificates      []sentCertificate
	hasUnsavedCertificate bool
	// answerDeadlines holds the tick from which each operator is late. It is set by the first query after a timely answer.
	answerDeadlines [cluster.OperatorCount]uint64
	// recentQueries is a ring with the lastQuery at the start of each of the latest ticks.
	recentQueries [TimeoutTicks + 1]uint64
}

// sentCertificate is a certificate for index that waits for the other operators' answers. Every query from
// firstQuery on carries this certificate or a later one.
type sentCertificate struct {
	index, firstQuery uint64
	// deadline is the tick from which missing answers are not waited for.
	deadline uint64
}

// getCertifiedIndex returns the highest index that has passed the check or only waits for answers.
func (r *Releaser) getCertifiedIndex() uint64 {
	if len(r.sentCertificates) == 0 {
		return r.checkedIndex
	}
	return r.sentCertificates[len(r.sentCertificates)-1].index
}

// ShowCertificate returns the heads that the fork check of index sends, or nil while it has no certificate yet. A recipient
// that passes them to HandleHeads releases nothing that becomes due afterwards, until its log has index.
func (r *Releaser) ShowCertificate(index uint64) *peerproto.Heads {
	//guard:reject I10 TestShownCertificateHoldsBackTheRecipientsItems
	if index > r.getCertifiedIndex() {
		return nil
	}
	return &peerproto.Heads{Head: r.own.SignedHead, Certificate: r.certificate}
}

func (r *Releaser) needsCertificate() bool { return r.awaitedIndex > r.getCertifiedIndex() }

func (r *Releaser) advanceForkCheck() {
	if r.needsCertificate() && r.IsAdmitted() {
		r.renewCertificate()
		if index := r.certificate.GetLowestHead().Index; index > r.getCertifiedIndex() {
			// The current tick is partly over, so one more makes a whole Timeout.
			added := sentCertificate{index: index, firstQuery: r.lastQuery + 1, deadline: r.tickCount + TimeoutTicks + 1}
			r.sentCertificates = append(r.sentCertificates, added)
			r.queried |= r.listUnanswered(added)
			r.isDepartedQueried = true
		}
	}
	for len(r.sentCertificates) > 0 {
		oldest := r.sentCertificates[0]
		//guard:reject I10 TestForkCheckWaitsForTheOtherTwo
		if r.tickCount < oldest.deadline && r.awaitsAnswer(oldest) {
			return
		}
		r.checkedIndex, r.sentCertificates = oldest.index, r.sentCertificates[1:]
	}
}

// listUnanswered returns the operators that may be on another log at the sentCertificate's index, and have not answered it.
func (r *Releaser) listUnanswered(pending sentCertificate) (operators cluster.OperatorSet) {
	for operator := range cluster.AllOperators.Without(r.config.Self).All() {
		if r.isUnanswered(int(operator-1), pending) {
			operators = operators.With(operator)
		}
	}
	return operators
}

func (r *Releaser) isUnanswered(senderIndex int, pending sentCertificate) bool {
	agreed := r.byOperator[senderIndex].getAgreedHead(r.recoveryID)
	return (agreed == nil || agreed.Index < pending.index) && r.answers[senderIndex] < pending.firstQuery
}

func (r *Releaser) awaitsAnswer(pending sentCertificate) bool {
	awaitsDeparted := r.includesDeparted && r.isUnanswered(departedIndex, pending) && !r.config.Host.IsDepartedSilent()
	//guard:reject K7 TestForkCheckWaitsForADepartedOperatorThatIsNotSilent only=awaitsDeparted
	return awaitsDeparted || r.listUnanswered(pending)&r.ListAwaitedOperators() != 0
}

// ListAwaitedOperators returns the operators that are neither silent nor late, so that a check waits for their answers.
func (r *Releaser) ListAwaitedOperators() cluster.OperatorSet {
	return cluster.AllOperators &^ r.listLate(r.tickCount) &^ r.config.Host.GetSilentOperators()
}

// listLate returns the operators that are late at tick, unless they give a timely answer before.
func (r *Releaser) listLate(tick uint64) (operators cluster.OperatorSet) {
	for operator := range cluster.AllOperators.All() {
		if deadline := r.answerDeadlines[operator-1]; deadline != 0 && tick >= deadline {
			operators = operators.With(operator)
		}
	}
	return operators
}

// recordAnswer takes the number of a query that this replica has sent.
func (r *Releaser) recordAnswer(senderIndex int, number uint64) {
	r.answers[senderIndex] = max(r.answers[senderIndex], number)
	if isTimely := number > slices.Min(r.recentQueries[:]); isTimely && senderIndex != departedIndex {
		//guard:effect I10 TestLateOperatorIsAwaitedAgainAfterATimelyAnswer
		r.answerDeadlines[senderIndex] = 0
	}
}

// listAgreedHeads returns each other operator's latest head on the log, highest first.
func (r *Releaser) listAgreedHeads() (heads []*trackedHead) {
	for i := range cluster.OperatorCount {
		if agreed := r.byOperator[i].getAgreedHead(r.recoveryID); agreed != nil {
			heads = append(heads, agreed)
		}
	}
	slices.SortStableFunc(heads, func(a, b *trackedHead) int { return cmp.Compare(b.Index, a.Index) })
	return heads
}

// renewOldCertificate keeps the certificate's heads among the hashes in every replica's state. A peer that restarts must
// compare them before it releases anything, and older hashes are in an object store, which may be down.
func (r *Releaser) renewOldCertificate() {
	if len(r.certificate) > 0 && r.own.Index >= r.certificate.GetLowestHead().Index+maxCertificateLag && r.IsAdmitted() && !r.isBlocked {
		r.renewCertificate()
	}
}

// renewCertificate replaces the certificate if the known heads give one for a higher index.
func (r *Releaser) renewCertificate() {
	certifiedIndex := r.certificate.GetLowestHead().Index
	if r.own.Index <= certifiedIndex || r.own.KeyEpoch != r.credentials.Manifest.Epoch {
		return
	}
	renewed := append(make(peerproto.Certificate, 0, cluster.Threshold), r.own.SignedHead)
	for _, agreed := range r.listAgreedHeads() {
		//guard:reject K3 TestForkAfterTheCertificatesEntryOpensOneLog
		if agreed.KeyEpoch != r.own.KeyEpoch {
			continue
		}
		//guard:require I10 only=verifyHead TestForkCheckNeedsThreeVerifiedHeadsOnTheLog
		if agreed.Index > certifiedIndex && r.verifyHead(agreed) {
			if renewed = append(renewed, agreed.SignedHead); len(renewed) == cluster.Threshold {
				r.certificate, r.hasUnsavedCertificate = renewed, true
				return
			}
		}
	}
}
