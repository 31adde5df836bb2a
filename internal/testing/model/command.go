package model

// A command is one log entry. The model has one payment, and rival payments that compete for its wallet's limits.
type command uint8

const (
	// commandRequest has an ordinary round. commandForgedRequest is commandDirectRequest with an invalid agent signature.
	commandRequest command = iota
	commandDirectRequest
	commandForgedRequest
	// The retries bring fresh bytes for a payment whose reservation has expired.
	commandRetry
	commandDirectRetry

	commandClose
	commandVoidByFour
	commandVoidByThree
	// These seal the direct round.
	commandSealValidSum
	commandSealWrongSum
	// Each of these seals another ordinary round, so that three forks can have different signatures.
	commandSealRound1
	commandSealRound2
	commandSealRound3
	commandRecord
	commandFailure
	commandAbort
	// These are the admins' list after a recovery. The second names the signature of the direct round.
	commandEmptyList
	commandListWithSignature

	// Each of these evaluates, signs and seals another rival.
	commandRival1
	commandRival2
	commandRival3
	commandEdit
	commandFreeze
	// commandRotation gives the agent's limits and totals to a new key, which sends the later rivals.
	commandRotation
	// commandMidnight has the first timestamp of the second day. commandOutage has one from long after the evaluation.
	commandMidnight
	commandOutage

	commandPromotion
	commandSwitchEpoch
	// A recovery ends with one of these. Only commandRecovery freezes. commandHoldVotes is its part for a round with a reported vote.
	commandRecovery
	commandRenumbering
	commandHoldVotes

	commandCount
)

var commandNames = [commandCount]string{
	commandRequest: "request", commandDirectRequest: "direct request", commandForgedRequest: "forged direct request",
	commandRetry: "retry", commandDirectRetry: "direct retry",
	commandClose: "Close", commandVoidByFour: "Void by four", commandVoidByThree: "Void by three",
	commandSealValidSum: "Seal of the valid sum", commandSealWrongSum: "Seal of a wrong sum",
	commandSealRound1: "Seal of round 1", commandSealRound2: "Seal of round 2", commandSealRound3: "Seal of round 3",
	commandRecord: "Record", commandFailure: "Failure", commandAbort: "Abort",
	commandEmptyList: "empty list", commandListWithSignature: "list with a signature",
	commandRival1: "rival 1", commandRival2: "rival 2", commandRival3: "rival 3",
	commandEdit: "edit", commandFreeze: "freeze", commandRotation: "rotation", commandMidnight: "midnight", commandOutage: "outage",
	commandPromotion: "promotion", commandSwitchEpoch: "SwitchEpoch",
	commandRecovery: "Recovery", commandRenumbering: "Renumbering", commandHoldVotes: "Recovery with votes",
}
