package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// TransferLeadership asks the voter of operator to to take over. It does nothing unless this
// replica leads, that voter responds and no other is being asked. Propose fails until the transfer ends, within an election timeout.
func (r *Replica) TransferLeadership(to cluster.Operator) {
	defer r.recoverPanic()
	// A pending change may be about to remove the successor.
	if !to.IsValid() || !r.isActive() || r.isChangePending || r.isReplacingVoter(to) {
		return
	}
	if f := r.findFollower(r.membership.voters[to-1]); f != nil && r.canSucceed(f) && !r.isDeposed(f.id) {
		r.startTransfer(f)
	}
}

func (r *Replica) startTransfer(successor *follower) {
	if pending := ID(r.node.BasicStatus().LeadTransferee); pending == 0 {
		// An entry that the leader appends before the successor's request arrives would cost that vote.
		r.graceTicks = r.getExcessRoundTripTicks()
	} else if pending != successor.id {
		return // A second successor would split the vote.
	}
	r.node.TransferLeader(uint64(successor.id))
	if successor.match < r.log.lastIndex {
		r.sendEarlyTimeoutNow(successor)
	}
}

// isReplacingVoter reports whether a leader tracks a responsive learner or an incoming voter of operator.
func (r *Replica) isReplacingVoter(operator cluster.Operator) bool {
	return slices.ContainsFunc(r.followers, func(f follower) bool {
		return f.id.Node().Operator() == operator && !r.membership.hasVoter(f.id) && !f.isIdleLearner()
	})
}

// Resign asks the voter of successor to take over, and makes a leader a follower without waiting for the
// result. It is for links on which a transfer can fail: the election timeout runs meanwhile. Before the leader has
// committed an entry it may be the only replica that can be elected, so then it resigns only after SetReplaceable.
func (r *Replica) Resign(successor cluster.Operator) {
	defer r.recoverPanic()
	isReplaceable := r.isReplaceable && r.role == raft.StateLeader && r.isActive()
	if !successor.IsValid() || !r.isEstablishedLeader() && !isReplaceable {
		return
	}
	// A voter that is being replaced would return the leadership at once, so a new leader first replaces it.
	if r.leadingTicks < replacementTicks && r.isReplacingVoter(successor) {
		return
	}
	if f := r.findFollower(r.membership.voters[successor-1]); f != nil {
		r.sendEarlyTimeoutNow(f)
	}
	r.stepDown()
	r.resetElectionTimer()
}

// resignOnDiskStall gives up leadership while the disk is stalled. The library would keep it,
// because followers can commit without the leader, but the leader applies only what it has synced.
func (r *Replica) resignOnDiskStall() {
	successor := r.chooseSuccessor()
	if successor == nil || successor.match <= r.durableIndex || r.laggingIndex != r.durableIndex {
		r.laggingIndex, r.laggingTicks, r.stalledTicks = r.durableIndex, 0, 0
		return
	}
	// An equal disk whose sync starts earlier is ahead for up to half of a write's duration.
	if r.laggingTicks++; !r.isDiskStalled() || 3*r.laggingTicks < 2*r.getWriteAgeTicks() {
		return
	}
	switch r.stalledTicks++; {
	case r.stalledTicks > electionTicks:
		// The successor did not take over. Stepping down starts an ordinary election.
		r.stepDown()
	case r.node.BasicStatus().LeadTransferee == 0: // A second successor would split the vote.
		r.node.TransferLeader(uint64(successor.id))
	}
}

// resignOnShortLog gives up leadership if every quorum needs a voter whose log ends before this one
// begins, and that does not download the archives. That voter waits for a checkpoint, which cannot be committed without it.
func (r *Replica) resignOnShortLog() {
	var reachableCount, behindCount int
	for i := range r.followers {
		if f := &r.followers[i]; r.canSucceed(f) && f.isBehindBase && r.tickCount >= f.downloadDeadlineTick {
			behindCount++
		} else if r.canSucceed(f) {
			reachableCount++
		}
	}
	if successor := r.chooseSuccessor(); behindCount > 0 && 1+reachableCount < cluster.Threshold && !successor.isBehindBase {
		r.node.TransferLeader(uint64(successor.id))
	}
}

// sendEarlyTimeoutNow asks f to campaign if all entries are on their way to it. The library waits for
// their acknowledgement, which on a slow link comes after the transfer has timed out.
func (r *Replica) sendEarlyTimeoutNow(f *follower) {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		// A new leader accepts no proposals, so its probe holds all its entries.
		isSent := progress.Next > r.log.lastIndex || progress.Next > r.log.hardState.Commit && progress.State == tracker.StateProbe && r.appliedTerm < r.term
		if ID(id) == f.id && f.bulkIndex <= f.match && isSent {
			r.send(&message{kind: kindTimeoutNow, to: f.id, term: r.term}, false)
		}
	})
}

// handleTimeoutNow campaigns without a pre-vote, unless the replica has just granted one. The request of a leader with a bad
// link can arrive after another follower's timeout, and two candidates would split the vote.
func (r *Replica) handleTimeoutNow(m *message) {
	if m.term != r.term || m.from != r.leader || !r.canCampaign() {
		return
	}
	if r.now >= r.voteExpectedUntil {
		r.stepLibrary(m)
		return
	}
	r.campaignTicks = 1 + int((r.voteExpectedUntil-r.now)/TickInterval)
	r.forgetLeader()
}

// recordPreVoteGrant takes any message that this replica sends to a peer.
func (r *Replica) recordPreVoteGrant(m *message) {
	if m.kind == kindPreVoteResponse && !m.hasFlag(flagReject) && m.term > r.term {
		r.voteExpectedUntil = r.now + time.Duration(r.getYieldTicks())*TickInterval
	}
}

// AbandonLeadership makes a leader a follower without a successor, even if it has committed nothing.
func (r *Replica) AbandonLeadership() {
	defer r.recoverPanic()
	if r.isActive() && r.role == raft.StateLeader {
		r.stepDown()
		r.resetElectionTimer()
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

// drawSuccessor is like chooseSuccessor, but picks at random among the voters that hold all committed
// entries. Two voters that are both being replaced could otherwise choose each other forever. An incoming
// voter is a last resort: it cannot sign until it has taken over, so it would pass the leadership on again.
func (r *Replica) drawSuccessor() *follower {
	for _, i := range r.random.Perm(len(r.followers)) {
		if f := &r.followers[i]; r.canSucceed(f) && f.id != r.membership.incoming && f.match >= r.log.hardState.Commit {
			return f
		}
	}
	return r.chooseSuccessor()
}
