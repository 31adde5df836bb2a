package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// followerState is what a replica tracks about the messages of its leader.
type followerState struct {
	// commitLimit is a lower bound of the library's last index, which Replica.log reflects only
	// after Advance. The library panics on a commit index past its log.
	commitLimit uint64
	// notice is the commit index of the latest append, which Advance accepts if the log matches.
	notice commitNotice
	// isAckRequested is set if a message since the last Advance needs an append response.
	isAckRequested bool
	// leaderBaseIndex is the leader's base index if the leader says that this log ends before it.
	leaderBaseIndex uint64
	// mismatchedCommit is the latest commit index for which a leader has named another term from before its recovery.
	mismatchedCommit uint64
	// peerAcks holds the latest acknowledgement of each operator's voter, and highestPeerAck is an
	// upper bound of their indexes.
	peerAcks        [cluster.OperatorCount]peerAck
	highestPeerAck  uint64
	refusedAppend   refusedAppend
	archiveDownload archiveDownload
}

// refusedAppend is the latest append with an entry for which Host.CheckEntry returned false.
type refusedAppend struct {
	from  ID
	term  uint64
	entry []byte
}

// commitNotice is a leader's statement that any log that contains entry is committed up to the index commit.
type commitNotice struct {
	entry  position
	commit uint64
}

// Step handles a message from the authenticated node from, and may keep encoded. An error means
// that the message was invalid and has been dropped; the replica continues.
func (r *Replica) Step(now time.Duration, from cluster.NodeID, encoded []byte) error {
	defer r.recoverPanic()
	r.now = now
	var m message
	if err := m.decode(encoded, from, r.config.Self); err != nil {
		return err
	}
	switch {
	//guard:reject K7 TestDepartedVoterIsIgnored
	case r.membership.hasDepartedVoter(m.from):
		return fmt.Errorf("replica %v belongs to a departed operator", m.from)
	case m.kind == kindAppend && m.hasFlag(flagBackfill) && r.failure == nil:
		return r.handleBackfillAnswer(&m)
	case !r.isActive():
	case m.kind == kindPoll:
		r.handlePoll(&m)
	case m.kind == kindBackfill:
		r.handleBackfillRequest(&m)
	case m.kind == kindArchiveRequest:
		r.handleArchiveRequest(&m)
	case m.to != r.id: // Addressed to an earlier replica on this node.
	case m.kind == kindArchiveResponse:
		r.handleArchiveResponse(&m)
	case m.kind == kindReport:
		return r.handleReport(&m)
	case !r.hasAdoptedTerm || r.isDeposedClaim(&m):
	//guard:reject I8 TestPausedLeaderCountsNoAcknowledgementOfASupersededOriginal
	case r.isFenced(&m):
	case m.kind == kindPromote:
		return r.handlePromote(&m)
	case m.kind == kindPeerAck:
		r.handlePeerAck(&m)
	case m.term == 0:
		return fmt.Errorf("message of kind %d has term 0", m.kind)
	case m.term > r.term+maxTermStep:
		r.adoptTerm(m.term)
	default:
		return r.stepRaft(&m)
	}
	return nil
}

// stepRaft checks what the library assumes of a message, and passes it on.
func (r *Replica) stepRaft(m *message) error {
	if r.queuedBytes > maxQueuedBytes && m.kind != kindAppendResponse && m.kind != kindHeartbeatResponse {
		return nil
	}
	switch m.kind {
	case kindAppend:
		return r.handleAppend(m)
	case kindHeartbeat:
		return r.handleHeartbeat(m)
	case kindAppendResponse, kindHeartbeatResponse:
		return r.handleFollowerResponse(m)
	case kindPreVote, kindVote:
		r.handleVoteRequest(m)
	case kindPreVoteResponse, kindVoteResponse:
		r.handleVoteResponse(m)
	case kindVotePending:
		r.handleVotePending(m)
	case kindTimeoutNow:
		r.handleTimeoutNow(m)
	case kindReadIndex:
		if m.term == r.term && r.isEstablishedLeader() {
			r.stepLibrary(m)
		}
	default:
		if m.from == r.leader && m.token == r.nonce {
			r.stepLibrary(m)
		}
	}
	return nil
}

// stepLibrary steps a checked message and updates the mirrored role if it can have changed.
func (r *Replica) stepLibrary(m *message) {
	// The only possible error is a response from a replica that is not a member.
	_ = r.node.Step(m.toLibrary())
	isSteadyState := m.term == r.term && m.kind <= kindHeartbeatResponse && (m.from == r.leader || r.role == raft.StateLeader)
	if !isSteadyState {
		r.refreshRole()
	}
}

// adoptTerm raises the term, by at most maxTermStep. The library has no call for this, but it
// adopts the term of any message, and a storage response without an index has no other effect.
func (r *Replica) adoptTerm(term uint64) {
	if term > r.term {
		_ = r.node.Step(&raftpb.Message{
			Type: raftpb.MsgStorageAppendResp.Enum(),
			From: new(raft.LocalAppendThread),
			Term: new(min(term, r.term+maxTermStep)),
		})
		r.refreshRole()
	}
}

// handleAppend keeps the commit index of ordinary appends from the library, which learns it from
// heartbeats instead. The follower applies from its own cache meanwhile, which saves it one of
// two passes through the library for each entry.
func (r *Replica) handleAppend(m *message) error {
	if m.term < r.term {
		r.isAckRequested = true
		r.stepLibrary(m)
		return nil
	}
	// A term from before a recovery may be only a lower bound (see disk.LogState.IsIncomplete).
	switch commit := r.log.hardState.Commit; {
	case !isRecoveryBetween(m.logTerm, m.term):
	case m.index > commit && m.index <= min(r.log.lastIndex, m.commit):
		// It could match a replaced entry. With m.term the library rejects the append, and the leader retries from commit.
		//guard:effect I8 TestInexactBaseTermNeitherCommitsNorBlocksAFollower
		m.logTerm, m.commit, m.entries = m.term, 0, nil
	case m.index == commit && m.logTerm != r.log.getTerm(commit):
		// A checkpoint's hashes show whether the logs have forked.
		r.mismatchedCommit = commit
	}
	if commit := r.log.hardState.Commit; m.index < commit {
		// No append may reach committed entries. This one makes the library answer with that index.
		m.index, m.logTerm, m.commit, m.entries = commit, r.log.getTerm(commit), commit, nil
	} else if m.logTerm < r.appliedTerm {
		// The library would search the whole log for an entry of that term.
		return fmt.Errorf("append after index %d of term %d conflicts with applied index %d of term %d", m.index, m.logTerm, r.applied, r.appliedTerm)
	}
	last, hasChange := position{m.logTerm, m.index}, false
	for _, entry := range m.entries {
		if entry.GetType() != raftpb.EntryNormal {
			hasChange = true
		} else if len(entry.Data) != 0 && !r.host.CheckEntry(entry.Data) {
			r.refusedAppend = refusedAppend{m.from, m.term, entry.Data}
			return nil
		}
		r.queuedBytes += getEntryCost(entry)
		last = position{entry.GetTerm(), entry.GetIndex()}
	}
	if commit := min(m.commit, last.index); commit >= r.notice.commit {
		r.notice = commitNotice{last, commit}
	}
	if len(m.entries) != 0 {
		r.commitLimit = min(r.commitLimit, last.index)
	}
	if !m.hasFlag(flagCommitOnly) {
		r.isAckRequested = true
	} else if len(m.entries) == 0 && m.term == r.term && m.from == r.leader && r.log.contains(last) {
		return nil
	}
	// The library must know that one membership change is committed before it holds the next. No heartbeat tells it of archived entries.
	if !hasChange && m.index >= r.leaderBaseIndex {
		m.commit = 0
	}
	r.stepLeaderMessage(m)
	return nil
}

// acceptCommitNotice must run while Replica.log equals the library's log.
func (r *Replica) acceptCommitNotice() {
	if r.notice.commit > r.log.hardState.Commit && r.log.contains(r.notice.entry) {
		r.log.hardState.Commit = r.notice.commit
	}
	r.notice = commitNotice{}
}

// handleHeartbeat accepts a commit index only up to an entry that this log shares with the
// leader's. The library assumes that a follower still holds all that it has acknowledged, and
// after a rollback it would commit a stale suffix or panic.
func (r *Replica) handleHeartbeat(m *message) error {
	if m.term < r.term {
		r.isAckRequested = true
		r.stepLibrary(m)
		return nil
	}
	if !r.log.contains(position{m.logTerm, m.index}) {
		if !r.mayBeRolledBack || m.index <= r.log.hardState.Commit {
			return fmt.Errorf("heartbeat says that index %d of term %d was acknowledged, but it was not", m.index, m.logTerm)
		}
		r.logger.Warn("log was rolled back", "acknowledged_index", m.index, "last_index", r.log.lastIndex)
		r.needsNewID = true
		return nil
	}
	m.commit = min(m.commit, m.index, r.commitLimit)
	r.leaderBaseIndex = m.hint
	r.stepLeaderMessage(m)
	if m.hint != 0 && m.hint <= r.applied {
		// A checkpoint has closed the gap. The leader sends no append until it learns that.
		r.send(&message{kind: kindAppendResponse, to: m.from, term: r.term, index: r.applied}, false)
	}
	return nil
}

func (r *Replica) stepLeaderMessage(m *message) {
	r.stepLibrary(m)
	if m.term == r.term && m.from == r.leader {
		r.idleTicks, r.leaderlessTicks = 0, 0
	}
}

// send encodes a message from this replica and hands it to the host.
func (r *Replica) send(m *message, bulk bool) {
	// A joint configuration can still hold this node's previous replica.
	if m.to.Node() == r.config.Self {
		return
	}
	m.from = r.id
	if f := r.findFollower(m.to); f != nil && (m.kind == kindAppend || m.kind == kindHeartbeat) {
		m.minIncarnationNumber = f.minIncarnationNumber
	}
	r.recordPreVoteGrant(m)
	r.encodeBuffer = m.encode(r.encodeBuffer[:0])
	r.host.Send(m.to.Node(), r.encodeBuffer, bulk)
	if cap(r.encodeBuffer) > minBulkBytes {
		r.encodeBuffer = nil
	}
}
