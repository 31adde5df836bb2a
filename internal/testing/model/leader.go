package model

// Raft is one log, to which any command may commit at any time. That covers elections and proposals of earlier leaders.

func (p *protocol) visitCommits(s *state) {
	for _, c := range p.commands {
		if s.isCompleting && !isCompletingCommand(c) {
			continue
		}
		if next := p.proposeCommand(s, s.committed, c); next != s.committed {
			p.takeStep(s, noActor, commandNames[c], func(s *state, _ *replica) { p.commitLog(s, next) })
		}
	}
}

func (p *protocol) commitLog(s *state, log logID) {
	s.committed = log
	for i := range s.replicas {
		if r := &s.replicas[i]; p.hasLockstepReplicas && r.role != roleDown {
			p.applyEntry(r, log)
		}
	}
}

// proposeCommand returns the log with c after log, or log itself if no leader can or would propose c, or if it has no effect.
func (p *protocol) proposeCommand(s *state, log logID, c command) logID {
	next, l := p.logs.extendLog(log, c, &p.scenario), &p.logs[log].ledger
	if next != log && p.hasEvidence(s, l, c) && (p.hasDishonestLeader || p.isHonestProposal(s, l, c)) {
		return next
	}
	return log
}

// isHonestProposal reports whether an honest leader with the ledger l proposes c, if it has the evidence.
func (p *protocol) isHonestProposal(s *state, l *ledger, c command) bool {
	switch c {
	case commandForgedRequest:
		return false
	case commandSealValidSum:
		// Before the completion this needs no vote, so it covers a lost one, and the sum of shares that arrive after the Close.
		return !s.isCompleting || p.knowsValidSum(s)
	case commandSealWrongSum:
		return p.maySealWrongSum(s)
	case commandSealRound1, commandSealRound2, commandSealRound3:
		return !s.hasObjection || p.defects.has(leaderIgnoresObjection) // Rule 10.
	case commandAbort:
		// The signers of a voided payment would object to an agent that has expired in the outage.
		return s.hasObjection || s.hasUnaskedObjection || p.hasExpiringAgent && l.isStale && l.pin == pinVoided
	case commandMidnight:
		return !l.pin.isUndecided() || p.defects.has(midnightDuringOpenRound) // Rule 3.
	case commandRecord:
		if l.phase != phaseSealed {
			return !s.isCompleting // The leader that had the fast shares may be down.
		}
		return l.sealedSum == validSum || p.knowsValidSum(s)
	case commandFailure:
		return !p.knowsValidSum(s) // Rule 9: it tries every reported sum.
	case commandPromotion:
		return !l.pin.isUndecided() || p.defects.has(promotionDuringOpenRound) // Rule 11.
	default:
		return true
	}
}

func (p *protocol) knowsValidSum(s *state) bool {
	return s.isSumForwarded || s.countReplicas(func(r *replica) bool { return r.vote == validSum }) > 0
}

// maySealWrongSum reports whether rule 9 lets the leader seal reports of which none has the valid sum. Dishonest operators invent
// theirs. A single report is sealed only where its sender is one of three operators, and so would have to sign any other round.
func (p *protocol) maySealWrongSum(s *state) bool {
	wrongCount := p.dishonestCount + s.countReplicas(func(r *replica) bool { return r.vote == wrongSum })
	reportCount := wrongCount
	switch {
	case wrongCount == 0:
		return false
	case p.defects.has(sealHasOneSum): // The leader cannot tell which report is right.
		reportCount += s.countReplicas(func(r *replica) bool { return r.vote == validSum })
	case p.defects.has(forwardedSumsAreReports): // A dishonest operator claims to have heard its sum from two others.
		reportCount += 2 * p.dishonestCount
	}
	return reportCount >= 2 || s.countReplicas((*replica).isVoter) < threshold || p.defects.has(leaderSealsSingleReport)
}
