package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// writeQueue tracks the writes that the host has not reported as durable.
type writeQueue struct {
	writes []pendingWrite
	// queuedBytes is the cost of writes, plus that of the entries stepped since the last Advance.
	queuedBytes, writeBytes int
	durableIndex            uint64
	durableWriteCount       uint64
	// voteChanges is the disk.LogWrite.Votes of the next write.
	voteChanges []disk.VoteRecord
	// savedCommit is the commit index of the latest write. It was last current in commitSavedAtTick.
	savedCommit, commitSavedAtTick uint64
	// writeTicks follows the peak duration of recent writes. It decays with each sync, the latest of which ended in
	// persistedAtTick.
	writeTicks, persistedAtTick uint64
	// durableResponses are those of the writes that completed since the last Advance.
	durableResponses []*raftpb.Message
}

type pendingWrite struct {
	queuedAtTick uint64
	lastIndex    uint64
	cost         int
	hasMetadata  bool
	// revision is that of the incarnations in the write, or zero.
	revision uint64
	// previousCommit is the commit index of the write before this one.
	previousCommit uint64
	// responses are delivered once the write is durable.
	responses []*raftpb.Message
	// change is set if the write records a membership change.
	change *stagedChange
}

// getWriteAgeTicks returns the age of the oldest pending write, or zero.
func (r *Replica) getWriteAgeTicks() uint64 {
	if len(r.writes) == 0 {
		return 0
	}
	return r.tickCount - r.writes[0].queuedAtTick
}

// isDiskStalled is false for a disk that is steadily slow. A write that has to wait for the sync in progress takes
// twice as long as one that does not.
func (r *Replica) isDiskStalled() bool { return r.getWriteAgeTicks() >= diskStallTicks+2*r.writeTicks }

// Advance passes the replica's output to the host and applies about 256 KiB of committed entries
// at most. If more is true, the host calls it again. An error is final: the log or Host.Apply has
// failed.
func (r *Replica) Advance() (more bool, err error) {
	if r.failure == nil {
		more = r.advance()
	}
	return more && r.failure == nil, r.failure
}

func (r *Replica) advance() (more bool) {
	defer r.recoverPanic()
	r.answerDeferredPolls()
	r.persistMetadata()
	r.deliverResponses(r.durableResponses)
	clear(r.durableResponses)
	r.durableResponses = r.durableResponses[:0]
	if r.node.HasReady() {
		r.handleReady(r.node.Ready())
	} else {
		r.acceptCommitNotice()
	}
	r.queuedBytes = r.writeBytes
	r.inferCommit()
	more = r.applyCommitted()
	r.log.trimCache(r.libraryApplied)
	r.log.trimTermRuns(r.durableIndex)
	if !r.hasCaughtUp {
		r.updateCaughtUp()
		r.pollPeers()
	}
	if r.isNewCopy && r.hasCaughtUp && r.membership.hasVoter(r.id) {
		r.isNewCopy, r.isMetadataDirty = false, true
	}
	r.advanceArchiveDownload()
	more = more || r.node.HasReady()
	if r.needsNewID && !more && len(r.writes) == 0 && r.stagedChange == nil && len(r.applyQueue) == 0 && r.failure == nil {
		r.id, r.isReplaced = 0, false
		r.startNode()
		return true
	}
	return more || r.HasUnsavedMetadata()
}

func (r *Replica) handleReady(ready raft.Ready) {
	if ready.HardState != nil {
		r.log.hardState = disk.HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: max(ready.GetCommit(), r.log.hardState.Commit)}
	}
	if len(ready.Entries) != 0 {
		r.truncateDurable(ready.Entries[0].GetIndex() - 1)
		r.log.appendEntries(ready.Entries)
	}
	r.acceptCommitNotice()
	r.commitLimit = r.log.lastIndex
	var responses []*raftpb.Message
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			responses = m.Responses
		case raftpb.MsgStorageApply:
			r.applyQueue = append(r.applyQueue, m)
		case raftpb.MsgApp:
			r.queueAppend(m)
		case raftpb.MsgHeartbeat:
			r.sendHeartbeat(m)
		default:
			r.sendLibraryMessage(m)
		}
	}
	r.flushAppends()
	// A new commit index alone is not worth a sync. It is stored with the next write, or by persistMetadata.
	if ready.MustSync {
		r.persist(disk.LogWrite{Entries: toDiskEntries(ready.Entries)})
	}
	r.queueResponses(responses, ready.MustSync)
	for _, state := range ready.ReadStates {
		_, id := decodeReadContext(state.RequestCtx)
		r.host.HandleReadIndex(id, state.Index)
	}
}

// truncateDurable records that the entries after index are being replaced, if there are any.
func (r *Replica) truncateDurable(index uint64) {
	if index < r.log.lastIndex {
		r.durableIndex = min(r.durableIndex, index)
		for i := range r.writes {
			r.writes[i].lastIndex = min(r.writes[i].lastIndex, index)
		}
	}
}

func toDiskEntries(entries []*raftpb.Entry) []disk.Entry {
	if len(entries) == 0 {
		return nil
	}
	result := make([]disk.Entry, len(entries))
	for i, entry := range entries {
		result[i] = disk.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Type: uint8(entry.GetType()), Data: entry.Data}
	}
	return result
}

// persist queues write together with the current hard state.
func (r *Replica) persist(write disk.LogWrite) {
	write.HardState, write.Votes, r.voteChanges = r.log.hardState, r.voteChanges, nil
	r.writes = append(r.writes, pendingWrite{
		queuedAtTick: r.tickCount, lastIndex: r.log.lastIndex, hasMetadata: write.Metadata != nil, previousCommit: r.savedCommit,
	})
	if write.Metadata != nil {
		r.writes[len(r.writes)-1].revision = r.revision
	}
	r.savedCommit, r.commitSavedAtTick = write.HardState.Commit, r.tickCount
	for i := range write.Entries {
		r.chargeLastWrite(len(write.Entries[i].Data) + objectOverheadBytes)
	}
	r.host.Persist(write)
}

func (r *Replica) chargeLastWrite(cost int) {
	r.writes[len(r.writes)-1].cost += cost
	r.writeBytes += cost
}

// queueResponses holds responses until all earlier writes are durable, and drops those that tell
// nothing new.
func (r *Replica) queueResponses(responses []*raftpb.Message, hasWrite bool) {
	responses = slices.DeleteFunc(responses, func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgStorageAppendResp {
			return !hasWrite
		}
		return isAck(m) && !r.isAckRequested && ID(m.GetTo()) != r.id
	})
	r.isAckRequested = false
	//guard:require I8 sim.TestNothingIsAppliedBeforeThreeDisksHaveIt expect=entry is not durable
	//guard:require I8 sim.TestRandomFaults expect=entry is not durable
	if len(r.writes) == 0 {
		r.deliverResponses(responses)
		return
	}
	r.chargeLastWrite(len(responses) * objectOverheadBytes)
	if last := &r.writes[len(r.writes)-1]; last.responses == nil {
		last.responses = responses
	} else {
		last.responses = append(last.responses, responses...)
	}
}

func isAck(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }

// HandlePersisted reports that the oldest count writes given to Host.Persist are durable.
func (r *Replica) HandlePersisted(count int) {
	if count < 0 || count > len(r.writes) {
		r.failure = fmt.Errorf("count %d in HandlePersisted exceeds the %d pending writes", count, len(r.writes))
	}
	if r.failure != nil {
		return
	}
	if r.persistedAtTick != r.tickCount {
		r.writeTicks, r.persistedAtTick = r.writeTicks*7/8, r.tickCount
	}
	for _, write := range r.writes[:count] {
		r.durableIndex, r.durableRevision = write.lastIndex, max(r.durableRevision, write.revision)
		r.writeBytes -= write.cost
		r.writeTicks = max(min(r.tickCount-write.queuedAtTick, maxWriteTicks), r.writeTicks)
		if write.change != nil {
			write.change.isDurable = true
		}
		r.durableResponses = append(r.durableResponses, write.responses...)
	}
	r.writes, r.durableWriteCount = slices.Delete(r.writes, 0, count), r.durableWriteCount+uint64(count)
}

// deliverResponses sends or steps responses in order, and of consecutive acknowledgements to one
// leader only the last.
func (r *Replica) deliverResponses(responses []*raftpb.Message) {
	for i, m := range responses {
		if isAck(m) {
			if isSuperseded(m, responses[i+1:]) {
				continue
			}
			r.broadcastAck(m)
		}
		switch {
		case ID(m.GetTo()) != r.id:
			r.sendLibraryMessage(m)
		case m.GetType() == raftpb.MsgVoteResp || m.GetType() == raftpb.MsgPreVoteResp:
			vote := fromLibrary(m)
			vote.setFlag(flagMarked, r.getVoteMode() != voteUnmarked)
			vote.payload = r.incarnations.encode()
			r.handleVoteResponse(&vote)
		default:
			// The only possible error is an acknowledgement from a leader that has been removed.
			_ = r.node.Step(m)
		}
	}
}

func isSuperseded(ack *raftpb.Message, later []*raftpb.Message) bool {
	for _, m := range later {
		if m.GetType() != raftpb.MsgStorageAppendResp {
			return isAck(m) && m.GetTo() == ack.GetTo() && m.GetTerm() == ack.GetTerm() && m.GetIndex() >= ack.GetIndex()
		}
	}
	return false
}

func (r *Replica) sendLibraryMessage(source *raftpb.Message) {
	m := fromLibrary(source)
	switch m.kind {
	case kindAppendResponse:
		// The leader retries from the commit index, which always succeeds. Otherwise it would search its log
		// for a match, and the follower could make that search arbitrarily long.
		if m.logTerm = 0; m.hasFlag(flagReject) {
			m.hint = r.log.hardState.Commit
		}
	case kindPreVoteResponse, kindVoteResponse:
		m.setFlag(flagMarked, r.getVoteMode() != voteUnmarked)
		if !m.hasFlag(flagReject) {
			m.payload = r.incarnations.encode()
		}
		if m.kind == kindVoteResponse && !m.hasFlag(flagReject) {
			m.token, m.hint, m.index = r.voteToken, r.nonce, r.log.lastIndex
			r.resetElectionTimer()
		}
	case kindVote:
		m.token = r.getVoteToken()
		r.voteRequest = m
	case kindHeartbeatResponse:
		// The leader would answer it by sending the refused entries again.
		if refused := &r.refusedAppend; refused.term == m.term && refused.from == m.to && !r.host.CheckEntry(refused.entry) {
			return
		}
	case kindReadIndex:
		m.term = r.term
	default:
	}
	r.send(&m, false)
}
