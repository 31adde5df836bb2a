package model

const (
	operatorCount = 5
	threshold     = 3
	fastThreshold = 4
)

type role uint8

const (
	roleDown role = iota
	roleVoter
	// roleMoving acts as a voter until it applies its replacement: a sibling that gets its votes, or a key epoch's newcomer.
	roleMoving
	// roleLearner has lost its disk, and does nothing but apply entries until its promotion.
	roleLearner
)

// A shareStage is the progress of the fast share of a vote. It is lost in a crash.
type shareStage uint8

const (
	shareNone shareStage = iota
	// shareWaiting waits for heads (rule 3 of package fork), and shareDue only for the disk.
	shareWaiting
	shareDue
)

// A level is that of an item of package fork.
type level uint8

const (
	levelNone level = iota
	levelApplied
	levelCleared
)

// A replica is the state of an honest operator.
type replica struct {
	// durable is the lowest commit index that a crash can leave.
	applied, durable logID
	// certificate is the log of its latest fork check. It is set only with timely links, so all peers hold it.
	certificate logID
	sent        sentItems

	role          role
	vote          sum
	isVoteDurable bool
	share         shareStage
	// isNewVoter says that it was promoted without a handover while the direct round was undecided.
	isNewVoter bool
	// isQuerying and hasAnswered are its part in the running query.
	isQuerying, hasAnswered bool
	// lacksCertificates is set only by the defect releaseWithoutHeadsAfterStart.
	lacksCertificates bool
}

func (r *replica) isVoter() bool { return r.role == roleVoter || r.role == roleMoving }

// sentItems holds what an operator has released. No fault takes that back.
type sentItems struct {
	// roundLog and sum are what its fast share of the direct round is bound to.
	roundLog logID
	// appliedLog and clearedLog are the longest logs for whose seals and verdicts it has sent items. They are set only with forks.
	appliedLog, clearedLog logID
	sum                    sum
	void                   level
	// hasFailureShare says that it has signed its mask share of a wrong sum, and named no valid one.
	hasFailureShare bool
}

// sharedState is all that belongs to no replica.
type sharedState struct {
	// committed is Raft's log, unless the scenario has forks. lostLog is the one that an offline recovery has replaced.
	committed, lostLog logID
	// queryLog is the certificate of the running query, or emptyLog. heardVoteCount counts the votes in its answers.
	queryLog       logID
	heardVoteCount uint8

	// hasShares says that all three signers of the direct round have answered, under sharesDigest.
	hasShares    bool
	sharesDigest digest
	// acknowledgedVersion is the policy version that was acknowledged before the request was submitted.
	acknowledgedVersion uint8
	// hasWrongPrediction says that the ledger differs from what the signers of an early share expected.
	hasWrongPrediction bool
	// hasObjection says that an honest signer has objected, and hasDirectObjection that one of the direct round has.
	hasObjection, hasDirectObjection bool
	// hasUnaskedObjection says that the leader holds one of a dishonest operator that is no signer.
	hasUnaskedObjection bool

	restoreCount, lostDiskCount, moveCount uint8

	// isCompleting says that faults have ended, and three operators are left.
	isCompleting bool
	// stalledVoteCount counts the votes of the other two, if those still answer queries. isSumForwarded says that the leader has one.
	stalledVoteCount uint8
	isSumForwarded   bool
	// answeringLearnerCount is set only by the defect learnerAnswersQueries.
	answeringLearnerCount uint8
}

type state struct {
	sharedState
	replicas [operatorCount]replica
}

// countReplicas returns the number of replicas for which matches is true.
func (s *state) countReplicas(matches func(*replica) bool) (count int) {
	for i := range s.replicas {
		if matches(&s.replicas[i]) {
			count++
		}
	}
	return count
}
