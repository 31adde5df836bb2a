package replica

import (
	"slices"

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

// isSupersededByQuorum reports whether two other operators in quorum have stored another disk's incarnation for the replica.
func (r *Replica) isSupersededByQuorum(quorum []grant) bool {
	var witnesses cluster.OperatorSet
	for i := range quorum {
		if voter := quorum[i].from; voter.getSlot() != r.id.getSlot() && quorum[i].incarnations.findPeer(r.id).supersedes(r.incarnations.own) {
			witnesses = witnesses.With(voter.Node().Operator())
		}
	}
	return witnesses.Len() >= cluster.Threshold-1
}
