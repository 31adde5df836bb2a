package model

// The three signers of a round are one actor. A signer that crashes is a share that never arrives.

func (p *protocol) visitSignerSteps(s *state) {
	l := &p.logs[s.committed].ledger
	switch {
	case s.hasShares || s.hasDirectObjection:
	case p.hasForks:
		p.takeStep(s, noActor, "signers share", func(s *state, _ *replica) { s.hasShares = true })
	case l.phase == phaseAbsent && p.hasEarlyShares:
		p.visitEarlyShares(s)
	case l.pin.isUndecided() && p.isApprovedBySigners(l):
		p.takeStep(s, noActor, "signers share", func(s *state, _ *replica) { s.hasShares, s.sharesDigest = true, l.roundDigest })
	}
	if !p.hasObjections {
		return
	}
	if l.pin.isUndecided() && !s.hasShares {
		p.takeStep(s, noActor, "a direct signer objects", func(s *state, _ *replica) { s.hasObjection, s.hasDirectObjection = true, true })
	}
	if p.dishonestCount > 0 && l.phase == phaseSigning && (l.pin == pinNone || p.defects.has(anyoneObjectsToPinnedPayment)) {
		p.takeStep(s, noActor, "a dishonest operator objects unasked", func(s *state, _ *replica) { s.hasUnaskedObjection = true })
	}
	// Rule 10: an ordinary round starts with Close, but its signers object only after the Void.
	if l.phase == phaseSigning && (!l.pin.isUndecided() || l.pin == pinClosed && p.defects.has(objectionBeforeVoid)) {
		p.takeStep(s, noActor, "an ordinary signer objects", func(s *state, _ *replica) { s.hasObjection = true })
	}
}

// isApprovedBySigners reports whether honest signers give shares for the payment that l has reserved.
func (p *protocol) isApprovedBySigners(l *ledger) bool {
	isClockNear := l.day == p.getRealDay(l)
	switch {
	case l.evaluation.isForged:
		return false
	case l.pin != pinVoided || p.defects.has(signerChecksEvaluationTime):
		return isClockNear && !l.isStale
	default:
		return isClockNear || p.defects.has(signerChecksNoTime) // Rule 8.
	}
}

// visitEarlyShares is rule 2, for a request that the leader has appended after the committed log. The signers may have
// applied any prefix of that. Another entry may still replace the request.
func (p *protocol) visitEarlyShares(s *state) {
	latest := p.logs[s.committed]
	actual := latest.ledger
	actual.applyCommand(commandDirectRequest, &p.scenario)
	for length := range latest.length + 1 {
		predicted, isCertain := p.predictLedger(p.logs.getPrefix(s.committed, length), s.committed)
		if predicted.applyCommand(commandDirectRequest, &p.scenario); isCertain && predicted.pin == pinOpen {
			p.takeStep(s, noActor, "signers share early", func(s *state, _ *replica) {
				s.hasShares, s.sharesDigest, s.acknowledgedVersion = true, predicted.roundDigest, latest.policyVersion
				s.hasWrongPrediction = !p.hasWrongPredictions && (actual.pin != pinOpen || actual.roundDigest != predicted.roundDigest)
			})
		}
	}
}

// predictLedger returns the ledger that a signer expects after appended, of which it has applied the prefix applied.
// isCertain is false if it waits for the apply instead.
func (p *protocol) predictLedger(applied, appended logID) (predicted ledger, isCertain bool) {
	predicted = p.logs[applied].ledger
	if p.hasWrongPredictions {
		return predicted, true
	}
	var unappliedCount int8
	for log := appended; log != applied; log = p.logs[log].parent {
		switch c := p.logs[log].last; {
		case (c == commandEdit || c == commandFreeze) && !p.defects.has(predictionIgnoresEdits):
			return predicted, false
		case c == commandRival1 && !p.defects.has(predictionIgnoresPayments):
			unappliedCount++
		case c == commandMidnight && !p.defects.has(predictionIgnoresTimestamps):
			predicted.day = 1
		}
	}
	return predicted, predicted.allowsPayment(unappliedCount, &p.scenario)
}

// hasSharesFor reports whether the shares of the direct round are masked under the digest that l has for it.
func (p *protocol) hasSharesFor(s *state, l *ledger) bool {
	expected := l.roundDigest
	expected.isForged = expected.isForged && !p.defects.has(digestOmitsAgentSignature)
	return s.hasShares && l.hasRound && s.sharesDigest == expected
}
