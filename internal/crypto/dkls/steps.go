package dkls

// step is the next computation of one session: step 7 before it has revealed, and step 8 afterwards.
type step struct {
	session *Session
	// reveals is the result of step 7.
	reveals [counterpartyCount]packet
	// received is the input of step 8.
	received [counterpartyCount]*revealMessage
}

// advanceSession queues the session once all inputs of its next step are present.
func (e *Engine) advanceSession(s *Session) {
	switch {
	case s.isBusy || s.isClosed || s.findAwaitedSigners() != 0:
	case s.order != nil:
		e.closeSession(s, nil)
	default:
		s.isBusy = true
		e.readySessions = append(e.readySessions, s)
	}
}

// CountReadySessions returns the number of sessions whose next step waits for [Engine.TakeSessionJob].
func (e *Engine) CountReadySessions() int { return len(e.readySessions) }

// TakeSessionJob returns a job that computes the next steps of the oldest ready sessions, or nil if none is ready. It
// takes sessions until their memberCount reaches limit. The steps share vectors and inversions.
func (e *Engine) TakeSessionJob(limit int) (job *Job, memberCount int) {
	var revealSteps, shareSteps []step
	for len(e.readySessions) > 0 && memberCount < limit {
		s := e.readySessions[0]
		e.readySessions[0], e.readySessions = nil, e.readySessions[1:]
		if memberCount += len(s.members); s.hasRevealed {
			shareSteps = append(shareSteps, step{session: s, received: [...]*revealMessage{s.exchanges[0].reveals, s.exchanges[1].reveals}})
		} else {
			revealSteps = append(revealSteps, step{session: s})
		}
	}
	if memberCount == 0 {
		return nil, 0
	}
	return &Job{
		run: func() {
			batch := stepBatches.Get().(*stepBatch)
			defer stepBatches.Put(batch)
			batch.buildReveals(revealSteps)
			batch.computeShares(shareSteps)
		},
		complete: func() { e.completeSteps(append(revealSteps, shareSteps...)) },
	}, memberCount
}

// completeSteps applies all bans before any result, so a share never leaves together with a failed
// check of one of its signers. A failed check bans the peer even if its session has closed.
func (e *Engine) completeSteps(steps []step) {
	for _, step := range steps {
		for _, err := range step.session.errors {
			//guard:effect I6 TestFaultInOneMemberWithholdsEveryShareOfItsSession
			e.reportFault(err)
		}
	}
	for _, step := range steps {
		s := step.session
		switch s.isBusy = false; {
		case s.isClosed:
			e.eraseSession(s)
		case s.hasRevealed:
			e.closeSession(s, nil)
		default:
			for j := range s.exchanges {
				e.sendPacket(s.exchanges[j].peer.node, step.reveals[j])
			}
			s.hasRevealed = true
			e.advanceSession(s)
		}
	}
}
