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
		// Before the completion, the report may be that of a replica which has since lost its vote.
		return !s.isCompleting || p.knowsValidSum(s)
	case commandSealWrongSum:
		return p.maySealWrongSum(s)
	case commandSealRound1, commandSealRound2, commandSealRound3:
		return !s.hasObjection || p.defects.has(leaderIgnoresObjection) // Rule 10.
	case commandAbort:
		return s.hasObjection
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

// maySealWrongSum is the leader's choice in rule 9. It cannot tell a wrong sum from the valid one, and dishonest operators may
// invent theirs. It seals after two reports, or after one if too few operators are left for a Void.
func (p *protocol) maySealWrongSum(s *state) bool {
	if p.dishonestCount == 0 && s.countReplicas(func(r *replica) bool { return r.vote == wrongSum }) == 0 {
		return false
	}
	reportCount := p.dishonestCount + s.countReplicas(func(r *replica) bool { return r.vote != noSum })
	withoutVoteCount := s.countReplicas(func(r *replica) bool { return r.isVoter() && r.vote == noSum })
	return reportCount >= 2 || s.isSumForwarded || withoutVoteCount < threshold || p.defects.has(leaderSealsSingleReport)
}
