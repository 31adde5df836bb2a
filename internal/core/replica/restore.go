package replica

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// This file implements "Restored disks" of recoveryState.

// hasCopiedID reports whether the replica runs under an ID from data without an anchor. Another disk may have that ID too.
func (r *Replica) hasCopiedID() bool {
	return r.mayBeRolledBack && r.config.Trust == disk.TrustRestored
}

// canReplaceCopiedID reports whether the voters can promote a new ID without the copied one. reported is their leader's
// membership. Until then the ID stays on the disk, because an operator that has lost only its anchor can still vouch for it.
func (r *Replica) canReplaceCopiedID(reported *membership) bool {
	// detectReplacement retires a voter that has moved to another node.
	hasMoved := (r.membership.hasMember(r.id) || r.isReplaced) && r.isOnOtherNode(reported.getNextVoters()[r.id.getSlot()])
	return r.hasCopiedID() && !hasMoved && r.hasEnoughReports(cluster.OperatorCount)
}

// countAbstainingVoters counts the current reports of voters with a copied ID.
func (r *Replica) countAbstainingVoters() (count int) {
	r.visitCurrentReports(func(p *report) {
		if p.isAbstaining {
			count++
		}
	})
	return count
}
