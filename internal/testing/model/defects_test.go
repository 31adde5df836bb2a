package model

import (
	"hash/maphash"
	"testing"
)

// masksScenario selects maskSystem.
const masksScenario = "masks"

// A counterexample names a scenario in which defects must break the property expected. "Flaw" refers to journal/direct-rounds.md.
type counterexample struct {
	name     string
	defects  defect
	scenario string
	expected property
}

var counterexamples = []counterexample{
	{"rule 1, flaw 1: the mask omits the position", maskOmitsPosition, masksScenario, propertySingleSignature},
	{"rule 1: the hash omits the signers", hashOmitsSigners, masksScenario, propertySingleSignature},
	{"rule 1: a signer ignores its commitment", signerIgnoresCommitment, masksScenario, propertySingleSignature},
	{"rule 1, flaw 2: the leader chooses the session ID", leaderChoosesSessionID, masksScenario, propertySingleSignature},

	{"rule 2: the digest omits the agent's signature", digestOmitsAgentSignature, "replaced entries", propertyApproval},
	{"rule 2: the prediction ignores edits", predictionIgnoresEdits, "predictions", propertyPrediction},
	{"rule 2: the prediction ignores payments", predictionIgnoresPayments, "predictions", propertyPrediction},
	{"rule 2: the prediction ignores timestamps", predictionIgnoresTimestamps, "predictions", propertyPrediction},

	{"rule 3, flaw 4: a later evaluation opens a round", laterEvaluationOpensRound, "objections", propertyDisagreement},
	{"rule 3: an expiry ends an open round", expiryEndsOpenRound, "calendar", propertySameBytes},
	{"rule 3: an Abort ends an open round", abortEndsOpenRound, "replaced entries", propertyOneOutcome},
	{"rule 3: another round seals without a Void", otherRoundSealsWithoutVoid, "rate", propertySingleSignature},
	{"rule 3: the direct Seal checks the policy", directSealChecksPolicy, "calendar", propertyOneOutcome},
	{"rule 3: the leader passes midnight during a round", midnightDuringOpenRound, "calendar", propertyCountedOnce},
	{"rule 3, flaw 20: a Record charges a past day", midnightDuringOpenRound | recordChargesEntryDay, "calendar", propertyAllowedRival},
	{"rule 3, flaw 21: a rotation ignores a pin", rotationIgnoresPin, "rotation", propertyCap},
	{"rule 3, flaw 22: an expiring agent's payment is pinned", expiringAgentIsPinned, "expiring agent", propertyAllowedPayment},
	{"rule 3, flaw 8: the entry has a seal's receipt", entryHasSealVerdict, "objections", propertyOneOutcome},
	{"rule 3, flaw 5: a Void refunds all but the rate", entryChargesPayment | voidEvaluatesAgain, "rate", propertyAllowedPayment},
	{"rule 3, flaw 10: the entry charges, and a Void by three follows midnight", entryChargesPayment, "midnight with three", propertyCap},
	{"rule 3, flaw 11: the entry charges, and an exact refund follows midnight", entryChargesPayment | noVoidByThree | midnightDuringOpenRound, "calendar", propertyCap},
	{"rule 3, flaw 12: the entry charges a past day", entryChargesPayment, "late log time with three", propertyCap},

	{"rule 4: a vote on the append overspends", voteOnAppend, "replaced entries", propertyCap},
	{"rule 4: a vote on the append ignores a freeze", voteOnAppend, "replaced entries", propertyPolicyVersion},
	{"rule 4: a vote needs no reservation", voteWithoutReservation, "replaced entries", propertyOneOutcome},
	{"rule 4: a vote ignores the digest", voteIgnoresDigest, "wrong predictions", propertyAllowedPayment},
	{"rule 4: a Seal deletes the vote", sealDeletesVote, "wrong sums", propertyReturnedSignature},
	{"rule 4, flaw 15: the vote is deleted before the commit index is durable", voteDeletedBeforeCommitIsDurable, "forks and crashes", propertySingleSignature},

	{"rule 5: the release precedes the vote's sync", releaseBeforeVoteIsDurable, "one dishonest", propertySingleSignature},
	{"rule 5: the release precedes the sync of the commit index", releaseBeforeCommitIsDurable, "forks with a rival and crashes", propertyCap},
	{"rule 5: the release follows Close", releaseAfterClose, "two dishonest", propertySingleSignature},
	{"rule 5: the release precedes the end of the replay", releaseDuringReplay, "one dishonest", propertySingleSignature},
	{"rule 5: the release ignores certificates", releaseIgnoresCertificates, "two dishonest", propertySingleSignature},
	{"rule 5: the release waits for no heads after a start", releaseWithoutHeadsAfterStart, "two dishonest", propertySingleSignature},
	{"rule 5: the fast share omits the sum", fastShareOmitsSum, "wrong sums", propertyReturnedSignature},
	{"rule 5: three fast shares open", threeFastSharesOpen, "one dishonest", propertySingleSignature},

	{"rule 6: a voter signs the Void", voterSignsVoid, "rate", propertySingleSignature},
	{"rule 6: the Void precedes the sync of Close", voidBeforeCloseIsDurable, "one dishonest", propertySingleSignature},
	{"rule 6: three applied signatures suffice", threeSignaturesUnpin, "two dishonest", propertySingleSignature},
	{"rule 6: an edit does not bind after a Void by four", unpinnedSealIgnoresEdits, "rate", propertyPolicyVersion},

	{"rule 7: no Void by three", noVoidByThree, "rate", propertyCompletion},
	{"rule 7: no query", noQuery, "two dishonest", propertySingleSignature},
	{"rule 7: the query precedes the certificate", queryPrecedesCertificate, "two dishonest", propertySingleSignature},
	{"rule 7: an answer omits an unsynced vote", answerOmitsUnsyncedVote, "two dishonest", propertySingleSignature},
	{"rule 7, flaw 16: an answer denies a deleted vote", answerDeniesDeletedVote, "forks and crashes", propertySingleSignature},
	{"rule 7: one vote blocks the Void", oneVoteBlocksVoid, "invented sums with four", propertyCompletion},
	{"rule 7, flaw 17: heard sums are not forwarded", heardSumsAreNotForwarded, "rate", propertyCompletion},

	{"rule 8: a Void by three frees the amount", voidByThreeUnpins, "two dishonest and a partition", propertyCap},
	{"rule 8: a Void by three allows fresh bytes", voidByThreeUnpins, "two dishonest and a partition", propertySameBytes},
	{"rule 8, flaw 3: an expiry fails the payment", expiryFailsVoidedPayment, "calendar", propertyAllowedPayment},
	{"rule 8: an Abort refuses the payment", abortRefusesVoidedPayment, "two dishonest and a partition", propertyOneOutcome},
	{"rule 8, flaw 3: signers check the evaluation's time", signerChecksEvaluationTime, "calendar", propertyCompletion},
	{"rule 8: signers check no time", signerChecksNoTime, "late log time", propertyCap},

	{"rule 9, flaw 7: the leader seals a single report", leaderSealsSingleReport, "invented sums with four", propertyAllowedPayment},
	{"rule 9, flaw 23: the Seal has one of two sums", sealHasOneSum, "invented sums", propertyAllowedPayment},
	{"rule 9, flaw 24: forwarded sums count as other operators' reports", forwardedSumsAreReports, "invented sums with four", propertyAllowedPayment},
	{"rule 9: a Failure omits the votes", failureOmitsVotes, "wrong sums", propertyReturnedSignature},

	{"rule 10, flaw 13: an ordinary signer objects before the Void", objectionBeforeVoid, "objections", propertyDisagreement},
	{"rule 10, flaw 4: another round follows an objection", leaderIgnoresObjection, "objections", propertyDisagreement},
	{"rule 10, flaw 25: any operator objects to a pinned payment", anyoneObjectsToPinnedPayment, "unasked objections", propertyAllowedPayment},

	{"rule 11, flaw 6: a promotion during an open round", promotionDuringOpenRound, "two lost disks", propertyCompletion},
	{"rule 11: a switch during an open round", switchDuringOpenRound, "key epoch", propertyCompletion},
	{"rule 11: a new voter signs the Void", newVoterSignsVoid, "one dishonest and a lost disk", propertySingleSignature},
	{"rule 11, flaw 14: a moved voter denies a vote", handoverOmitsVotes, "two dishonest and a move", propertySingleSignature},
	{"rule 11, flaw 26: moved voters sign a Failure", handoverOmitsVotes, "wrong sums and two moves", propertyReturnedSignature},
	{"rule 11, flaw 19: learners answer queries", learnerAnswersQueries, "two lost disks", propertyCompletion},

	{"rule 12, flaw 9: a recovery keeps a pinned payment", recoveryKeepsPinnedPayment, "recovery", propertyCompletion},
	{"rule 12, flaw 18: an unlisted vote opens beside a lost signature", unlistedVoteOpens, "recovery", propertySingleSignature},
	{"rule 12, flaw 18: an unlisted vote opens after a lost objection", unlistedVoteOpens, "recovery and objections", propertyDisagreement},
	{"rule 12, flaw 27: a recovery loses a returned signature", recoveryIgnoresVotes, "recovery", propertyRecoveredSignature},
	{"rule 12, flaw 28: a recovery without a freeze ignores the votes", recoveryIgnoresVotes, "recovery", propertySingleSignature},
}

func (c *counterexample) searchStates() searchResult {
	if c.scenario == masksScenario {
		return searchStates(maskSystem{c.defects, maphash.MakeSeed()}, c.expected)
	}
	config := getScenario(c.scenario).scenario
	config.defects = c.defects
	return searchStates(newProtocol(config), c.expected)
}

func TestEachDefectHasACounterexample(t *testing.T) {
	for _, c := range counterexamples {
		t.Run(c.name, func(t *testing.T) {
			if c.scenario != masksScenario {
				skipAboveTier(t, getScenario(c.scenario).tier)
			}
			requireViolation(t, c.searchStates(), c.expected)
		})
	}
}

func requireViolation(t *testing.T, result searchResult, expected property) {
	t.Helper()
	if result.violations == 0 {
		t.Fatalf("none of %d states violates %q", result.stateCount, expected)
	}
	t.Logf("state %d violates %q after %q", result.stateCount, result.violations, result.trace)
}

func TestCounterexamplesCoverAllDefectsAndProperties(t *testing.T) {
	missingDefects, missingProperties := allDefects, allProperties
	for _, c := range counterexamples {
		missingDefects &^= c.defects
		missingProperties &^= c.expected
	}
	if missingDefects != 0 || missingProperties != 0 {
		t.Errorf("no counterexample has the defects %b or violates %q", missingDefects, missingProperties)
	}
}

// TestStatedLimitsAreReached tightens each limit that the package comment states by one step.
func TestStatedLimitsAreReached(t *testing.T) {
	for _, limit := range []struct {
		name, scenario string
		tighten        func(*scenario)
		expected       property
	}{
		{"two signatures on one log", "two dishonest and a partition", func(s *scenario) { s.maxSignatures = 1 }, propertySingleSignature},
		{"four signatures on three forks", "forks of two and a partition", func(s *scenario) { s.maxSignatures = 3 }, propertySingleSignature},
		{"three caps on three forks", "forks of two and a partition", func(s *scenario) { s.maxCaps = 2 }, propertyCap},
	} {
		t.Run(limit.name, func(t *testing.T) {
			named := getScenario(limit.scenario)
			skipAboveTier(t, named.tier)
			limit.tighten(&named.scenario)
			requireViolation(t, searchStates(newProtocol(named.scenario), limit.expected), limit.expected)
		})
	}
}
