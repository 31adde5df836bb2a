package model

// A defect switches off one clause of the rules, or puts a rejected alternative in its place. A value may hold several.
// The rules of the package comment are the model without any.
type defect uint64

const (
	// Rule 1.
	maskOmitsPosition defect = 1 << iota
	hashOmitsSigners
	signerIgnoresCommitment
	leaderChoosesSessionID

	// Rule 2.
	digestOmitsAgentSignature
	predictionIgnoresEdits
	predictionIgnoresPayments
	predictionIgnoresTimestamps

	// Rule 3.
	laterEvaluationOpensRound
	expiryEndsOpenRound
	abortEndsOpenRound
	otherRoundSealsWithoutVoid
	directSealChecksPolicy
	recordChargesEntryDay
	midnightDuringOpenRound
	expiringAgentIsPinned
	rotationIgnoresPin
	entryHasSealVerdict
	// With entryChargesPayment, a Void by four refunds the amount and restores the reservation. voidEvaluatesAgain
	// then omits the rate from the refund, and evaluates the payment.
	entryChargesPayment
	voidEvaluatesAgain

	// Rule 4.
	voteOnAppend
	voteWithoutReservation
	voteIgnoresDigest
	sealDeletesVote
	voteDeletedBeforeCommitIsDurable

	// Rule 5.
	releaseBeforeVoteIsDurable
	releaseBeforeCommitIsDurable
	releaseAfterClose
	releaseDuringReplay
	releaseIgnoresCertificates
	releaseWithoutHeadsAfterStart
	fastShareOmitsSum
	threeFastSharesOpen

	// Rule 6.
	voterSignsVoid
	voidBeforeCloseIsDurable
	threeSignaturesUnpin
	unpinnedSealIgnoresEdits

	// Rule 7.
	noVoidByThree
	noQuery
	queryPrecedesCertificate
	answerOmitsUnsyncedVote
	answerDeniesDeletedVote
	oneVoteBlocksVoid
	heardSumsAreNotForwarded

	// Rule 8.
	voidByThreeUnpins
	expiryFailsVoidedPayment
	abortRefusesVoidedPayment
	signerChecksEvaluationTime
	signerChecksNoTime

	// Rule 9.
	leaderSealsSingleReport
	sealHasOneSum
	forwardedSumsAreReports
	failureOmitsVotes

	// Rule 10.
	objectionBeforeVoid
	leaderIgnoresObjection
	anyoneObjectsToPinnedPayment

	// Rule 11.
	promotionDuringOpenRound
	switchDuringOpenRound
	newVoterSignsVoid
	handoverOmitsVotes
	learnerAnswersQueries

	// Rule 12.
	recoveryKeepsPinnedPayment
	recoveryIgnoresVotes
	unlistedVoteOpens

	allDefects defect = 1<<iota - 1
)

func (d defect) has(other defect) bool { return d&other != 0 }
