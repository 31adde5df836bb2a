package replica

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// This file implements "Fencing" of recoveryState.

// raiseFence makes the leader's appends and heartbeats to id require at least this incarnation number.
func (r *Replica) raiseFence(id ID, number uint64) {
	if f := r.findFollower(id); f != nil {
		f.minIncarnationNumber = max(f.minIncarnationNumber, number)
	}
}

// isFenced reports whether m is a leader's message for a later incarnation than this disk's.
func (r *Replica) isFenced(m *message) bool {
	return m.minIncarnationNumber > r.incarnations.own.number
}

// inheritFences follows an election by quorum. The leader also stores the incarnations, so that its reports explain each fence.
func (r *Replica) inheritFences(quorum []grant) {
	var known incarnations
	for _, f := range r.followers {
		latest := findWitnessedIncarnation(quorum, f.id)
		if i := slices.IndexFunc(quorum, func(g grant) bool { return g.from == f.id }); i >= 0 && quorum[i].incarnations.own.number >= latest.number {
			latest = quorum[i].incarnations.own
		}
		if latest.number != 0 {
			known.peers[known.selectPeerIndex(f.id, &r.membership)] = peerIncarnation{f.id, latest}
			r.raiseFence(f.id, latest.number)
		}
	}
	r.inheritIncarnations(&known, &r.membership)
}

// findWitnessedIncarnation returns the latest incarnation of id that two other operators in quorum have reached, or zero.
// One dishonest operator can thus fence no replica.
func findWitnessedIncarnation(quorum []grant, id ID) incarnation {
	var bySlot [cluster.OperatorCount]incarnation
	for i := range quorum {
		slot, stored := quorum[i].from.getSlot(), quorum[i].incarnations.findPeer(id)
		if slot != id.getSlot() && stored.number > bySlot[slot].number {
			bySlot[slot] = stored
		}
	}
	slices.SortStableFunc(bySlot[:], func(a, b incarnation) int { return cmp.Compare(b.number, a.number) })
	return bySlot[1]
}
