package replica

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// The source of an offline recovery is one operator, and alone writes the entries after the recovery's. So that entry has the
// RecoveryPlan.Hash of what they must do, and a learner joins the source only once its host has computed the same hash. Only voters
// sign, so a log without those entries signs nothing. It can still be replayed, up to the later recovery that repairs it.

// recoveryHashes holds what the host knows of the latest recovery.
type recoveryHashes struct {
	// approvedTime and approved are the arguments of RequireRecoveryHash, and applied that of ConfirmRecoveryHash.
	approvedTime      uint64
	approved, applied api.Hash
}

// RequireRecoveryHash rejects any other plan with the same RecoveryPlan.Time, which the operators may have approved and abandoned.
func (r *Replica) RequireRecoveryHash(recoveryTime uint64, hash api.Hash) {
	r.recoveryHashes.approvedTime, r.recoveryHashes.approved = recoveryTime, hash
}

// ConfirmRecoveryHash takes the RecoveryPlan.Hash that the applied entries give.
func (r *Replica) ConfirmRecoveryHash(hash api.Hash) { r.recoveryHashes.applied = hash }

// lacksRecoveryEntries reports whether the replica must not become a voter yet.
func (r *Replica) lacksRecoveryEntries() bool {
	m, known := &r.membership, &r.recoveryHashes
	return m.voters.count() < cluster.Threshold && (m.recoveryHash != api.Hash{} && m.recoveryHash != known.applied ||
		m.recoveryTime == known.approvedTime && m.recoveryTime != 0 && m.recoveryHash != known.approved)
}

// IsRecoveryIncomplete reports whether the replica has applied all that its leader holds, and lacks the latest recovery's entries.
func (r *Replica) IsRecoveryIncomplete() bool {
	target := r.catchUpTarget
	return r.hasCaughtUp && r.applied >= target.index && r.appliedTerm == target.term && target.term >= r.membership.changedAt.term && r.lacksRecoveryEntries()
}

// IsAloneAfterRecovery reports whether the replica is the source of a plan with a Hash, has applied its entry, and is still the only voter.
func (r *Replica) IsAloneAfterRecovery() bool {
	return r.membership.recoveryHash != api.Hash{} && r.isOnlyVoter() && r.applied >= r.membership.recoveryIndex
}
