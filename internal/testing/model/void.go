package model

// getBlockingVoteCount returns the number of votes in the answers to a query that prevent a cleared signature.
func (p *protocol) getBlockingVoteCount() int {
	if p.defects.has(oneVoteBlocksVoid) {
		return 1
	}
	return 2
}

// visitVoidSteps is the replica's part of rules 6 and 7.
func (p *protocol) visitVoidSteps(s *state, i int) {
	r := &s.replicas[i]
	if s.queryLog != emptyLog {
		p.visitQueryProgress(s, i)
	}
	hasVote := r.vote != noSum && !p.defects.has(voterSignsVoid)
	mayHaveVoted := r.isNewVoter && !p.defects.has(newVoterSignsVoid)
	if p.logs[r.applied].pin != pinClosed || hasVote || mayHaveVoted || p.isBlocked(s, r) {
		return
	}
	switch {
	case r.sent.void == levelNone:
		p.takeStep(s, i, "sign the Void", func(_ *state, r *replica) { p.signVoid(r, levelApplied) })
	case r.sent.void == levelCleared || p.defects.has(noVoidByThree) || !p.canCertify(s, r.applied):
	case s.isCompleting:
		p.visitCompletingQuery(s, i)
	case !p.hasTimelyLinks || p.defects.has(noQuery):
		p.takeStep(s, i, "clear the Void without an answer", func(_ *state, r *replica) { p.signVoid(r, levelCleared) })
	case s.queryLog == emptyLog:
		p.takeStep(s, i, "start a query", func(s *state, r *replica) { s.queryLog, r.isQuerying = r.applied, true })
	}
}

func (p *protocol) signVoid(r *replica, signed level) {
	if r.sent.void = signed; !p.defects.has(voidBeforeCloseIsDurable) {
		p.saveCommit(r, r.applied)
	}
}

// answersWithVote reports whether r's answer to a query counts as a vote.
func (p *protocol) answersWithVote(r *replica) bool {
	l := p.logs[r.applied]
	return r.vote != noSum && (r.isVoteDurable || !p.defects.has(answerOmitsUnsyncedVote)) ||
		l.hasRound && !l.pin.isUndecided() && !p.defects.has(answerDeniesDeletedVote)
}

// visitQueryProgress runs a query over timely links. Dishonest operators answer that they have no vote.
func (p *protocol) visitQueryProgress(s *state, i int) {
	isAwaited := func(r *replica) bool { return r.isVoter() && !r.isQuerying && !r.hasAnswered }
	switch r := &s.replicas[i]; {
	case isAwaited(r):
		p.takeStep(s, i, "answer the query", func(s *state, r *replica) {
			if r.hasAnswered = true; p.answersWithVote(r) {
				s.heardVoteCount++
			}
		})
	case r.isQuerying && s.countReplicas(isAwaited) == 0:
		p.takeStep(s, i, "end the query", func(s *state, r *replica) {
			if int(s.heardVoteCount) < p.getBlockingVoteCount() && !p.isBlocked(s, r) {
				p.signVoid(r, levelCleared)
			}
			if p.logs.hasPrefix(s.queryLog, r.certificate) {
				r.certificate = s.queryLog
			}
			s.dropQuery()
		})
	}
}

func (s *state) dropQuery() {
	s.queryLog, s.heardVoteCount = emptyLog, 0
	for i := range s.replicas {
		s.replicas[i].isQuerying, s.replicas[i].hasAnswered = false, false
	}
}
