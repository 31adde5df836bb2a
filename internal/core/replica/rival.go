package replica

import "time"

// rivalState is what a replica knows of one operator's part in the pre-votes.
type rivalState struct {
	// request holds the sender, the term and the log position of its latest pre-vote request.
	request              message
	requestedAt, heardAt time.Duration
}

// recordPreVoteMessage takes a pre-vote request or grant. Replicas without a quorum use up the pauses of yieldToCandidate,
// and keep each other's grants, so a voter that returns would make all of them candidates at once. Its first message
// therefore renews the pauses. A peer can cause that only once in lastResortTicks.
func (r *Replica) recordPreVoteMessage(m *message) {
	if m.from == r.id || !r.membership.hasMember(m.from) {
		return
	}
	sender := &r.rivals[m.from.getSlot()]
	isReturning := r.leaderlessTicks > lastResortTicks && r.now-sender.heardAt > lastResortTicks*TickInterval
	if sender.heardAt = r.now; m.kind == kindPreVote {
		sender.request, sender.requestedAt = message{from: m.from, term: m.term, logTerm: m.logTerm, index: m.index}, r.now
	}
	if !isReturning {
		return
	}
	r.hasPaused, r.pausedFor = false, 0
	for i := range r.rivals {
		if rival := &r.rivals[i]; r.now-rival.requestedAt <= yieldTicks*TickInterval {
			r.yieldToCandidate(&rival.request)
		}
	}
	if r.hasPaused { // The preferred rival may get its own link to the sender later.
		r.preVoteTicks += yieldTicks
		r.timeoutTicks += yieldTicks
	}
}
