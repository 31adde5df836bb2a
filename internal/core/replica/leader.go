package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// leaderState is reset whenever the term or the role changes.
type leaderState struct {
	followers []follower
	// finishedRead is set only during finishCatchUpRead.
	finishedRead *catchUpRead
	// readPosition is the highest read position that a heartbeat has carried.
	readPosition uint64
	// bulkEntryIndex is the last index that MarkProposalsAsBulk has covered, and hasBulkProposal is set from that
	// call until the next Advance.
	bulkEntryIndex  uint64
	hasBulkProposal bool
	// isChangePending is set between proposing a membership change and applying it.
	isChangePending bool
	// leadingTicks counts from the election.
	leadingTicks int
	// graceTicks counts down the time by which an election or a transfer postpones the library's timeouts.
	graceTicks int
	// laggingTicks counts from when a voter acknowledged more than laggingIndex, the leader's durable index.
	// stalledTicks counts the last of them, in which the leader has tried to hand over.
	laggingIndex               uint64
	laggingTicks, stalledTicks uint64
}

// follower is a leader's view of another voter or of a learner.
type follower struct {
	id        ID
	isLearner bool
	idleTicks int
	// match mirrors the library's match index.
	match uint64
	// minIncarnationNumber is the fence. A disk with a lower number drops the leader's messages.
	minIncarnationNumber uint64
	// heartbeatPosition caches the term of match, which may have to be read from disk.
	heartbeatPosition position
	// bulkIndex is the end of the last bulk append. Until it is acknowledged all appends use
	// the bulk connection, so that they stay in order.
	bulkIndex uint64
	// probeIndex is the first entry of the last probe that a response has caused.
	probeIndex uint64
	// isAwaitingRead is set from startCatchUpRead to finishCatchUpRead.
	isAwaitingRead bool
	// isBehindBase says that the follower's log ends before the leader's begins.
	isBehindBase bool
	// downloadDeadlineTick is the tick until which such a follower counts as downloading the leader's archives.
	downloadDeadlineTick uint64
	hasRequestedArchives bool
	// needsAck is set if the next append must be acknowledged even if it is empty: it then probes
	// the log, or recovers from a lost acknowledgement.
	needsAck bool
	// outgoing merges the appends of one Advance, if hasOutgoing is set.
	outgoing      message
	outgoingBytes int
	hasOutgoing   bool
}

func (f *follower) isIdleLearner() bool { return f.isLearner && f.idleTicks >= learnerIdleTicks }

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
	isTimeoutTick := r.advanceTimeoutClock()
	r.resignOnDiskStall()
	switch {
	case r.role != raft.StateLeader:
	case r.graceTicks > 0 || !isTimeoutTick:
		// A tick would also count toward the library's quorum check and the end of a transfer.
		r.graceTicks = max(0, r.graceTicks-1)
		if r.tickCount%heartbeatTicks != 0 {
			break
		}
		_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)}) // It cannot fail.
	default:
		r.node.Tick()
	}
	if r.refreshRole(); r.role != raft.StateLeader {
		r.resetElectionTimer()
		return
	}
	if isTimeoutTick {
		for i := range r.followers {
			r.followers[i].idleTicks++
		}
	}
	r.leadingTicks++
	r.resignOnShortLog()
	if r.membership.isJoint() {
		r.proposeOrTransfer(encodeChange(changeLeaveJoint, nil), !r.membership.getNextVoters().contains(r.id))
	} else if i := slices.IndexFunc(r.followers, func(f follower) bool { return f.isLearner && f.idleTicks >= learnerRetentionTicks }); i >= 0 {
		r.changeLearner(raftpb.ConfChangeRemoveNode, r.followers[i].id)
	}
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
	// A rejection's hint is the follower's commit index, and its log may still reach the base. One probe tells.
	if m.kind == kindAppendResponse && m.hasFlag(flagReject) && m.index > r.log.baseIndex {
		m.hint = max(m.hint, r.log.baseIndex)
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

// MarkProposalsAsBulk lets the entries proposed up to the next Advance use the bulk connection.
func (r *Replica) MarkProposalsAsBulk() { r.hasBulkProposal = true }

// isBulkAppend reports whether f's outgoing append would delay the heartbeats of all shards. A batch of new payments
// stays on the first connection. An append above maxAppendBytes is a single entry, of a recovery or of an entry version before 4.
func (r *Replica) isBulkAppend(f *follower) bool {
	return f.outgoingBytes > maxAppendBytes || f.outgoingBytes >= minBulkBytes && f.outgoing.index < f.outgoing.commit ||
		f.outgoingBytes >= MinBulkProposalBytes && f.outgoing.index < r.bulkEntryIndex
}

func (r *Replica) flushAppends() {
	if r.hasBulkProposal {
		r.bulkEntryIndex, r.hasBulkProposal = r.log.lastIndex, false
	}
	for i := range r.followers {
		f := &r.followers[i]
		if f.hasOutgoing {
			r.flushAppend(f)
		}
		f.needsAck = false
	}
}

func (r *Replica) flushAppend(f *follower) {
	r.trimRepeatedProbe(f)
	m := &f.outgoing
	m.setFlag(flagCommitOnly, len(m.entries) == 0 && !f.needsAck)
	if r.isBulkAppend(f) {
		f.bulkIndex = m.index + uint64(len(m.entries))
	}
	// A voter learns of a commit from the others' acknowledgements, or else from the next heartbeat.
	if !m.hasFlag(flagCommitOnly) || f.isLearner || !r.hasSimpleMembership() {
		r.send(m, f.bulkIndex > f.match)
	}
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
	if !f.isBehindBase {
		f.downloadDeadlineTick, f.hasRequestedArchives = r.tickCount+firstRequestTicks, false
	}
	f.isBehindBase = m.hint != 0
	r.readPosition = max(r.readPosition, m.token)
	r.send(&m, false)
}
