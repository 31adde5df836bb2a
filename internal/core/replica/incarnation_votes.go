package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// This file implements "Originals that still run" of recoveryState.

// supersedes reports whether latest, which a peer has stored for an ID, belongs to another disk than own does.
func (latest incarnation) supersedes(own incarnation) bool {
	return latest != own && latest.number >= own.number && own.number < maxIncarnationNumber
}

// findPeer returns the stored incarnation of id, or zero.
func (s *incarnations) findPeer(id ID) incarnation {
	if peer := s.peers[s.selectPeerIndex(id, &membership{})]; peer.id == id {
		return peer.incarnation
	}
	return incarnation{}
}

// markSupersededGrants marks each of grants for whose voter another one holds a later incarnation.
func markSupersededGrants(grants []grant) {
	for i := range grants {
		vote := &grants[i]
		//guard:effect I8 TestRunningOriginalElectsNoLeaderAfterItsImageHasRun
		vote.setFlag(flagMarked, slices.ContainsFunc(grants, func(other grant) bool {
			return other.from != vote.from && other.incarnations.findPeer(vote.from).supersedes(vote.incarnations.own)
		}))
	}
}

// restartIfSuperseded takes a report to a replica that has caught up, and reports whether that has begun to recover as after a start.
// It needs two operators, so that one cannot keep the replica from voting.
func (r *Replica) restartIfSuperseded(m *message) bool {
	echo := incarnation{m.commit, m.hint}
	if r.mayBeRolledBack || r.role == raft.StateLeader || m.from.getSlot() == r.id.getSlot() || !echo.supersedes(r.incarnations.own) {
		return false
	}
	if r.supersedingOperators = r.supersedingOperators.With(m.from.Node().Operator()); r.supersedingOperators.Len() < cluster.Threshold-1 {
		return false
	}
	r.startRecovery(false)
	r.markSuperseded(m.from, echo)
	return true
}
