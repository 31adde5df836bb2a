package model

func (p *protocol) visitFaults(s *state) {
	for i := range s.replicas {
		r := &s.replicas[i]
		if !r.isVoter() {
			continue
		}
		if p.hasCrashes {
			p.takeStep(s, i, "crash", func(s *state, r *replica) { p.restartReplica(s, r, r.isVoteDurable) })
			p.takeStep(s, i, "crash after the vote's sync", func(s *state, r *replica) { p.restartReplica(s, r, r.vote != noSum) })
		}
		// Nothing detects this restore. A detected one is a lost disk.
		if s.restoreCount < p.maxRestores && r.role == roleVoter {
			p.takeStep(s, i, "restore an old disk", func(s *state, r *replica) {
				s.restoreCount++
				s.replaceDisk(r, roleVoter)
			})
		}
		if r.role == roleMoving || p.logs[s.committed].hasNewVoter {
			continue
		}
		if s.lostDiskCount < p.maxLostDisks {
			p.takeStep(s, i, "lose the disk", func(s *state, r *replica) {
				s.lostDiskCount++
				s.replaceDisk(r, roleLearner)
			})
		}
		if s.moveCount < p.maxMoves {
			p.takeStep(s, i, "start a move", func(s *state, r *replica) {
				s.moveCount++
				r.role = roleMoving
			})
		}
	}
	if p.hasRecovery && !p.logs[s.committed].isRecovered {
		p.visitRecoveriesAfterLoss(s)
		p.visitRecoveriesWithoutLoss(s)
	}
}

// restartReplica includes the replay of the durable entries and the wait for heads (rule 4 of package fork).
func (p *protocol) restartReplica(s *state, r *replica, keepsVote bool) {
	if r.isQuerying {
		s.dropQuery()
	}
	if r.applied, r.share, r.isVoteDurable = r.durable, shareNone, keepsVote; !keepsVote {
		r.vote = noSum
	}
	if p.defects.has(releaseDuringReplay) {
		r.applied = p.logs[r.durable].roundLog
	}
	r.lacksCertificates = p.defects.has(releaseWithoutHeadsAfterStart)
}

func (s *state) replaceDisk(r *replica, next role) {
	if r.isQuerying {
		s.dropQuery()
	}
	*r = replica{role: next, sent: r.sent}
}
