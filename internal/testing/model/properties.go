package model

import (
	"slices"
	"strings"
)

// A property is one that every state must keep. A value may hold several.
type property uint16

const (
	propertyApproval property = 1 << iota
	propertyDisagreement
	propertyCap
	propertySingleSignature
	propertySameBytes
	propertyOneOutcome
	propertyPolicyVersion
	propertyReturnedSignature
	propertyRecoveredSignature
	propertyAllowedPayment
	propertyCountedOnce
	propertyAllowedRival
	propertyPrediction
	propertyCompletion

	allProperties property = 1<<iota - 1
)

// propertyTexts is in the order of the constants.
var propertyTexts = []string{
	"P1: only a request that its agent signed has a signature",
	"P1: under an honest leader, an honest signer's objection ends in no signature",
	"P2: a day's signatures, and its charges with the reservations, fit the cap",
	"P3: a request has one signature",
	"P3: on one log, all signatures of a request are of the same bytes",
	"P3: a refusal's receipt excludes a signature and a seal's receipt",
	"P4: no request is signed under a freeze, or under a version that was replaced while it was not pinned",
	"P3: with at most one dishonest operator, a payment whose signature an honest leader has opened never fails",
	"a recovery from two survivors keeps a signature that an honest leader has opened, for the admins' list",
	"P5: under an honest leader and signers, an allowed payment is neither refused nor failed",
	"P5: a payment counts once, on the day that its answer names, and not after a refusal",
	"P5: a payment of one day causes no refusal on the next",
	"I1: an early share is for a payment that the appended log allows, under its digest",
	"P5: any three operators make the payment final",
}

func (p property) String() string {
	var texts []string
	for i, text := range propertyTexts {
		if p&(1<<i) != 0 {
			texts = append(texts, text)
		}
	}
	return strings.Join(texts, "; ")
}

// violateIf returns p if isViolated, and otherwise zero.
func violateIf(isViolated bool, p property) property {
	if isViolated {
		return p
	}
	return 0
}

// outcomes holds all that anyone can show outside the cluster.
type outcomes struct {
	// signatures holds the distinct signatures of the payment, and rivals those of the others.
	signatures, rivals                []signature
	hasRefusalReceipt, hasSealReceipt bool
	// hasForgedSignature says that a signature exists for a ledger's forged request.
	hasForgedSignature bool
	// hasStaleSignature says that one exists for an evaluation that an edit or a freeze binds.
	hasStaleSignature bool
}

func appendDistinct(signatures []signature, added signature) []signature {
	if added == (signature{}) || slices.Contains(signatures, added) {
		return signatures
	}
	return append(signatures, added)
}

func (p *protocol) collectOutcomes(s *state) (o outcomes) {
	addSignature := func(l *ledger, added signature) {
		if added.round != directRound || p.hasSharesFor(s, l) || l.phase == phaseAbsent {
			o.signatures = appendDistinct(o.signatures, added)
			o.hasForgedSignature = o.hasForgedSignature || added != signature{} && l.evaluation.isForged
			version := l.evaluation.policyVersion
			o.hasStaleSignature = o.hasStaleSignature || added != signature{} && (version < l.bindingVersion || version == frozenVersion)
		}
	}
	if l := p.findFastOpening(s, anySum); l != nil {
		addSignature(l, signature{directRound, s.sharesDigest.bytes, s.sharesDigest.day})
	}
	p.visitOpenedLogs(s, func(l *ledger) {
		addSignature(l, l.seal)
		o.rivals = appendDistinct(o.rivals, l.rival)
		o.hasRefusalReceipt = o.hasRefusalReceipt || l.phase == phaseRefused
		o.hasSealReceipt = o.hasSealReceipt || l.hadSealVerdict
	})
	return o
}

// countSpentCaps returns the number of different transactions that were signed on the busier day.
func (o *outcomes) countSpentCaps() int {
	var counts [2]int
	for i, signed := range o.signatures {
		if !slices.ContainsFunc(o.signatures[:i], func(earlier signature) bool { return earlier.bytes == signed.bytes && earlier.day == signed.day }) {
			counts[signed.day]++
		}
	}
	for _, rival := range o.rivals {
		counts[rival.day]++
	}
	return max(counts[0], counts[1])
}

func (p *protocol) findViolations(s *state, isTerminal bool) property {
	o, l := p.collectOutcomes(s), &p.logs[s.committed].ledger
	isSigned := len(o.signatures) > 0
	hasDirectSignature := slices.ContainsFunc(o.signatures, func(signed signature) bool { return signed.round == directRound })
	hasOtherBytes := slices.ContainsFunc(o.signatures, func(signed signature) bool { return signed.bytes != o.signatures[0].bytes })
	// Each fork has its own outcome outside the condition of package fork.
	fitsOneLog := !p.hasForks || p.hasTimelyLinks
	isAllowed := l.wasAllowed && !l.isFrozen && !l.isRotated && !s.hasObjection && !p.hasDishonestLeader && !p.hasDishonestSigner
	isReturned := p.findFastOpening(s, validSum) != nil

	return violateIf(o.hasForgedSignature, propertyApproval) |
		violateIf(isSigned && s.hasObjection && !p.hasDishonestLeader, propertyDisagreement) |
		violateIf(o.countSpentCaps() > max(p.maxCaps, 1) || l.chargedCounts[l.day]+l.countReservations() > 1, propertyCap) |
		violateIf(len(o.signatures) > max(p.maxSignatures, 1), propertySingleSignature) |
		violateIf(fitsOneLog && hasOtherBytes, propertySameBytes) |
		violateIf(fitsOneLog && o.hasRefusalReceipt && (isSigned || o.hasSealReceipt), propertyOneOutcome) |
		violateIf(o.hasStaleSignature || hasDirectSignature && s.sharesDigest.policyVersion < s.acknowledgedVersion, propertyPolicyVersion) |
		violateIf(p.dishonestCount <= 1 && l.phase == phaseFailed && isReturned, propertyReturnedSignature) |
		violateIf(l.phase == phaseOutcomeUnknown && l.sealedSum == noSum && isReturned, propertyRecoveredSignature) |
		violateIf(isAllowed && (l.phase == phaseRefused && !s.hasUnaskedObjection || l.phase == phaseFailed), propertyAllowedPayment) |
		violateIf(!l.isCountedOnce(p.hasDishonestLeader), propertyCountedOnce) |
		violateIf(l.hasRefusedRival && l.isCharged && l.chargedDay == 0, propertyAllowedRival) |
		violateIf(s.hasWrongPrediction, propertyPrediction) |
		violateIf(s.isCompleting && isTerminal && !l.phase.isFinal() && l.phase != phaseAwaitingBytes, propertyCompletion)
}

// isCountedOnce compares the counters of l with those that its payments' outcomes imply.
// With mayChargeLaterDay, a dishonest leader may have passed midnight before the Record.
func (l *ledger) isCountedOnce(mayChargeLaterDay bool) bool {
	var expected [2]int8
	if l.rival != (signature{}) {
		expected[l.rival.day]++
	}
	switch {
	case l.seal != signature{} && (!mayChargeLaterDay || l.chargedDay < l.seal.day):
		expected[l.seal.day]++
	case l.phase >= phaseSealed && l.phase != phaseRefused:
		expected[l.chargedDay]++
	}
	return l.chargedCounts == expected && l.rateCount == expected[0]+expected[1]
}
