package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	// backfillTimeout is how long a removed replica waits for one source before it asks the next.
	backfillTimeout = time.Second
	// backfillRetention is how long after a move the voters archive nothing, unless the removed replica has all its entries.
	// It covers a restart of that replica's node, however short log_retention is.
	backfillRetention = time.Minute
)

// removedVoter is what a voter knows about the replica that an operator's latest move has removed.
type removedVoter struct {
	// commit is the commit index in its latest kindBackfill.
	commit uint64
	// retainedUntil is the end of backfillRetention.
	retainedUntil time.Duration
}

// backfillState is the state of a replica that missed its replacement by one on another node. The successor's log may
// start at a checkpoint after this log's end, so the operator's archives would lack the entries in between. The replica
// therefore copies the committed entries up to its removal. It asks any voter, because the leader may be that successor.
type backfillState struct {
	// sources holds the voters that may have the entries. It is empty unless a backfill is in progress.
	sources    voterSet
	sourceSlot int
	// removalIndex is the entry that made the successor the voter.
	removalIndex uint64
	// requestedIndex is the commit index in the latest request, and nextRequestAt the timeout of that request.
	requestedIndex uint64
	nextRequestAt  time.Duration
	// requestCount is the number of requests for requestedIndex, and answered holds the operators that have answered one.
	requestCount int
	answered     cluster.OperatorSet
}

func (r *Replica) isBackfilling() bool { return r.backfill.sources != voterSet{} }

// startBackfill takes as sources the reporters and, for the other operators, the voters that they name.
func (r *Replica) startBackfill(successor ID) {
	r.forgetLeader()
	for i := range r.reports {
		if reported := &r.reports[i].membership; reported.hasVoter(successor) {
			r.backfill.removalIndex = reported.generations[successor.getSlot()]
			for slot, voter := range reported.voters {
				r.backfill.sources[slot] = cmp.Or(r.reports[slot].from, voter)
			}
		}
	}
}

func (r *Replica) tickBackfill() {
	b, commit := &r.backfill, r.log.hardState.Commit
	if !r.isBackfilling() || r.now < b.nextRequestAt || r.applied < commit {
		return
	}
	if commit > b.requestedIndex {
		b.requestedIndex, b.requestCount, b.answered = commit, 0, 0
	} else {
		b.sourceSlot = (b.sourceSlot + 1) % cluster.OperatorCount
	}
	switch {
	case r.isReplaced:
		for _, source := range b.sources.listIDs() {
			r.send(&message{kind: kindBackfill, to: ID(source), commit: commit}, false) // This ends backfillRetention.
		}
		*b = backfillState{}
	case b.requestCount >= cluster.OperatorCount && b.answered.Len() >= cluster.Threshold:
		r.logger.Warn("no voter has the entries up to this replica's removal, so this operator's archives may lack some of them",
			"first_index", commit+1, "last_index", b.removalIndex)
		*b = backfillState{}
	default:
		if b.requestCount++; b.sources[b.sourceSlot] != 0 {
			b.nextRequestAt = r.now + backfillTimeout
			r.send(&message{kind: kindBackfill, to: b.sources[b.sourceSlot], commit: commit}, false)
		}
	}
}

// retainLogForBackfill starts backfillRetention for each voter that next replaces by one on another node.
func (r *Replica) retainLogForBackfill(next *membership) {
	for slot, voter := range r.membership.voters {
		if r.hasCaughtUp && voter != 0 && voter.Node() != next.voters[slot].Node() {
			r.removedVoters[slot].retainedUntil = r.now + backfillRetention
		}
	}
}

func (r *Replica) isLogRetainedForBackfill() bool {
	for slot, removed := range r.removedVoters {
		if r.now < removed.retainedUntil && removed.commit < r.membership.generations[slot] {
			return true
		}
	}
	return false
}

// handleBackfillRequest sends a former voter the next applied entries up to its removal. The answer may have none.
func (r *Replica) handleBackfillRequest(m *message) {
	r.removedVoters[m.from.getSlot()].commit = m.commit
	first := min(max(m.commit, r.log.baseIndex), r.applied)
	last := min(first+maxCatchUpEntries, r.membership.generations[m.from.getSlot()], r.applied)
	answer := message{
		kind: kindAppend, flags: flagBackfill | flagCommitOnly, to: m.from, term: r.term,
		index: first, logTerm: r.log.getTerm(first), commit: r.applied,
	}
	if first < last {
		var err error
		if answer.entries, err = r.log.Entries(first+1, last+1, maxAppendBytes); err != nil {
			panic(err) // See logStore.getTerm.
		}
	}
	r.send(&answer, true)
}

// handleBackfillAnswer treats the source like a leader for one append. Every leader of its term or a later one has those entries.
func (r *Replica) handleBackfillAnswer(m *message) error {
	b := &r.backfill
	if !b.sources.contains(m.from) {
		return nil
	}
	if b.answered = b.answered.With(m.from.Node().Operator()); m.from.getSlot() == b.sourceSlot {
		b.nextRequestAt = r.now + TickInterval/2 // The commit index rises in the next Advance.
	}
	if m.term > r.term+maxTermStep {
		return fmt.Errorf("backfill has term %d, expected at most %d", m.term, r.term+maxTermStep)
	}
	m.term = max(m.term, r.term)
	defer r.forgetLeader()
	return r.handleAppend(m)
}
