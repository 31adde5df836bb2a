package model

// A scenario bounds one search.
type scenario struct {
	defects defect
	// commands holds those that a leader may propose.
	commands []command

	// dishonestCount operators have no replica in the state: they send whatever their keys can sign, to anyone.
	dishonestCount int
	// downCount honest operators never run.
	downCount int
	// These say which roles dishonest operators have. hasForks needs a dishonest leader, who gives each replica any log.
	hasDishonestLeader, hasDishonestSigner, hasForks bool
	// hasTimelyLinks says that honest operators answer each other within fork.Timeout. Otherwise any query may get no answer.
	hasTimelyLinks bool

	// hasLockstepReplicas makes all replicas apply an entry when it commits, for scenarios about the ledger.
	hasLockstepReplicas bool
	// hasCrashes allows any number of crashes, and hasRecovery one offline recovery. A move is also a key epoch's newcomer.
	hasCrashes, hasRecovery             bool
	maxRestores, maxLostDisks, maxMoves uint8
	// hasObjections lets any honest signer object, and any dishonest operator.
	hasObjections bool
	// hasExpiringAgent makes the payment's agent expire during commandOutage.
	hasExpiringAgent bool
	// hasEarlyShares lets the signers answer before the request commits. With hasWrongPredictions, they ignore all unapplied entries.
	hasEarlyShares, hasWrongPredictions bool
	// limitsRate allows one payment in all.
	limitsRate bool
	// firstRealDay is 1 if a dishonest leader has kept log time on day 0 for a day.
	firstRealDay uint8

	// maxSignatures and maxCaps are the bounds for P3 and P2 if those are above one.
	maxSignatures, maxCaps int
	// checksLiveness adds the steps of completion.go.
	checksLiveness bool
}

// getRealDay returns the day of the honest operators' clocks while l is the latest ledger.
func (c *scenario) getRealDay(l *ledger) uint8 { return max(l.day, c.firstRealDay) }
