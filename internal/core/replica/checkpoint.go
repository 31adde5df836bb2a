package replica

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// ExportMembership returns the membership as of Status.Applied, in bytes that are identical on all
// replicas, and the term of the entry at that index. Within Host.Apply, that is the entry being
// applied. It returns false while a restarted replica replays entries from before its latest
// membership change.
func (r *Replica) ExportMembership() (encoded []byte, term uint64, ok bool) {
	if r.applied < r.membership.changedAt.index {
		return nil, 0, false
	}
	return r.membership.encode(), r.appliedTerm, true
}

// Predecessor is what a replica passes on when a checkpoint replaces its log. The zero value means none.
type Predecessor struct {
	id           ID
	term, vote   uint64
	hostState    string
	incarnations incarnations
	votes        []disk.VoteRecord
}

// ExportPredecessor returns the replica's ID, vote, host state and durable vote records. The host must not use the replica
// afterwards, and the checkpoint's index must be above Status.LastIndex, so that no acknowledgement is broken.
func (r *Replica) ExportPredecessor() Predecessor {
	stored, err := r.config.Log.Load()
	if !r.isActive() || err != nil {
		return Predecessor{}
	}
	predecessor := Predecessor{id: r.id, term: r.log.hardState.Term, vote: r.log.hardState.Vote, hostState: r.hostState, incarnations: r.incarnations}
	//guard:effect I3 sim.TestVoteOutlastsACheckpoint
	predecessor.votes = stored.Votes
	return predecessor
}

// BuildCheckpointWrite returns the first write of a log whose base is a checkpoint at the given
// index, from what ExportMembership returned at that index. If predecessor is a member there, the
// replica that opens the log remains that member. Otherwise it joins as a learner under a new ID.
func BuildCheckpointWrite(encoded []byte, index, term uint64, predecessor Predecessor) (disk.LogWrite, error) {
	decoded, err := decodeMembership(encoded)
	if err != nil {
		return disk.LogWrite{}, err
	}
	if at := decoded.changedAt; decoded.voters.count() == 0 || at.index > index || at.term > term {
		return disk.LogWrite{}, fmt.Errorf("membership of index %d and term %d does not fit a checkpoint of index %d and term %d", at.index, at.term, index, term)
	}
	stored := metadata{membership: decoded, hostState: predecessor.hostState, incarnations: predecessor.incarnations, isNewCopy: true}
	hardState := disk.HardState{Term: term, Commit: index}
	if predecessor.id != 0 && decoded.hasMember(predecessor.id) {
		if stored.id = predecessor.id; predecessor.term >= term {
			hardState.Term, hardState.Vote = predecessor.term, predecessor.vote
		}
	}
	return disk.LogWrite{HardState: hardState, Metadata: stored.encodeMetadata(), Votes: predecessor.votes}, nil
}

// ReleaseLog makes the replica stop reading the applied entries up to index, and returns the index up
// to which the host may archive them. A follower that lacks one of them then needs a checkpoint.
func (r *Replica) ReleaseLog(index uint64) (releasedIndex uint64) {
	defer r.recoverPanic()
	if r.isLogRetainedForBackfill() {
		index = min(index, r.log.baseIndex)
	}
	// The replica can apply entries ahead of the library, which still reads them afterwards.
	if index = min(index, r.applied, r.node.BasicStatus().Applied); index > r.log.baseIndex {
		r.log.baseIndex, r.log.baseTerm = index, r.log.getTerm(index)
	}
	return index
}
