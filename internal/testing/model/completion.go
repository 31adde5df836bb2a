package model

import "math/bits"

// Liveness is checked as the absence of deadlocks. From every state, faults may end with any three voters up. All
// messages in flight are lost, and so is the leader's memory. The remaining steps only advance logs and items, so every path
// ends, and findViolations requires that it ends with a final payment.

func (p *protocol) visitCompletionStarts(s *state) {
	if !p.checksLiveness || p.logs[s.committed].phase.isFinal() {
		return
	}
	var voters uint
	for i := range s.replicas {
		if s.replicas[i].isVoter() {
			voters |= 1 << i
		}
	}
	for up := range voters + 1 {
		if up&^voters == 0 && bits.OnesCount(up) == threshold {
			p.takeStep(s, noActor, "three are left", func(s *state, _ *replica) { p.startCompletion(s, up, false) })
			p.takeStep(s, noActor, "three are left, and the others answer only queries", func(s *state, _ *replica) { p.startCompletion(s, up, true) })
		}
	}
}

// startCompletion stops the replicas that are not in the bit set up. With areOthersStalled, those still reach all but the leader.
func (p *protocol) startCompletion(s *state, up uint, areOthersStalled bool) {
	s.dropQuery()
	s.isCompleting, s.restoreCount = true, 0
	for i := range s.replicas {
		r := &s.replicas[i]
		if r.sent.void, r.share, r.isVoteDurable, r.durable = levelNone, shareNone, r.vote != noSum, emptyLog; up&(1<<i) != 0 {
			continue
		}
		if areOthersStalled && r.vote != noSum {
			s.stalledVoteCount++
		}
		if r.role == roleLearner && p.defects.has(learnerAnswersQueries) {
			s.answeringLearnerCount++
		}
		*r = replica{sent: r.sent}
	}
}

// isCompletingCommand reports whether c advances the payment, and is no fault or other traffic.
func isCompletingCommand(c command) bool { return c <= commandListWithSignature }

// visitCompletingQuery is rule 7's query in one step. Dishonest operators answer with invented sums.
func (p *protocol) visitCompletingQuery(s *state, i int) {
	switch heardCount := p.dishonestCount + int(s.stalledVoteCount+s.answeringLearnerCount) + s.countReplicas(p.answersWithVote); {
	case heardCount < p.getBlockingVoteCount():
		p.takeStep(s, i, "clear the Void", func(_ *state, r *replica) { r.sent.void = levelCleared })
	case s.stalledVoteCount > 0 && !p.defects.has(heardSumsAreNotForwarded):
		p.takeStep(s, i, "forward the sums", func(s *state, _ *replica) { s.isSumForwarded = true })
	}
}
