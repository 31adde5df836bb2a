package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// admitLearner starts to replicate to id. Each operator has at most one learner. A later replica on
// the same node displaces it, and so does any other while it is idle or waits for a checkpoint, which may need that other's vote.
func (r *Replica) admitLearner(id ID) {
	if r.role != raft.StateLeader || r.membership.isJoint() || r.findFollower(id) != nil {
		return
	}
	if i := slices.IndexFunc(r.followers, func(f follower) bool { return f.isLearner && f.id.getSlot() == id.getSlot() }); i >= 0 {
		if f := &r.followers[i]; f.id.Node() != id.Node() && !f.isBehindBase && !f.isIdleLearner() {
			return
		}
		r.changeLearner(raftpb.ConfChangeRemoveNode, r.followers[i].id)
	}
	r.changeLearner(raftpb.ConfChangeAddLearnerNode, id)
}

func (r *Replica) changeLearner(changeType raftpb.ConfChangeType, id ID) {
	r.applySimpleChange(newLibraryChange(changeType, id))
	r.refreshFollowers()
}

func (r *Replica) hasLearner() bool {
	return r.role == raft.StateLeader && slices.ContainsFunc(r.followers, func(f follower) bool { return f.isLearner })
}

func (r *Replica) handlePromote(m *message) error {
	f := r.findFollower(m.from)
	if f == nil || !f.isLearner || r.isChangePending || r.membership.isJoint() || m.index != r.membership.generations[m.from.getSlot()] {
		return nil
	}
	body := append(appendWords(nil, uint64(m.from)), m.payload...)
	change := encodeChange(changeEnterJoint, body)
	if _, err := r.membership.applyChange(r.getScope(), position{}, change); err != nil {
		return err
	}
	if r.isOnlyVoter() {
		r.promotionRequests[m.from.getSlot()] = promotionRequest{m.from, body, r.now + reportLifetime}
		r.proposeExpansion()
		return nil
	}
	//guard:reject I8 TestPromotionWaitsForTheHost
	if !r.host.AllowsPromotion() {
		return nil
	}
	// Other operators' learners are promoted first. Otherwise two voters that are both being replaced would
	// pass the leadership back and forth.
	isOtherLearner := func(other follower) bool { return other.isLearner && !other.isIdleLearner() && other.id != m.from }
	isDeferred := r.leadingTicks < minLeadingTicks && slices.ContainsFunc(r.followers, isOtherLearner)
	if removesSelf := m.from.getSlot() == r.id.getSlot(); !removesSelf || !isDeferred {
		r.proposeOrTransfer(change, removesSelf)
	}
	return nil
}

// proposeOrTransfer leaves a change that removes this replica to a successor. A leader that removed
// itself would leave the shard without one for an election timeout.
func (r *Replica) proposeOrTransfer(change []byte, removesSelf bool) {
	switch {
	case !removesSelf || r.chooseSuccessor() == nil:
		r.proposeChange(change)
	case r.node.BasicStatus().LeadTransferee == 0: // A second successor would split the vote.
		r.startTransfer(r.drawSuccessor())
	}
}

// notifyOutgoingVoter tells a voter that change, which removes it, is committed. The library omits that if the voter
// has not answered in this term yet. The handover to its successor would then wait for an election timeout.
func (r *Replica) notifyOutgoingVoter(change position) {
	if r.role != raft.StateLeader || !r.membership.isJoint() {
		return
	}
	if outgoing := r.membership.voters[r.membership.incoming.getSlot()]; outgoing != 0 {
		r.send(&message{
			kind: kindAppend, flags: flagCommitOnly, to: outgoing, term: r.term, index: change.index, logTerm: change.term, commit: change.index,
		}, false)
	}
}

// proposeChange proposes a change only if all earlier ones are applied, as Raft requires of a
// replica that switches configurations when it applies them. Callers retry.
func (r *Replica) proposeChange(change []byte) {
	if r.isEstablishedLeader() && !r.isChangePending {
		r.isChangePending = r.node.Step(&raftpb.Message{
			Type:    raftpb.MsgProp.Enum(),
			Entries: []*raftpb.Entry{{Type: raftpb.EntryConfChangeV2.Enum(), Data: change}},
		}) == nil
	}
}
