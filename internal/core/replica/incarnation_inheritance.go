package replica

import "slices"

// This file implements "New voters" of recoveryState.

// conflictToken stands for two disks that have taken one number. It supersedes both, because either may have voted.
const conflictToken = 0

// encodeKnownIncarnations returns the incarnations of the replica and its peers, for the report to a joining replica.
func (r *Replica) encodeKnownIncarnations() []byte {
	known := incarnations{peers: r.incarnations.peers}
	// After a power loss, a number that was not durable returns with another token, and would look like another disk's.
	if own := r.incarnations.own; own.number != 0 && r.id.isValid() && r.durableRevision >= r.ownRevision {
		known.peers[known.selectPeerIndex(r.id, &r.membership)] = peerIncarnation{r.id, own}
	}
	return known.encode()
}

// inheritIncarnations stores those of known that are later than the stored ones, and belong to a member of m.
func (r *Replica) inheritIncarnations(known *incarnations, m *membership) {
	for _, reported := range known.peers {
		if reported.id == 0 || reported.id == r.id || !m.hasMember(reported.id) {
			continue
		}
		index := r.incarnations.selectPeerIndex(reported.id, m)
		peer := &r.incarnations.peers[index]
		isConflict := peer.id == reported.id && reported.number == peer.number && reported.token != peer.token && peer.token != conflictToken
		if isConflict {
			reported.token = conflictToken
		}
		if isConflict || peer.id != reported.id || reported.number > peer.number {
			*peer, r.deferredPolls[index].revision = reported, r.reviseIncarnations()
		}
	}
}

// hasInheritedIncarnations reports whether a majority of the voters have sent a joining replica current reports. A restored
// voter or a possible image does not count, because it has forgotten incarnations. The leader commits with no fewer voters.
func (r *Replica) hasInheritedIncarnations() bool {
	count := 0
	for i := range r.reports {
		if p := &r.reports[i]; r.membership.hasVoter(p.from) && r.now-p.receivedAt <= reportLifetime && !p.isRestored && !p.mayBeImage {
			count++
		}
	}
	return count >= getMajority(r.membership.voters.count())
}

// isReportedAsReplaced reports whether a current report shows a successor of the voter that has sent p.
func (r *Replica) isReportedAsReplaced(p *report) bool {
	slot, known := p.from.getSlot(), &p.membership
	if !known.hasVoter(p.from) {
		known = &r.membership
	}
	return slices.ContainsFunc(r.reports[:], func(other report) bool {
		reported := &other.membership
		return r.now-other.receivedAt <= reportLifetime && reported.recoveryTime == known.recoveryTime &&
			reported.generations[slot] > known.generations[slot] && !reported.hasMember(p.from)
	})
}
