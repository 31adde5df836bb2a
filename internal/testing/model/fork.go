package model

// This file has the rules of package fork, which direct rounds use unchanged.

// isBlocked reports whether r holds a certificate that is ahead of its log or conflicts with it.
func (p *protocol) isBlocked(s *state, r *replica) bool {
	if !p.hasTimelyLinks || r.lacksCertificates || p.defects.has(releaseIgnoresCertificates) {
		return false
	}
	if r.hasAnswered && !p.defects.has(queryPrecedesCertificate) && !p.logs.hasPrefix(r.applied, s.queryLog) {
		return true
	}
	return s.countReplicas(func(peer *replica) bool { return !p.logs.hasPrefix(r.applied, peer.certificate) }) > 0
}

// canCertify reports whether three operators can sign heads that extend log. Without forks, that takes only time.
func (p *protocol) canCertify(s *state, log logID) bool {
	return !p.hasForks || s.countReplicas(func(r *replica) bool { return p.logs.hasPrefix(r.applied, log) })+p.dishonestCount >= threshold
}

// visitForkItems releases the mask shares and receipts of what the replica has applied. A fork check is one step.
func (p *protocol) visitForkItems(s *state, i int) {
	r := &s.replicas[i]
	if p.isBlocked(s, r) {
		return
	}
	if p.hasNewItems(r.applied, r.sent.appliedLog) && p.hasNewItems(r.applied, r.sent.clearedLog) {
		p.takeStep(s, i, "release applied items", func(_ *state, r *replica) {
			p.saveCommit(r, r.applied)
			r.sent.appliedLog = r.applied
		})
	}
	isOffLog := func(peer *replica) bool { return !p.logs.hasPrefix(r.applied, peer.applied) }
	if p.hasNewItems(r.applied, r.sent.clearedLog) && p.canCertify(s, r.applied) && (!p.hasTimelyLinks || s.countReplicas(isOffLog) < 2) {
		p.takeStep(s, i, "release cleared items", func(_ *state, r *replica) {
			p.saveCommit(r, r.applied)
			// An adversary that has the cleared items needs no others.
			if r.sent.appliedLog, r.sent.clearedLog = r.applied, r.applied; p.hasTimelyLinks {
				r.certificate = r.applied
			}
		})
	}
}

// hasNewItems reports whether log has a seal or a refusal that its prefix released lacks.
func (p *protocol) hasNewItems(log, released logID) bool {
	l, previous := p.logs[log], p.logs[released]
	return l.seal != previous.seal || l.rival != previous.rival || l.phase == phaseRefused && previous.phase != phaseRefused
}

// visitOpenedLogs calls visit for logs whose seals open and whose receipts form. All other such logs are their prefixes.
func (p *protocol) visitOpenedLogs(s *state, visit func(*ledger)) {
	if !p.hasForks {
		visit(&p.logs[s.committed].ledger)
		visit(&p.logs[s.lostLog].ledger)
		return
	}
	for i := range s.replicas {
		for log := s.replicas[i].sent.appliedLog; log != emptyLog; log = p.logs[log].parent {
			appliedCount := s.countReplicas(func(r *replica) bool { return p.logs.hasPrefix(r.sent.appliedLog, log) })
			clearedCount := s.countReplicas(func(r *replica) bool { return p.logs.hasPrefix(r.sent.clearedLog, log) })
			if appliedCount+p.dishonestCount >= fastThreshold || clearedCount+p.dishonestCount >= threshold {
				visit(&p.logs[log].ledger)
				break
			}
		}
	}
}
