package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// electionState replaces the library's election timer, and holds a candidate's votes back from the
// library until they form a quorum under the stricter rule of hasQuorum.
type electionState struct {
	// idleTicks counts from the last leader message, granted vote or campaign.
	idleTicks, timeoutTicks int
	// campaignTicks, if positive, counts down to a campaign ahead of the timeout.
	campaignTicks int
	// leaderlessTicks counts from the last leader message.
	leaderlessTicks int
	// preVoteTicks counts down to a pre-candidate's next pre-vote requests.
	preVoteTicks int
	// hasYielded is set once the replica has postponed its election timeout or paused a campaign in this term,
	// and hasPaused once it has paused its current campaign.
	hasYielded, hasPaused bool
	// pausedFor holds the operators for which the replica has paused a campaign in this term.
	pausedFor cluster.OperatorSet
	// rivals is indexed by slot.
	rivals [cluster.OperatorCount]rivalState
	// voteExpectedUntil is set by recordPreVoteGrant, and holds for the current term.
	voteExpectedUntil time.Duration
	// unstableTicks counts down the time in which the replica lets others campaign first.
	unstableTicks int
	grants        []grant
	askedAt       time.Duration
	// voteRequest is the library's latest, which a candidate repeats. Replica.log may be stale until Advance.
	voteRequest message
	// voteToken is the token of the latest vote request that the replica has granted.
	voteToken uint64
	// expectedSilence is the argument of SetExpectedSilence, and timeoutClock the remainder of advanceTimeoutClock.
	expectedSilence, timeoutClock time.Duration
	// expectedStall is the argument of SetExpectedStall.
	expectedStall time.Duration
	// peakRoundTripTicks is the argument of SetPeakRoundTrip.
	peakRoundTripTicks int
	// isReplaceable is the argument of SetReplaceable.
	isReplaceable bool
	// These are the arguments of SetDeposed and SetAbsent.
	deposed, absent cluster.OperatorSet
}

// SetExpectedSilence says for how long working peers may currently be silent. If that exceeds the election timeout,
// the timeouts of followers, candidates and leaders grow in proportion.
func (r *Replica) SetExpectedSilence(silence time.Duration) { r.expectedSilence = silence }

// SetExpectedStall is like SetExpectedSilence, for the time in which a working link may deliver nothing. It applies
// only while the replica knows a leader, because the timeouts of an election already include a round trip.
func (r *Replica) SetExpectedStall(stall time.Duration) { r.expectedStall = stall }

// advanceTimeoutClock reports whether the current tick counts toward those timeouts.
func (r *Replica) advanceTimeoutClock() bool {
	const timeout = electionTicks * TickInterval
	period := max(timeout, r.expectedSilence)
	if r.leader != 0 && r.expectedStall > period {
		period = max(period, r.expectedStall-r.getMinPreVoteDuration())
	}
	elapsed := r.timeoutClock + timeout
	r.timeoutClock = elapsed % period
	return elapsed >= period
}

// getMinPreVoteDuration returns how long a follower's pre-vote takes at least, or zero for a leader. Any message of the
// leader ends the pre-vote, so a link may stall for that much longer than the follower's timeout.
func (r *Replica) getMinPreVoteDuration() time.Duration {
	const requiredCount = cluster.Threshold - 1
	if ticks := r.listRoundTripTicks(); r.role != raft.StateLeader && len(ticks) >= requiredCount {
		return time.Duration(ticks[requiredCount-1]) * TickInterval
	}
	return 0
}

// resetElectionTimer draws from a narrow range, because yielding settles simultaneous campaigns. The range
// widens while there is no leader, so that an election with slow disks gets the time that it needs.
func (r *Replica) resetElectionTimer() {
	r.idleTicks, r.campaignTicks = 0, 0
	r.timeoutTicks = electionTicks + r.random.IntN(min(electionTicks/2+r.leaderlessTicks/electionTicks, electionTicks))
	if r.role == raft.StateCandidate {
		r.timeoutTicks += r.getExcessRoundTripTicks()
	}
}

// getSlowStartTicks returns the time for which a leader that ends an outage checks no quorum. Its followers' answers may
// wait behind the outage's backlog, on connections that are new.
func (r *Replica) getSlowStartTicks() int {
	if r.leaderlessTicks <= lastResortTicks {
		return 0
	}
	return min(slowStartRoundTripCount*r.getRoundTripTicks(cluster.Threshold-1), lastResortTicks)
}

// refreshRole updates the mirror of the library's term, role and leader.
func (r *Replica) refreshRole() {
	status := r.node.BasicStatus()
	term, role, leader := status.GetTerm(), status.RaftState, ID(status.Lead)
	isNewRole, isNewLeader := term != r.term || role != r.role, leader != 0 && (leader != r.leader || term != r.term)
	if isNewRole && r.role == raft.StateLeader {
		r.MarkUnstable()
	}
	if term != r.term {
		r.voteExpectedUntil = 0
	}
	if term != r.term && r.campaignTicks > 0 {
		// The term has a candidate, which may win without this replica's vote. A pre-vote now would depose it.
		r.campaignTicks += r.getYieldTicks()
	}
	if term != r.term || isNewLeader {
		r.hasYielded, r.pausedFor = false, 0
	}
	r.term, r.role, r.leader = term, role, leader
	if isNewRole {
		r.probeFollowers(status.GetCommit())
		r.grants, r.askedAt = r.grants[:0], r.now
		r.leaderState = leaderState{graceTicks: r.getExcessRoundTripTicks() + r.getSlowStartTicks()}
		r.refreshFollowers()
	}
	if isNewLeader {
		r.logger.Debug("following a leader", "leader", leader, "term", term)
		r.leaderlessTicks = 0
		if r.hasAdoptedTerm {
			r.nextPollAt = r.now
		}
	}
	if isNewLeader || isNewRole && role == raft.StateCandidate {
		r.resetElectionTimer()
	}
}

// probeFollowers makes a new leader send each follower the entries after the index in its vote, or else after commit. Under load
// most followers lack the last entry, so the library's first probe would fail and cost a round trip. The library has no call
// for this, but a rejection has that effect.
func (r *Replica) probeFollowers(commit uint64) {
	var rejections []*raftpb.Message
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		index := commit
		if i := slices.IndexFunc(r.grants, func(g grant) bool { return g.from == ID(id) }); i >= 0 {
			index = max(r.grants[i].index, r.log.baseIndex)
		}
		if r.role == raft.StateLeader && ID(id) != r.id && progress.Next-1 > index && progress.Next-1 <= index+maxCatchUpEntries {
			rejections = append(rejections, &raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: new(id), Term: new(r.term), Index: new(progress.Next - 1), Reject: new(true), RejectHint: new(index),
			})
		}
	})
	for _, rejection := range rejections {
		_ = r.node.Step(rejection) // It cannot fail for a member.
	}
}

func (r *Replica) tickElection() {
	if !r.hasAdoptedTerm {
		r.adoptReportedTerm()
		return
	}
	if r.role == raft.StateCandidate {
		r.tickCandidate()
	}
	if !r.advanceTimeoutClock() {
		return
	}
	r.idleTicks++
	r.unstableTicks = max(0, r.unstableTicks-1)
	r.leaderlessTicks++
	// The lease ends one tick early, because the ticks of different nodes are not in phase.
	if r.idleTicks >= electionTicks-1 {
		r.forgetLeader()
	}
	isEarlyCampaign := r.campaignTicks == 1
	r.campaignTicks = max(0, r.campaignTicks-1)
	isDelayed := r.unstableTicks > 0 && r.leaderlessTicks < r.timeoutTicks+campaignDelayTicks
	if (isEarlyCampaign || r.idleTicks >= r.timeoutTicks) && !isDelayed {
		r.campaign()
	} else if r.preVoteTicks--; r.preVoteTicks == 0 && r.role == raft.StatePreCandidate {
		r.requestPreVotes()
	}
}

// requestPreVotes is repeated, because a peer ignores it while its lease lasts, and leases end at different times.
func (r *Replica) requestPreVotes() {
	r.preVoteTicks = preVoteRetryTicks
	_ = r.node.Campaign() // It cannot fail.
	r.refreshRole()
}

// MarkUnstable says that this replica would make a poor leader. For a few seconds it campaigns only after
// the others have had time to elect one of themselves. A restart or a lost leadership has the same
// effect, so that one failing node does not interrupt the shard several times in a row.
func (r *Replica) MarkUnstable() { r.unstableTicks = stabilityTicks }

// forgetLeader ends the lease during which the library ignores vote requests.
func (r *Replica) forgetLeader() {
	if r.leader != 0 && r.role == raft.StateFollower {
		_ = r.node.ForgetLeader() // It cannot fail on a follower.
		r.leader = 0
	}
}

// SetReplaceable says that this replica is slow, and that three healthy ones could elect a leader without it. It then gives
// up even a running candidacy, until they have had lastResortTicks for that.
func (r *Replica) SetReplaceable(isReplaceable bool) { r.isReplaceable = isReplaceable }

func (r *Replica) canCampaign() bool {
	if r.isReplaceable && r.leaderlessTicks < lastResortTicks {
		return false
	}
	return r.membership.hasMember(r.id) && !r.isDiskStalled() && r.supportsCandidate(r.log.getLastPosition())
}

func (r *Replica) campaign() {
	r.resetElectionTimer()
	// In a new cluster the other replicas may not be listening yet.
	if r.term == 1 && r.getCampaignRank() == 0 {
		r.campaignTicks = heartbeatTicks
	}
	if r.canCampaign() {
		r.grants, r.hasPaused = r.grants[:0], false
		r.requestPreVotes()
	}
}

func (r *Replica) getPriority(id ID) int { return r.getSlotPriority(id.getSlot()) }

// getSlotPriority orders the operators, from 0 for the slot that equals the shard number modulo five. Shards with the
// same first slot continue in four different orders, so a failed leader's shards spread over the other operators.
func (r *Replica) getSlotPriority(slot int) int {
	const count = cluster.OperatorCount
	shard := int(r.config.Shard)
	return (slot + count - shard%count) * (1 + shard/count%(count-1)) % count
}

// SetAbsent names the operators that are not expected to campaign, so that no replica waits for their turn.
func (r *Replica) SetAbsent(operators cluster.OperatorSet) { r.absent = operators }

// getCampaignRank returns this replica's priority among those that are neither absent nor the current leader.
func (r *Replica) getCampaignRank() (rank int) {
	for operator := range (cluster.AllOperators &^ r.absent).All() {
		slot := int(operator) - 1
		if r.getSlotPriority(slot) < r.getPriority(r.id) && (r.leader == 0 || slot != r.leader.getSlot()) {
			rank++
		}
	}
	return rank
}

// getYieldTicks returns the time from a rival's pre-vote request until its vote request, if it can win.
func (r *Replica) getYieldTicks() int {
	return max(yieldTicks, r.getRoundTripTicks(cluster.Threshold-1)+2)
}

// yieldToCandidate avoids split votes, which are common once a round trip takes a good part of the
// election timeout. In a term, a replica postpones its timeout once, and pauses a campaign once for each
// operator. That bounds the delay by peers that cannot win, however often they ask.
func (r *Replica) yieldToCandidate(preVote *message) {
	own, other := r.log.getLastPosition(), position{preVote.logTerm, preVote.index}
	hasPriority := cmp.Or(r.getPriority(r.id)-r.getPriority(preVote.from), cmp.Compare(r.id, preVote.from)) < 0
	isOwnPreferred := other.isBehind(own) || other == own && r.role == raft.StatePreCandidate && hasPriority
	if r.leader != 0 || preVote.term != r.term+1 || r.role == raft.StateCandidate || isOwnPreferred {
		return
	}
	waitTicks := r.getYieldTicks()
	if rival := preVote.from.Node().Operator(); r.role == raft.StatePreCandidate && !r.hasPaused && !r.pausedFor.Contains(rival) {
		// Without its own vote, the pre-vote cannot succeed until it is repeated. If the peer's succeeds, its
		// vote request follows after a round trip.
		roundTripTicks := min(max(int(r.host.GetRoundTrip(preVote.from.Node())/TickInterval), r.peakRoundTripTicks)+2, waitTicks)
		r.grants, r.hasPaused, r.preVoteTicks = r.grants[:0], true, roundTripTicks+r.getCampaignRank()
		// The pause ends in a new campaign. With the grants that arrive meanwhile, all replicas that have paused
		// for this peer would become candidates at once, without a pre-vote during which they yield to each other.
		r.timeoutTicks, r.hasYielded, r.pausedFor = r.idleTicks+r.preVoteTicks, true, r.pausedFor.With(rival)
	}
	if r.hasYielded {
		return
	}
	r.hasYielded = true
	r.timeoutTicks = max(r.timeoutTicks, r.idleTicks+waitTicks+r.getCampaignRank())
	if r.campaignTicks > 0 {
		r.campaignTicks += waitTicks
	}
}

// HandleDisconnect reports that the link to node has closed. A leader stops streaming to it, and its
// followers campaign.
func (r *Replica) HandleDisconnect(node cluster.NodeID) {
	defer r.recoverPanic()
	if !r.isActive() {
		return
	}
	for i := range r.followers {
		if follower := &r.followers[i]; follower.id.Node() == node {
			follower.idleTicks = max(follower.idleTicks, electionTicks)
			r.node.ReportUnreachable(uint64(follower.id))
		}
	}
	r.CampaignIfLeader(node)
}

// CampaignIfLeader makes the followers of node campaign in turn, without waiting for the election timeout.
// That is harmless if it still leads, because those who hear it refuse the pre-vote.
func (r *Replica) CampaignIfLeader(node cluster.NodeID) {
	if r.role == raft.StateFollower && r.leader != 0 && r.leader.Node() == node {
		r.campaignTicks = 1 + staggerTicks*r.getCampaignRank()
		r.forgetLeader()
	}
}

func (r *Replica) handleVoteRequest(m *message) {
	// The library rejects a request of an earlier term, which tells the candidate the current one.
	if m.term < r.term || m.term > r.spentTerm && r.supportsCandidate(position{m.logTerm, m.index}) {
		if m.kind == kindPreVote {
			r.recordPreVoteMessage(m)
			r.yieldToCandidate(m)
		} else if m.term > r.term && r.membership.hasMember(m.from) {
			// The candidate's term deposes the leader anyway, and its delayed heartbeats must not block a successor.
			r.forgetLeader()
		}
		if r.stepLibrary(m); m.kind == kindVote {
			r.confirmVote(m)
		}
	}
}

func (r *Replica) handleVoteResponse(m *message) {
	if m.hasFlag(flagReject) {
		r.stepLibrary(m)
		return
	}
	isPreVote := r.role == raft.StatePreCandidate && m.kind == kindPreVoteResponse && m.term == r.term+1
	isVote := r.role == raft.StateCandidate && m.kind == kindVoteResponse && m.term == r.term
	if !isPreVote && !isVote || !r.membership.hasMember(m.from) {
		return
	}
	if isPreVote {
		r.recordPreVoteMessage(m)
	}
	if !r.hasGrant(m.from) {
		r.extendCandidacy()
	}
	r.recordGrant(m)
	// The candidate's own vote proves that its term is durable, so it cannot lead that term twice.
	if r.hasGrant(r.id) && r.canCampaign() {
		// A new role clears r.grants. They stay if the library ignores one because that voter has refused before.
		quorum := r.findQuorum()
		//guard:reject I8 TestSupersededOriginalWinsNoElection
		if findWitnessedIncarnation(quorum, r.id).supersedes(r.incarnations.own) {
			return
		}
		for i := range quorum {
			r.stepLibrary(&quorum[i].message)
		}
		//guard:effect I8 TestLeaderThatNeverHeardAnImageFencesItsOriginal
		r.inheritFences(quorum)
	}
}

func (r *Replica) hasGrant(voter ID) bool {
	return slices.ContainsFunc(r.grants, func(g grant) bool { return g.from == voter })
}

// hasQuorum requires a majority of unmarked votes, or votes of any kind that share two voters with every majority: of five
// voters, three unmarked or any four, and of four voters any three. This is rule 4 of recoveryState.
func hasQuorum(grants []grant, voters voterSet) bool {
	var total, unmarked int
	for i := range grants {
		if grant := &grants[i]; voters.contains(grant.from) {
			total++
			if !grant.hasFlag(flagMarked) {
				unmarked++
			}
		}
	}
	majority := getMajority(voters.count())
	return unmarked >= majority || total+majority >= voters.count()+2 || total == voters.count()
}
