package model

// applyCommand changes l as a replica does. The caller has checked the signatures and proofs that c carries.
func (l *ledger) applyCommand(c command, config *scenario) {
	defects := config.defects
	switch c {
	case commandRequest, commandDirectRequest, commandForgedRequest:
		if l.phase == phaseAbsent {
			l.evaluation.isForged = c == commandForgedRequest
			l.applyRequest(c != commandRequest, config)
		}
	case commandRetry, commandDirectRetry:
		if l.phase == phaseAwaitingBytes && l.evaluation.bytes == 0 {
			l.evaluation.bytes++
			l.applyRequest(c == commandDirectRetry && !l.hasRound && defects.has(laterEvaluationOpensRound), config)
		}
	case commandClose:
		if l.pin == pinOpen {
			l.pin = pinClosed
		}
	case commandVoidByFour, commandVoidByThree:
		l.applyVoid(c == commandVoidByFour, config)
	case commandSealValidSum:
		l.applyDirectSeal(validSum, config)
	case commandSealWrongSum:
		l.applyDirectSeal(wrongSum, config)
	case commandSealRound1, commandSealRound2, commandSealRound3:
		l.applyOrdinarySeal(uint8(c-commandSealRound1)+1, config)
	case commandRecord:
		l.applyRecord(defects)
	case commandFailure:
		if l.phase == phaseSealed {
			l.phase = phaseFailed
		}
	case commandAbort:
		if l.phase == phaseSigning && (!l.pin.isUndecided() || defects.has(abortEndsOpenRound)) {
			l.refusePayment(defects)
		}
	case commandRival1, commandRival2, commandRival3:
		l.applyRival(uint8(c-commandRival1)+1, config)
	case commandEdit:
		l.policyVersion = max(l.policyVersion, 1)
	case commandFreeze:
		l.policyVersion, l.isFrozen = frozenVersion, true
	case commandRotation:
		l.applyRotation(defects)
	case commandMidnight:
		l.day = 1
	case commandOutage:
		if l.phase == phaseSigning {
			l.isStale = true
			l.expireIfStale(defects)
		}
	case commandPromotion:
		l.hasNewVoter = true
	case commandSwitchEpoch:
		// Rule 11.
		l.hasNewVoter = l.hasNewVoter || !l.pin.isUndecided() || defects.has(switchDuringOpenRound)
	case commandRecovery, commandRenumbering, commandHoldVotes, commandEmptyList, commandListWithSignature:
		l.applyRecoveryCommand(c, defects)
	}
	if l.pin == pinNone && l.phase < phaseSealed {
		l.bindingVersion = l.policyVersion
	}
	l.hadSealVerdict = l.hadSealVerdict || l.seal != signature{} || l.pin != pinNone && defects.has(entryHasSealVerdict)
}

func (l *ledger) applyRival(round uint8, config *scenario) {
	reservedCount := l.countReservations()
	if l.isRotated { // A reservation counts only for its own key.
		reservedCount = 0
	}
	switch {
	case l.rival != signature{}:
	case l.allowsPayment(reservedCount, config):
		l.rival = signature{round: round, day: l.day}
		l.chargedCounts[l.day]++
		l.rateCount++
	case l.day == 1 && l.allowsPayment(0, config):
		l.hasRefusedRival = true
	}
}

// applyRotation refuses the old key's reservation, or waits if that is pinned (rule 3).
func (l *ledger) applyRotation(defects defect) {
	if l.phase == phaseAbsent || l.pin != pinNone && !defects.has(rotationIgnoresPin) {
		return
	}
	if l.isRotated = true; l.phase.isReserved() && l.pin == pinNone {
		l.refusePayment(defects)
	}
}

func (l *ledger) countReservations() int8 {
	if l.phase.isReserved() && !l.isCharged {
		return 1
	}
	return 0
}

// allowsPayment evaluates one more payment beside reservedCount others.
func (l *ledger) allowsPayment(reservedCount int8, config *scenario) bool {
	return !l.isFrozen && l.chargedCounts[l.day]+reservedCount == 0 && (!config.limitsRate || l.rateCount+reservedCount == 0)
}

// evaluatePayment reserves the payment, or refuses it.
func (l *ledger) evaluatePayment(config *scenario) {
	l.evaluation.policyVersion, l.evaluation.day, l.isStale = l.policyVersion, l.day, false
	if l.allowsPayment(0, config) {
		l.phase, l.wasAllowed = phaseSigning, true
	} else {
		l.refusePayment(config.defects)
	}
}

// applyRequest is the start of rule 3.
func (l *ledger) applyRequest(isDirect bool, config *scenario) {
	if l.evaluatePayment(config); !isDirect {
		return
	}
	if l.hasRound, l.roundDigest = true, l.evaluation; l.phase == phaseSigning && (!config.hasExpiringAgent || config.defects.has(expiringAgentIsPinned)) {
		if l.pin = pinOpen; config.defects.has(entryChargesPayment) {
			l.chargePayment(l.day)
		}
	}
}

// applyVoid is the end of rule 6, and the start of rule 8.
func (l *ledger) applyVoid(hasFourSignatures bool, config *scenario) {
	defects := config.defects
	switch {
	case l.pin != pinClosed:
		return
	case !hasFourSignatures && !defects.has(voidByThreeUnpins):
		l.pin = pinVoided
	case defects.has(voidEvaluatesAgain):
		l.pin, l.isCharged = pinNone, false
		l.chargedCounts[l.chargedDay]--
		l.evaluatePayment(config)
	default:
		l.pin = pinNone
		l.refundPayment()
	}
	l.expireIfStale(defects)
}

func (l *ledger) expireIfStale(defects defect) {
	switch {
	case !l.isStale || l.phase != phaseSigning:
	case l.pin == pinNone, l.pin.isUndecided() && defects.has(expiryEndsOpenRound):
		l.phase, l.pin = phaseAwaitingBytes, pinNone
	case l.pin == pinVoided && defects.has(expiryFailsVoidedPayment):
		l.refusePayment(defects)
	}
}

func (l *ledger) applyDirectSeal(sealed sum, config *scenario) {
	switch {
	case !l.pin.isUndecided():
	case l.evaluation.policyVersion != l.policyVersion && config.defects.has(directSealChecksPolicy):
		l.pin = pinNone
		l.evaluatePayment(config)
	default:
		l.chooseDirectRound(config.defects)
		l.sealedSum = sealed
	}
}

// chooseDirectRound charges the current day. The answer has named that of the entry.
func (l *ledger) chooseDirectRound(defects defect) {
	l.phase, l.pin, l.seal = phaseSealed, pinNone, signature{directRound, l.roundDigest.bytes, l.roundDigest.day}
	if defects.has(recordChargesEntryDay) {
		l.chargePayment(l.roundDigest.day)
	} else {
		l.chargePayment(l.day)
	}
}

func (l *ledger) applyOrdinarySeal(round uint8, config *scenario) {
	switch {
	case l.phase != phaseSigning:
	case l.pin.isUndecided() && !config.defects.has(otherRoundSealsWithoutVoid):
	case l.pin == pinNone && l.evaluation.policyVersion != l.policyVersion && !config.defects.has(unpinnedSealIgnoresEdits):
		l.evaluatePayment(config)
	default:
		l.phase, l.pin, l.seal, l.sealedSum = phaseSealed, pinNone, signature{round, l.evaluation.bytes, config.getRealDay(l)}, validSum
		l.chargePayment(l.day)
	}
}

func (l *ledger) applyRecord(defects defect) {
	if l.pin.isUndecided() {
		l.chooseDirectRound(defects)
	}
	if l.phase == phaseSealed {
		l.phase = phaseSigned
	}
}

// refusePayment fails the payment instead if its direct round may have opened (rule 8).
func (l *ledger) refusePayment(defects defect) {
	if l.pin == pinVoided && !defects.has(abortRefusesVoidedPayment) {
		l.phase = phaseFailed
		l.chargePayment(l.day)
	} else {
		l.phase = phaseRefused
		l.refundPayment()
	}
	l.pin = pinNone
}

func (l *ledger) chargePayment(day uint8) {
	if !l.isCharged {
		l.isCharged, l.chargedDay = true, day
		l.chargedCounts[day]++
		l.rateCount++
	}
}

// refundPayment has an effect only with the defect entryChargesPayment. The rules need no refund.
func (l *ledger) refundPayment() {
	if l.isCharged {
		l.isCharged = false
		l.chargedCounts[l.chargedDay]--
		l.rateCount--
	}
}
