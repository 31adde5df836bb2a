package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// This file implements "Renewal" of recoveryState.

const (
	// incarnationCheckInterval is the period at which a caught-up voter asks the others for its stored incarnation.
	incarnationCheckInterval = 5 * time.Second
	// minRenewalInterval is the time from the end of one renewal to the next. It limits the writes that false reports cause.
	minRenewalInterval = time.Second
)

// renewalState is what a caught-up voter tracks about the incarnations that its peers have stored for it.
type renewalState struct {
	lastCheckAt, nextRenewalAt time.Duration
	// isRenewing says that incarnations.own has replaced previousIncarnation, and that fewer than two voters have echoed it.
	isRenewing          bool
	previousIncarnation incarnation
}

// checkIncarnation sends the replica's incarnation to its peers, whose reports go to handleEcho.
func (r *Replica) checkIncarnation() {
	if !r.hasCaughtUp || !r.membership.hasVoter(r.id) || r.durableRevision < r.ownRevision {
		return
	}
	interval := incarnationCheckInterval
	if r.isRenewing {
		interval = pollInterval
	}
	if r.now < r.lastCheckAt+interval {
		return
	}
	r.lastCheckAt = r.now
	own := r.incarnations.own
	poll := message{kind: kindPoll, flags: flagIncarnationOnly, token: r.nonce, index: own.number, hint: own.token}
	r.broadcastPoll(&poll)
}

// handleEcho takes a report to a replica that is not recovering, and reports whether that has begun to recover as after a start.
func (r *Replica) handleEcho(m *message) (hasRestarted bool) {
	if r.mayBeRolledBack || m.from.getSlot() == r.id.getSlot() {
		return false
	}
	s, echo, operator := &r.incarnations, incarnation{m.commit, m.hint}, m.from.Node().Operator()
	//guard:require I8 TestOriginalRenewsItsIncarnationOnlyOnceBesideItsImagesReporter only=isAnnounced
	if echo.supersedes(s.own) && (s.isAnnounced || s.own.number == 0) && r.hasCaughtUp && r.now >= r.nextRenewalAt {
		r.startRenewal()
	}
	switch {
	case echo.supersedes(s.own):
		r.supersedingOperators = r.supersedingOperators.With(operator)
	//guard:require I8 TestEchoOfALearnerFinishesNoRenewal only=flagAbstaining
	case echo == s.own && r.isRenewing && m.hasFlag(flagIncarnationOnly) && !m.hasFlag(flagAbstaining):
		if r.echoingOperators = r.echoingOperators.With(operator); r.echoingOperators.Len() >= cluster.Threshold-1 {
			r.finishRenewal()
		}
	}
	if !echo.supersedes(s.own) || !r.needsRecovery(m) {
		return false
	}
	r.startRecovery(false)
	r.markSuperseded(m.from, echo)
	return true
}

// needsRecovery requires two superseding operators, so that one cannot keep the replica from voting. After the answer m to
// checkIncarnation it also requires the three reporters that a recovery needs, because the leader may depend on this replica.
func (r *Replica) needsRecovery(m *message) bool {
	hasReporters := !m.hasFlag(flagIncarnationOnly) || (r.supersedingOperators|r.echoingOperators).Len() >= cluster.Threshold
	return r.role != raft.StateLeader && r.supersedingOperators.Len() >= cluster.Threshold-1 && hasReporters
}

func (r *Replica) startRenewal() {
	r.isRenewing, r.previousIncarnation = true, r.incarnations.own
	r.raiseIncarnation(r.previousIncarnation.number)
	r.echoingOperators, r.supersedingOperators, r.lastCheckAt = 0, 0, r.now-pollInterval
}

// finishRenewal schedules another check, because a peer's number may still be as high.
func (r *Replica) finishRenewal() {
	r.incarnations.isAnnounced, r.isMetadataDirty, r.isRenewing = true, true, false
	r.nextRenewalAt = r.now + minRenewalInterval
	r.lastCheckAt = r.nextRenewalAt - incarnationCheckInterval
}

// encodeVoteIncarnations omits a renewed incarnation that is not durable. After a power loss its number would return with another token.
func (r *Replica) encodeVoteIncarnations() []byte {
	known := r.incarnations
	if r.isRenewing && r.durableRevision < r.ownRevision {
		known.own = r.previousIncarnation
	}
	return known.encode()
}
