package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cuvane/cuvane/internal/cluster"
)

// leaderState is reset whenever the term or the role changes.
type leaderState struct {
	followers []follower
	// readPosition is the highest read position that a heartbeat has carried.
	readPosition uint64
	// isChangePending is set between proposing a membership change and applying it.
	isChangePending bool
	// leadingTicks counts from the election.
	leadingTicks int
}

// follower is a leader's view of another voter or of a learner.
type follower struct {
	id        ID
	isLearner bool
	idleTicks int
	// match mirrors the library's match index.
	match uint64
	// heartbeatPosition caches the term of match, which may have to be read from disk.
	heartbeatPosition position
	// bulkIndex is the end of the last catch-up append. Until it is acknowledged all appends use
	// the bulk connection, so that they stay in order.
	bulkIndex uint64
	// isBehindBase says that the follower's log ends before the leader's begins.
	isBehindBase bool
	// needsAck is set if the next append must be acknowledged even if it is empty: it then probes
	// the log, or recovers from a lost acknowledgement.
	needsAck bool
	// outgoing merges the appends of one Advance, if hasOutgoing is set.
	outgoing      message
	outgoingBytes int
	hasOutgoing   bool
}

func (r *Replica) findFollower(id ID) *follower {
	for i := range r.followers {
		if r.followers[i].id == id {
			return &r.followers[i]
		}
	}
	return nil
}

// refreshFollowers makes a leader's followers equal to the replicas that the library tracks.
func (r *Replica) refreshFollowers() {
	if r.role != raft.StateLeader {
		return
	}
	var followers []follower
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if ID(id) == r.id {
			return
		}
		next := follower{id: ID(id)}
		if known := r.findFollower(next.id); known != nil {
			next = *known
		}
		next.isLearner = progress.IsLearner
		followers = append(followers, next)
	})
	r.followers = followers
}

func (r *Replica) tickLeader() {
	r.resignOnDiskStall()
	if r.role == raft.StateLeader {
		r.node.Tick()
	}
	if r.refreshRole(); r.role != raft.StateLeader {
		r.resetElectionTimer()
		return
	}
	for i := range r.followers {
		r.followers[i].idleTicks++
	}
	r.leadingTicks++
	r.resignOnShortLog()
	if r.membership.isJoint() {
		r.proposeOrTransfer(encodeChange(changeLeaveJoint, nil), !r.membership.getNextVoters().contains(r.id))
	} else if i := slices.IndexFunc(r.followers, func(f follower) bool { return f.isLearner && f.idleTicks >= learnerIdleTicks }); i >= 0 {
		r.changeLearner(raftpb.ConfChangeRemoveNode, r.followers[i].id)
	}
}

// resignOnDiskStall gives up leadership while the disk is stalled. The library would keep it,
// because followers can commit without the leader, but the leader applies only what it has synced.
func (r *Replica) resignOnDiskStall() {
	if !r.isDiskStalled() {
		return
	}
	switch successor := r.chooseSuccessor(); {
	case successor == nil || successor.match <= r.durableIndex:
		// No disk is known to be faster, so a transfer would only block proposals.
	case r.getWriteAgeTicks() >= diskStallTicks+electionTicks:
		// The successor did not take over. Stepping down starts an ordinary election.
		r.stepDown()
	case r.node.BasicStatus().LeadTransferee == 0: // A second successor would split the vote.
		r.node.TransferLeader(uint64(successor.id))
	}
}

// stepDown makes a leader a follower. It keeps the term, because a higher one would fail the next
// pre-vote. The library has no call for this, but the second of two quorum checks in a row finds none.
func (r *Replica) stepDown() {
	for range 2 {
		_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)}) // It cannot fail.
	}
	r.refreshRole()
}

// resignOnShortLog gives up leadership if every quorum needs a voter whose log ends before this one
// begins. That voter waits for a checkpoint, which cannot be committed without it.
func (r *Replica) resignOnShortLog() {
	var reachableCount, behindCount int
	for i := range r.followers {
		if f := &r.followers[i]; r.canSucceed(f) && f.isBehindBase {
			behindCount++
		} else if r.canSucceed(f) {
			reachableCount++
		}
	}
	if successor := r.chooseSuccessor(); behindCount > 0 && 1+reachableCount < cluster.Threshold && !successor.isBehindBase {
		r.node.TransferLeader(uint64(successor.id))
	}
}

func (r *Replica) canSucceed(f *follower) bool {
	return f.idleTicks < electionTicks && r.membership.getNextVoters().contains(f.id)
}

// chooseSuccessor returns the responsive voter with the longest log, or nil.
func (r *Replica) chooseSuccessor() *follower {
	var best *follower
	for i := range r.followers {
		if f := &r.followers[i]; r.canSucceed(f) && (best == nil || f.match > best.match) {
			best = f
		}
	}
	return best
}

// TransferLeadership asks the voter of operator to to take over. It does nothing unless this
// replica leads and that voter responds. Propose fails until the transfer ends, within 200 ms.
func (r *Replica) TransferLeadership(to cluster.Operator) {
	defer r.recoverPanic()
	// A pending change, or a learner of the same operator, may be about to remove the successor.
	isReplacing := func(f follower) bool { return f.isLearner && f.id.Node().Operator() == to }
	if !to.IsValid() || !r.isActive() || r.isChangePending || slices.ContainsFunc(r.followers, isReplacing) {
		return
	}
	if f := r.findFollower(r.membership.voters[to-1]); f != nil && r.canSucceed(f) {
		r.node.TransferLeader(uint64(f.id))
		if f.match < r.log.lastIndex {
			r.sendEarlyTimeoutNow(f)
		}
	}
}

// sendEarlyTimeoutNow asks f to campaign if all entries are on their way to it. The library waits for
// their acknowledgement, which on a slow link comes after the transfer has timed out.
func (r *Replica) sendEarlyTimeoutNow(f *follower) {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if ID(id) == f.id && f.bulkIndex <= f.match && progress.Next > r.log.lastIndex {
			r.send(&message{kind: kindTimeoutNow, to: f.id, term: r.term}, false)
		}
	})
}

// Resign asks the voter of successor to take over, and makes a leader a follower without waiting for the
// result. It is for links on which a transfer can fail: the election timeout runs meanwhile. It does nothing
// before the leader has committed an entry, because until then it may be the only replica that can be elected.
func (r *Replica) Resign(successor cluster.Operator) {
	defer r.recoverPanic()
	if !successor.IsValid() || !r.isEstablishedLeader() {
		return
	}
	if f := r.findFollower(r.membership.voters[successor-1]); f != nil {
		r.sendEarlyTimeoutNow(f)
	}
	r.stepDown()
	r.resetElectionTimer()
}

func (r *Replica) handleFollowerResponse(m *message) error {
	if m.term != r.term {
		r.stepLibrary(m)
		return nil
	}
	f := r.findFollower(m.from)
	if f == nil {
		return nil
	}
	if m.index > r.log.lastIndex || m.logTerm != 0 || m.hint > r.log.lastIndex || m.token > r.readPosition {
		return fmt.Errorf("response with index %d, log term %d, hint %d and read position %d answers no request", m.index, m.logTerm, m.hint, m.token)
	}
	f.idleTicks = 0
	if m.kind == kindAppendResponse && !m.hasFlag(flagReject) {
		f.match = max(f.match, m.index)
	} else {
		f.needsAck = true
	}
	r.stepLibrary(m)
	return nil
}

// queueAppend merges an append into the follower's outgoing one if they are consecutive.
func (r *Replica) queueAppend(m *raftpb.Message) {
	f := r.findFollower(ID(m.GetTo()))
	if f == nil {
		return
	}
	size := 0
	for _, entry := range m.Entries {
		size += len(entry.Data) + 4
	}
	if f.hasOutgoing && (m.GetIndex() != f.outgoing.index+uint64(len(f.outgoing.entries)) || f.outgoingBytes+size > maxAppendBytes) {
		r.flushAppend(f)
	}
	if !f.hasOutgoing {
		f.outgoing = message{kind: kindAppend, to: f.id, term: m.GetTerm(), index: m.GetIndex(), logTerm: m.GetLogTerm(), entries: f.outgoing.entries}
		f.hasOutgoing, f.outgoingBytes = true, 0
	}
	f.outgoing.commit = m.GetCommit()
	f.outgoing.entries = append(f.outgoing.entries, m.Entries...)
	f.outgoingBytes += size
}

func (r *Replica) flushAppends() {
	for i := range r.followers {
		f := &r.followers[i]
		if f.hasOutgoing {
			r.flushAppend(f)
		}
		f.needsAck = false
	}
}

func (r *Replica) flushAppend(f *follower) {
	m := &f.outgoing
	m.setFlag(flagCommitOnly, len(m.entries) == 0 && !f.needsAck)
	if f.outgoingBytes >= minBulkBytes && m.index < m.commit {
		f.bulkIndex = m.index + uint64(len(m.entries))
	}
	r.send(m, f.bulkIndex > f.match)
	clear(m.entries)
	m.entries, f.hasOutgoing = m.entries[:0], false
}

func (r *Replica) sendHeartbeat(source *raftpb.Message) {
	m := fromLibrary(source)
	f := r.findFollower(m.to)
	if f == nil {
		return
	}
	if f.heartbeatPosition.index != f.match && f.match >= r.log.baseIndex {
		f.heartbeatPosition = position{r.log.getTerm(f.match), f.match}
	}
	m.index, m.logTerm, m.commit = f.heartbeatPosition.index, f.heartbeatPosition.term, r.log.hardState.Commit
	if f.match < r.log.baseIndex {
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if ID(id) == f.id && progress.Next <= r.log.baseIndex {
				m.hint = r.log.baseIndex
			}
		})
	}
	f.isBehindBase = m.hint != 0
	r.readPosition = max(r.readPosition, m.token)
	r.send(&m, false)
}

// admitLearner starts to replicate to id. Each operator has at most one learner, which only a
// later replica on the same node displaces.
func (r *Replica) admitLearner(id ID) {
	if r.role != raft.StateLeader || r.membership.isJoint() || r.findFollower(id) != nil {
		return
	}
	if i := slices.IndexFunc(r.followers, func(f follower) bool { return f.isLearner && f.id.getSlot() == id.getSlot() }); i >= 0 {
		if r.followers[i].id.Node() != id.Node() {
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

func (r *Replica) handlePromote(m *message) error {
	f := r.findFollower(m.from)
	if f == nil || !f.isLearner || r.isChangePending || r.membership.isJoint() || m.index != r.membership.generations[m.from.getSlot()] {
		return nil
	}
	change := encodeChange(changeEnterJoint, append(appendWords(nil, uint64(m.from)), m.payload...))
	if _, err := r.membership.applyChange(r.getScope(), position{}, change); err != nil {
		return err
	}
	// Other operators' moves go first. Their voters would otherwise pass the leadership back and forth.
	isOtherLearner := func(other follower) bool { return other.isLearner && other.id != m.from }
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
		r.node.TransferLeader(uint64(r.drawSuccessor().id))
	}
}

// drawSuccessor is like chooseSuccessor, but picks at random among the voters that hold all committed
// entries. Two voters that are both being replaced could otherwise choose each other forever.
func (r *Replica) drawSuccessor() *follower {
	for _, i := range r.random.Perm(len(r.followers)) {
		if f := &r.followers[i]; r.canSucceed(f) && f.match >= r.log.hardState.Commit {
			return f
		}
	}
	return r.chooseSuccessor()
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
