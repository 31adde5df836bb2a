package model

func (p *protocol) visitReplicaSteps(s *state, i int) {
	p.visitApplies(s, i)
	if !s.replicas[i].isVoter() {
		return
	}
	// Three operators must be able to finish although no further share arrives.
	if !s.isCompleting {
		p.visitVotes(s, i)
		p.visitFastShare(s, i)
	}
	p.visitVoidSteps(s, i)
	p.visitFailureShare(s, i)
	if p.hasForks {
		p.visitForkItems(s, i)
	}
}

func (p *protocol) visitApplies(s *state, i int) {
	applied := s.replicas[i].applied
	if !p.hasForks {
		if next := p.logs.getPrefix(s.committed, p.logs[applied].length+1); next != applied {
			p.takeStep(s, i, "apply", func(_ *state, r *replica) { p.applyEntry(r, next) })
		}
		return
	}
	for _, c := range p.commands {
		if next := p.proposeCommand(s, applied, c); next != applied {
			p.takeStep(s, i, commandNames[c], func(_ *state, r *replica) { p.applyEntry(r, next) })
		}
	}
}

// applyEntry makes r apply the last entry of log.
func (p *protocol) applyEntry(r *replica, log logID) {
	previous, l := p.logs[r.applied], p.logs[log]
	r.applied = log
	if l.hasNewVoter && !previous.hasNewVoter && r.role != roleVoter {
		// Rule 11: a handover carries the head, the certificate and the votes, which the new voter stores first.
		if r.role == roleMoving && l.last == commandPromotion && !p.defects.has(handoverOmitsVotes) {
			r.isVoteDurable, r.share = r.vote != noSum, shareNone
		} else {
			r.isNewVoter = l.pin.isUndecided()
			r.deleteVote()
		}
		r.role = roleVoter
		p.saveCommit(r, log)
	}
	// Rule 4: the vote stays until a durable commit index covers the payment's end.
	hasEnded := l.phase.isFinal() && previous.phase != phaseAbsent
	if r.vote != noSum && (hasEnded || l.phase == phaseSealed && p.defects.has(sealDeletesVote)) {
		if r.deleteVote(); !p.defects.has(voteDeletedBeforeCommitIsDurable) {
			p.saveCommit(r, log)
		}
	}
}

func (r *replica) deleteVote() { r.vote, r.isVoteDurable, r.share = noSum, false, shareNone }

// saveCommit makes a commit index durable that covers log.
func (p *protocol) saveCommit(r *replica, log logID) {
	if p.hasCrashes && p.logs[log].length > p.logs[r.durable].length {
		r.durable = log
	}
}

// isRoundOpen reports whether a replica with the ledger l may vote, and release a fast share.
func (p *protocol) isRoundOpen(l *ledger) bool {
	return l.pin == pinOpen ||
		l.phase == phaseAbsent && p.defects.has(voteOnAppend) ||
		l.phase == phaseRefused && !l.wasAllowed && p.defects.has(voteWithoutReservation)
}

// visitVotes is rule 4.
func (p *protocol) visitVotes(s *state, i int) {
	l := &p.logs[s.replicas[i].applied].ledger
	if !s.hasShares || s.replicas[i].vote != noSum || !p.isRoundOpen(l) {
		return
	}
	vote := func(action string, voted sum) {
		p.takeStep(s, i, action, func(s *state, r *replica) {
			if r.vote, r.share = voted, shareDue; p.isBlocked(s, r) {
				r.share = shareWaiting
			}
		})
	}
	hasOwnDigest := p.hasSharesFor(s, l) || l.phase == phaseAbsent
	if hasOwnDigest {
		vote("vote", validSum)
	}
	if hasOwnDigest && p.hasDishonestSigner || !hasOwnDigest && p.defects.has(voteIgnoresDigest) {
		vote("vote for a wrong sum", wrongSum)
	}
}

// visitFastShare is rule 5. The release includes the sync that precedes it.
func (p *protocol) visitFastShare(s *state, i int) {
	r := &s.replicas[i]
	l := p.logs[r.applied]
	switch {
	case r.share == shareWaiting && !p.isBlocked(s, r):
		p.takeStep(s, i, "reach the known heads", func(_ *state, r *replica) { r.share = shareDue })
	case r.share == shareDue && (p.isRoundOpen(&l.ledger) || l.pin == pinClosed && p.defects.has(releaseAfterClose)):
		p.takeStep(s, i, "release the fast share", func(_ *state, r *replica) {
			if !p.defects.has(releaseBeforeCommitIsDurable) {
				p.saveCommit(r, l.roundLog)
			}
			r.share, r.isVoteDurable = shareNone, !p.defects.has(releaseBeforeVoteIsDurable)
			r.sent.roundLog, r.sent.sum = l.roundLog, r.vote
		})
	}
}

// visitFailureShare is the end of rule 9. A share that names the valid sum is of no use to a Failure.
func (p *protocol) visitFailureShare(s *state, i int) {
	r := &s.replicas[i]
	if l := p.logs[r.applied]; l.phase == phaseSealed && l.sealedSum == wrongSum && (r.vote != validSum || p.defects.has(failureOmitsVotes)) {
		p.takeStep(s, i, "sign the mask share", func(_ *state, r *replica) {
			p.saveCommit(r, r.applied)
			r.sent.hasFailureShare = true
		})
	}
}
