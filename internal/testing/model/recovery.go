package model

import "math/bits"

// This file has rule 12. A recovery erases all votes, and rebuilds all replicas under new IDs.

// visitRecoveriesAfterLoss continues from the longer log of any two survivors, if that has the request.
func (p *protocol) visitRecoveriesAfterLoss(s *state) {
	for i, source := range s.replicas {
		for j, other := range s.replicas {
			log := source.applied
			if i == j || p.logs[log].phase == phaseAbsent || !p.logs.hasPrefix(log, other.applied) {
				continue
			}
			if (source.vote != noSum || other.vote != noSum) && !p.defects.has(recoveryIgnoresVotes) {
				log = p.logs.extendLog(log, commandHoldVotes, &p.scenario)
			}
			p.takeStep(s, i, "be the source of a recovery", func(s *state, _ *replica) {
				s.lostLog = s.committed
				p.restartShard(s, log, commandRecovery)
			})
		}
	}
}

// visitRecoveriesWithoutLoss is the recovery of a fork whose dropped side has opened nothing. Any three operators report.
func (p *protocol) visitRecoveriesWithoutLoss(s *state) {
	for reporters := range uint(1 << operatorCount) {
		if bits.OnesCount(reporters) != threshold || !p.logs[s.committed].pin.isUndecided() {
			continue
		}
		commands := []command{commandClose, commandVoidByThree}
		for i := range s.replicas {
			if reporters&(1<<i) != 0 && s.replicas[i].vote != noSum && !p.defects.has(recoveryIgnoresVotes) {
				commands = []command{commandSealValidSum}
			}
		}
		log := s.committed
		for _, c := range commands {
			if !p.defects.has(recoveryKeepsPinnedPayment) {
				log = p.logs.extendLog(log, c, &p.scenario)
			}
		}
		p.takeStep(s, noActor, "recover without a loss", func(s *state, _ *replica) { p.restartShard(s, log, commandRenumbering) })
	}
}

// restartShard gives all replicas log, followed by last.
func (p *protocol) restartShard(s *state, log logID, last command) {
	s.committed = p.logs.extendLog(log, last, &p.scenario)
	for i := range s.replicas {
		r := &s.replicas[i]
		*r = replica{role: roleVoter, applied: s.committed, durable: s.committed, sent: r.sent, isNewVoter: true}
		r.sent.void = levelNone
	}
}

func (l *ledger) applyRecoveryCommand(c command, defects defect) {
	switch {
	case c == commandRenumbering:
		l.isRecovered = true
	case c == commandRecovery:
		// As today, it freezes the business, and ends every reservation.
		l.isRecovered, l.isFrozen = true, true
		if l.phase.isReserved() && (l.pin == pinNone || !defects.has(recoveryKeepsPinnedPayment)) {
			l.phase, l.pin = phaseOutcomeUnknown, pinNone
			l.chargePayment(l.day)
		}
	case c == commandHoldVotes && l.pin.isUndecided():
		l.phase, l.pin, l.sealedSum = phaseHeld, pinNone, validSum
		l.chargePayment(l.day)
	case l.phase != phaseHeld:
	case c == commandListWithSignature, c == commandEmptyList && defects.has(unlistedVoteOpens):
		l.chooseDirectRound(defects)
	case c == commandEmptyList:
		l.phase = phaseOutcomeUnknown
	}
}
