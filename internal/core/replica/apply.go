package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// stagedChange is a committed membership change whose metadata is being written. Applying waits
// for that write: otherwise the host's state could pass the entry, and a restart would skip it.
type stagedChange struct {
	entry     *raftpb.Entry
	result    metadata
	isDurable bool
}

// applyCommitted applies the library's batches or, if they hold nothing new, entries whose
// commit the library has not been told of. It reports whether more of the latter remain.
func (r *Replica) applyCommitted() (more bool) {
	if r.stagedChange != nil && !r.applyEntry(r.stagedChange.entry) {
		return false
	}
	previous := r.applied
	for len(r.applyQueue) != 0 {
		batch := r.applyQueue[0]
		if !r.applyEntries(batch.Entries) {
			return false
		}
		r.libraryApplied = batch.Entries[len(batch.Entries)-1].GetIndex()
		r.applyQueue = slices.Delete(r.applyQueue, 0, 1)
		// A storage response cannot be refused.
		_ = r.node.Step(batch.Responses[0])
	}
	last := min(r.log.hardState.Commit, r.durableIndex)
	if r.applied == previous && r.applied < last {
		if entries := r.readUnapplied(last); len(entries) == 0 || !r.applyEntries(entries) {
			return false
		}
	}
	return r.applied < last
}

// readUnapplied returns the next entries up to last. While there is a leader it leaves those that
// are not cached to the library, which would read them a second time after the next heartbeat.
func (r *Replica) readUnapplied(last uint64) []*raftpb.Entry {
	if r.leader != 0 {
		return r.log.getCachedEntries(r.applied+1, last+1, maxApplyBytes)
	}
	entries, err := r.log.Entries(r.applied+1, last+1, maxApplyBytes)
	if err != nil {
		panic(err) // See logStore.getTerm.
	}
	return entries
}

func (r *Replica) applyEntries(entries []*raftpb.Entry) (isComplete bool) {
	for i, entry := range entries {
		if entry.GetIndex() > r.applied && !r.applyEntry(entry) {
			for _, later := range entries[i+1:] {
				r.host.Prepare(later.GetIndex(), getHostData(later))
			}
			return false
		}
	}
	return true
}

func getHostData(entry *raftpb.Entry) []byte {
	return GetPayload(disk.Entry{Type: uint8(entry.GetType()), Data: entry.Data})
}

// applyEntry returns false if the entry must wait for its preparation or for a write, or if the host has failed.
func (r *Replica) applyEntry(entry *raftpb.Entry) bool {
	data := getHostData(entry)
	if !r.host.Prepare(entry.GetIndex(), data) {
		return false
	}
	if entry.GetType() != raftpb.EntryNormal {
		if !r.applyMembershipEntry(entry) {
			return false
		}
		r.isChangePending = false
	}
	r.applied, r.appliedTerm = entry.GetIndex(), entry.GetTerm()
	if err := r.host.Apply(r.applied, data); err != nil {
		r.failure = fmt.Errorf("apply index %d of shard %d: %w", r.applied, r.config.Shard, err)
	}
	return r.failure == nil
}

func (r *Replica) applyMembershipEntry(entry *raftpb.Entry) bool {
	// The term counts too, because the membership may be that of an offline recovery that was begun again.
	if !r.membership.changedAt.isBehind(position{entry.GetTerm(), entry.GetIndex()}) {
		return true // Replayed after a restart.
	}
	if r.stagedChange == nil {
		next, err := r.membership.applyChange(r.getScope(), position{entry.GetTerm(), entry.GetIndex()}, entry.Data)
		if err != nil {
			r.logger.Warn("ignoring a membership entry", "index", entry.GetIndex(), "error", err)
			return true
		}
		r.stageChange(entry, next)
	}
	if !r.stagedChange.isDurable {
		return false
	}
	result := r.stagedChange.result
	r.stagedChange = nil
	r.notifyOutgoingVoter(result.membership.changedAt)
	//guard:effect I8 TestVotersRetainTheirLogsForARemovedReplica
	r.retainLogForBackfill(&result.membership)
	r.reconfigureLibrary(&r.membership, &result.membership)
	r.membership = result.membership
	r.isReplaced = result.isReplaced
	r.needsNewID = r.needsNewID || result.id == 0
	r.refreshRole()
	r.refreshFollowers()
	r.logger.Info("membership changed", "index", entry.GetIndex(), "voters", r.membership.voters, "incoming", r.membership.incoming)
	return true
}

func (r *Replica) stageChange(entry *raftpb.Entry, next membership) {
	result := metadata{id: r.id, isReplaced: r.isReplaced, isNewCopy: r.isNewCopy, membership: next, hostState: r.hostState, incarnations: r.incarnations}
	if r.membership.hasVoter(r.id) && !next.hasVoter(r.id) {
		if result.isReplaced = r.isRemoved || r.isOnOtherNode(next.voters[r.id.getSlot()]); !result.isReplaced {
			result.id = 0
		}
	}
	r.stagedChange = &stagedChange{entry: entry, result: result}
	r.persist(disk.LogWrite{Metadata: result.encodeMetadata()})
	r.writes[len(r.writes)-1].change = r.stagedChange
}

// isOnOtherNode reports whether the voter that replaced this replica runs on another node. If it
// does not, this node's data went back to an ID that it had given up, and it must join again.
func (r *Replica) isOnOtherNode(successor ID) bool {
	return successor != 0 && successor.Node() != r.config.Self
}

// reconfigureLibrary derives the library's changes from two valid memberships. The library panics
// on an invalid change, so it never sees the content of an entry.
func (r *Replica) reconfigureLibrary(previous, next *membership) {
	if previous.isJoint() {
		r.node.ApplyConfChange(&raftpb.ConfChangeV2{})
	}
	current := previous.getNextVoters()
	var additions, removals []*raftpb.ConfChangeSingle
	for slot, voter := range next.getNextVoters() {
		if voter != current[slot] {
			// The library ignores a change for ID zero.
			additions = append(additions, newLibraryChange(raftpb.ConfChangeAddNode, voter))
			removals = append(removals, newLibraryChange(raftpb.ConfChangeRemoveNode, current[slot]))
		}
	}
	changes := slices.Concat(additions, removals)
	if next.isJoint() {
		r.node.ApplyConfChange(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes})
		return
	}
	for _, change := range changes {
		r.applySimpleChange(change)
	}
}

func newLibraryChange(changeType raftpb.ConfChangeType, id ID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &changeType, NodeId: new(uint64(id))}
}

// applySimpleChange must not be called in a joint configuration.
func (r *Replica) applySimpleChange(change *raftpb.ConfChangeSingle) {
	r.node.ApplyConfChange(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{change}})
}
