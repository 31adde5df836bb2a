package replica

// IsLatestRecovery reports whether the log has the entry of the RecoveryPlan with these fields, and the membership has no later recovery.
func (r *Replica) IsLatestRecovery(index, term, recoveryTime uint64) bool {
	storedTerm, err := r.log.Term(index)
	return err == nil && storedTerm == term && r.membership.recoveryTime == recoveryTime
}
