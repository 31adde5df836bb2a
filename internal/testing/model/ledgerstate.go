package model

type phase uint8

const (
	phaseAbsent phase = iota
	// These two hold a reservation.
	phaseSigning
	phaseAwaitingBytes
	phaseSealed
	// phaseHeld is a seal that opens only after the admins' list.
	phaseHeld
	// The rest are final.
	phaseSigned
	phaseRefused
	phaseFailed
	phaseOutcomeUnknown
)

func (p phase) isReserved() bool { return p == phaseSigning || p == phaseAwaitingBytes }
func (p phase) isFinal() bool    { return p >= phaseSigned }

// A pin says why a reservation cannot be released.
type pin uint8

const (
	pinNone pin = iota
	pinOpen
	pinClosed
	// pinVoided follows a Void by three.
	pinVoided
)

// isUndecided reports whether the direct round has been neither chosen nor voided.
func (p pin) isUndecided() bool { return p == pinOpen || p == pinClosed }

// A sum is R and the three masked shares, added up. Only validSum opens to a signature.
type sum uint8

const (
	noSum sum = iota
	validSum
	wrongSum
)

// A digest is an approval digest.
type digest struct {
	policyVersion, day, bytes uint8
	isForged                  bool
}

// A signature names a signing round, with the bytes and the real day of its shares. The zero value is none.
type signature struct{ round, bytes, day uint8 }

// frozenVersion is the policy version of a freeze. An edit has the version before it.
const frozenVersion = 2

// directRound follows the numbers of the ordinary rounds, which start at 1.
const directRound = 4

// A ledger is the state machine of a wallet that may pay once a day or, in scenarios that limit the rate, once in all.
type ledger struct {
	day, policyVersion  uint8
	isFrozen, isRotated bool
	// chargedCounts holds each day's charged payments, and rateCount those in the rate's window.
	chargedCounts [2]int8
	rateCount     int8
	rival         signature
	// hasNewVoter and isRecovered limit a log to one replacement and one recovery.
	hasNewVoter, isRecovered bool

	phase phase
	pin   pin
	// evaluation describes the latest evaluation. isStale says that its time limit has passed.
	evaluation digest
	isStale    bool
	// hasRound says that an entry has come with a direct round, under roundDigest.
	hasRound    bool
	roundDigest digest
	seal        signature
	sealedSum   sum
	// isCharged says that chargedCounts[chargedDay] includes the payment.
	isCharged  bool
	chargedDay uint8

	// These are history, for the properties: an evaluation has allowed the payment, and a receipt could attest its seal.
	wasAllowed, hadSealVerdict bool
	// hasRefusedRival says that only the payment's reservation has refused a rival on the second day.
	hasRefusedRival bool
	// bindingVersion is the latest policy version that was in force while the payment was neither pinned nor sealed.
	bindingVersion uint8
}
