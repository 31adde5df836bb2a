package replica

import (
	"bytes"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

const (
	// The size of a batch doubles after an answer within fastBatchDuration of the round trip, and halves after any other.
	// So a distant source is as fast as ordinary replication, and a slow link has a short queue.
	minBatchBytes, maxBatchBytes = minBulkBytes, 2 * maxInflightBytes
	fastBatchDuration            = 400 * time.Millisecond
	// The timeout of a request is twice the duration of the previous one, within these bounds.
	minBatchTimeout, maxBatchTimeout = time.Second, 90 * time.Second
	// A download is exhausted after missingArchiveTicks without progress if the sources say that they lack the entries,
	// and after stalledArchiveTicks in any case.
	missingArchiveTicks = uint64(5 * time.Second / TickInterval)
	stalledArchiveTicks = uint64(4 * time.Minute / TickInterval)
	// A leader expects the first request of a follower within firstRequestTicks, and then an answer in each nextAnswerTicks.
	firstRequestTicks = uint64(time.Second / TickInterval)
	nextAnswerTicks   = uint64(30 * time.Second / TickInterval)
)

// An archiveDownload copies the entries between a checkpoint and the start of the leader's log from the peers' archives.
// A transfer may therefore take any time, and no peer keeps its log for it. A second checkpoint would be as late as the first.
// A voter that lags uses it too, while too few operators can sign a checkpoint.
//
// The replica takes the entries from the leader, whose appends it would accept anyway. If the leader fails, it takes those on which
// two operators agree, so that one dishonest follower cannot fork its log.
type archiveDownload struct {
	sources []*archiveSource
	// progressTick is the latest tick in which the replica did not wait for the sources.
	progressTick uint64
	// missingIndex is the latest entry for which the download was exhausted. While the replica lacks it, the host fetches another
	// checkpoint, and the requests continue.
	missingIndex uint64
}

// An archiveSource is a peer with at most one pending request.
type archiveSource struct {
	node cluster.NodeID
	// entries is what the replica has not committed of the latest answer.
	entries    []*raftpb.Entry
	batchBytes uint64
	// requestedIndex is the commit index in the latest request.
	requestedIndex uint64
	// isPending is set from requestedAt until the answer. A repeated request does not change requestedAt.
	isPending                           bool
	requestedAt, nextRequestAt, timeout time.Duration
	// lacksEntries says that the latest answer was unusable, and isOverdue that a request has timed out since then.
	lacksEntries, isOverdue bool
}

// isBehindLeadersLog reports whether the leader has archived the entry that the replica needs next.
func (r *Replica) isBehindLeadersLog() bool { return r.leaderBaseIndex > r.log.hardState.Commit }

// SetLacksSigners takes whether fewer than three other operators can sign a checkpoint.
func (r *Replica) SetLacksSigners(lacksSigners bool) { r.lacksSigners = lacksSigners }

// followsCheckpoint holds for a new copy of a checkpoint. Any other replica may lack days of entries, for which a checkpoint is faster.
func (r *Replica) followsCheckpoint() bool { return r.isNewCopy && r.log.baseIndex != 0 }

// canDownloadArchives is false after an offline recovery, because the archives may hold the entries that it has dropped.
func (r *Replica) canDownloadArchives() bool {
	return (r.followsCheckpoint() || r.lacksSigners && r.membership.hasVoter(r.id)) && !isRecoveryBetween(r.appliedTerm, r.term)
}

func (r *Replica) needsCheckpoint() bool {
	commit := r.log.hardState.Commit
	awaitsArchives := r.followsCheckpoint() && r.canDownloadArchives() && r.archiveDownload.missingIndex <= commit
	return r.isBehindLeadersLog() && !awaitsArchives || r.mismatchedCommit != 0 && r.mismatchedCommit == commit
}

func (d *archiveDownload) findSource(node cluster.NodeID) *archiveSource {
	if i := slices.IndexFunc(d.sources, func(source *archiveSource) bool { return source.node == node }); i >= 0 {
		return d.sources[i]
	}
	return nil
}

// listArchiveSources returns the leader first, and then the other replicas if the leader has failed.
func (r *Replica) listArchiveSources() (sources []*archiveSource) {
	d := &r.archiveDownload
	addSource := func(node cluster.NodeID) {
		if d.findSource(node) == nil {
			d.sources = append(d.sources, &archiveSource{node: node, batchBytes: minBatchBytes, timeout: minBatchTimeout})
		}
		sources = append(sources, d.findSource(node))
	}
	if addSource(r.leader.Node()); sources[0].lacksEntries || sources[0].isOverdue {
		for _, node := range r.host.ListReplicaNodes() {
			if node != r.leader.Node() && node != r.config.Self {
				addSource(node)
			}
		}
	}
	return sources
}

// advanceArchiveDownload must run while Replica.log equals the library's log. It requests the next batch while one is being applied.
func (r *Replica) advanceArchiveDownload() {
	d, commit := &r.archiveDownload, r.log.hardState.Commit
	if !r.isBehindLeadersLog() || !r.canDownloadArchives() || !r.isActive() {
		*d = archiveDownload{progressTick: r.tickCount, missingIndex: d.missingIndex}
		return
	}
	if r.leader == 0 || r.leader == r.id {
		d.progressTick = r.tickCount
		return
	}
	sources := r.listArchiveSources()
	for _, source := range sources {
		r.trimArchivedEntries(source)
		if len(source.entries) == 0 && r.now >= source.nextRequestAt {
			r.requestArchivedEntries(source)
		}
	}
	if entries := selectTrustedEntries(sources); r.applied < commit || len(entries) > 0 && r.appendArchivedEntries(entries) {
		d.progressTick = r.tickCount
		return
	}
	usableCount := len(slices.DeleteFunc(slices.Clone(sources), func(source *archiveSource) bool { return source.lacksEntries }))
	idleTicks := r.tickCount - d.progressTick
	if d.missingIndex <= commit && (idleTicks >= stalledArchiveTicks || idleTicks >= missingArchiveTicks && sources[0].lacksEntries && usableCount < 2) {
		d.missingIndex = commit + 1
		r.logger.Warn("neither the leader nor two other operators have sent the archived entries that this replica lacks, so it needs a checkpoint",
			"first_index", commit+1, "last_index", r.leaderBaseIndex)
	}
}

// trimArchivedEntries drops the committed entries of source, and all of them if they cannot continue this log.
func (r *Replica) trimArchivedEntries(source *archiveSource) {
	commit := r.log.hardState.Commit
	for len(source.entries) > 0 && source.entries[0].GetIndex() <= commit {
		source.entries = source.entries[1:]
	}
	if len(source.entries) == 0 {
		return
	}
	first, last := source.entries[0], source.entries[len(source.entries)-1]
	if first.GetIndex() != commit+1 || first.GetTerm() < r.log.getTerm(commit) || last.GetTerm() > r.term {
		source.recordMissingEntries(r.now)
	}
}

func (s *archiveSource) recordMissingEntries(now time.Duration) {
	s.entries, s.lacksEntries, s.nextRequestAt = nil, true, now+minBatchTimeout
}

func (r *Replica) requestArchivedEntries(source *archiveSource) {
	if source.isPending {
		source.isOverdue, source.batchBytes, source.timeout = true, minBatchBytes, min(2*source.timeout, maxBatchTimeout)
	} else {
		source.isPending, source.requestedAt = true, r.now
	}
	source.requestedIndex, source.nextRequestAt = r.log.hardState.Commit, r.now+source.timeout
	r.send(&message{
		kind: kindArchiveRequest, to: newID(source.node, 0), commit: source.requestedIndex, index: r.leaderBaseIndex, hint: source.batchBytes,
	}, false)
}

// handleArchiveRequest answers with applied entries, from the log or the archives. The answer has none if the host cannot read the first.
func (r *Replica) handleArchiveRequest(m *message) {
	answer := message{kind: kindArchiveResponse, to: m.from, term: r.term, index: m.commit}
	if f := r.findFollower(m.from); f != nil && !f.hasRequestedArchives {
		f.hasRequestedArchives, f.downloadDeadlineTick = true, r.tickCount+nextAnswerTicks
	}
	r.host.ReadAppliedEntries(m.from.Node(), m.commit+1, min(m.index, r.applied), int(min(m.hint, maxBatchBytes)), func(entries []disk.Entry) {
		answer.entries = convertEntries(entries, math.MaxUint64)
		r.send(&answer, true)
		if f := r.findFollower(answer.to); f != nil && len(entries) > 0 {
			f.downloadDeadlineTick = r.tickCount + nextAnswerTicks
		} else if f != nil {
			f.downloadDeadlineTick = r.tickCount
		}
	})
}

func (r *Replica) handleArchiveResponse(m *message) {
	source := r.archiveDownload.findSource(m.from.Node())
	if source == nil || !source.isPending || m.index != source.requestedIndex {
		return
	}
	duration := r.now - source.requestedAt
	source.isPending, source.isOverdue = false, false
	if len(m.entries) == 0 {
		source.recordMissingEntries(r.now)
		return
	}
	source.entries, source.lacksEntries, source.nextRequestAt = m.entries, false, r.now
	source.timeout = min(max(2*duration, minBatchTimeout), maxBatchTimeout)
	if duration < r.host.GetRoundTrip(source.node)+fastBatchDuration {
		source.batchBytes = min(2*source.batchBytes, maxBatchBytes)
	} else {
		source.batchBytes = max(source.batchBytes/2, minBatchBytes)
	}
}

// selectTrustedEntries returns the entries of the leader, which is the first source, or else the most on which two operators agree.
func selectTrustedEntries(sources []*archiveSource) (trusted []*raftpb.Entry) {
	if len(sources[0].entries) > 0 {
		return sources[0].entries
	}
	for i, first := range sources {
		for _, second := range sources[:i] {
			//guard:require I1 TestArchivedEntriesNeedTheLeaderOrTwoOperators only=Operator
			if count := countEqualEntries(first.entries, second.entries); count > len(trusted) && first.node.Operator() != second.node.Operator() {
				trusted = first.entries[:count]
			}
		}
	}
	return trusted
}

func countEqualEntries(first, second []*raftpb.Entry) (count int) {
	for ; count < min(len(first), len(second)); count++ {
		//guard:reject I1 TestArchivedEntriesNeedTheLeaderOrTwoOperators
		if a, b := first[count], second[count]; a.GetTerm() != b.GetTerm() || a.GetType() != b.GetType() || !bytes.Equal(a.Data, b.Data) {
			break
		}
	}
	return count
}

// appendArchivedEntries steps entries as an append of the leader, and reports whether that has committed them. It takes none after the
// leader's base: the acknowledgement would count toward entries that a deposed leader has not committed, and that may differ from these.
func (r *Replica) appendArchivedEntries(entries []*raftpb.Entry) bool {
	commit := r.log.hardState.Commit
	//guard:effect I8 TestArchivedEntriesEndAtTheLeadersBase
	entries = entries[:min(uint64(len(entries)), r.leaderBaseIndex-commit)]
	last, idleTicks, leaderlessTicks := commit+uint64(len(entries)), r.idleTicks, r.leaderlessTicks
	err := r.stepRaft(&message{
		kind: kindAppend, from: r.leader, to: r.id, term: r.term, index: commit, logTerm: r.log.getTerm(commit), commit: last, entries: entries,
	})
	r.idleTicks, r.leaderlessTicks = idleTicks, leaderlessTicks // A follower's answer says nothing about the leader.
	return err == nil && r.node.BasicStatus().GetCommit() >= last
}
