package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// An election needs a round trip and the voters' syncs, which can take much longer than the election timeout
// and voteLifetime. So the timeout measures silence instead of duration:
//
//   - A candidate repeats its request at the period of heartbeats. Each repetition resets the timers of those
//     that have voted for it.
//   - A voter answers with kindVotePending while it syncs its vote, which resets the candidate's timer.
//     Afterwards it answers with the vote.
//   - A request has a token for the time at which it was sent, and a vote echoes the latest token. The vote
//     counts for voteLifetime from that time. Its voter ran after that time, so no vote counts for longer than
//     voteLifetime after its voter has stopped, which is what rule 2 of recoveryState requires.
//   - The votes of a quorum must all count at one time, which may be in the past. Over a round trip above
//     voteLifetime, each vote arrives expired. Its repetition then shows that it did count on arrival, because the
//     same process still ran. Winning after that time equals winning at that time and then pausing.

// A grant is a voter's latest vote or pre-vote.
type grant struct {
	message
	// receivedAt is the arrival of the first one that the voter has sent since its start.
	receivedAt time.Duration
	// incarnations are those that the voter had stored.
	incarnations incarnations
}

// getVoteToken returns the token for the current time. The nonce voids the tokens of earlier starts.
func (r *Replica) getVoteToken() uint64 { return r.nonce + uint64(r.now) }

// isVoteExpired is false for the candidate's own vote, which it cannot forget while it runs.
func (r *Replica) isVoteExpired(vote *message, at time.Duration) bool {
	isExpired := r.getVoteToken()-vote.token > uint64(r.now-at+voteLifetime)
	//guard:reject I8 TestCandidateDiscardsLateVotes
	return vote.kind == kindVoteResponse && vote.from != r.id && isExpired
}

func (r *Replica) recordGrant(vote *message) {
	known, _, err := cutIncarnations(vote.payload)
	if err != nil {
		return
	}
	added := grant{*vote, r.now, known}
	if i := slices.IndexFunc(r.grants, func(g grant) bool { return g.from == vote.from }); i >= 0 {
		//guard:require I8 TestRepeatedVoteOfARestartedVoterConfirmsNoEarlierOne
		if r.grants[i].hint == vote.hint {
			added.receivedAt = r.grants[i].receivedAt
		}
		r.grants = slices.Delete(r.grants, i, i+1)
	}
	r.grants = append(r.grants, added)
}

// findQuorum returns a copy of the grants that formed a quorum at the latest time at which any did, or nil.
func (r *Replica) findQuorum() (quorum []grant) {
	var formedAt time.Duration
	for i := range r.grants {
		at := r.grants[i].receivedAt
		valid := slices.DeleteFunc(slices.Clone(r.grants), func(g grant) bool {
			//guard:reject I8 TestVoteExpiresWhileAnotherIsPending
			return g.receivedAt > at || r.isVoteExpired(&g.message, at)
		})
		markSupersededGrants(valid)
		if at >= formedAt && hasQuorum(valid, r.membership.voters) && r.hasNextQuorum(valid) {
			quorum, formedAt = valid, at
		}
	}
	return quorum
}

// hasNextQuorum requires that grants are a quorum of the current voters, so the log has every committed entry. Unless one of its
// entries can end the joint configuration, the next voters have never acted alone, and their marked votes count too.
func (r *Replica) hasNextQuorum(grants []grant) bool {
	next := r.membership.getNextVoters()
	if hasQuorum(grants, next) {
		return true
	}
	count := len(slices.DeleteFunc(slices.Clone(grants), func(g grant) bool { return !next.contains(g.from) }))
	//guard:require I8 TestMarkedVoteOfTheNextVotersCountsOnlyBeforeTheirChange only=hasUnappliedChange
	return count >= getMajority(next.count()) && !r.hasUnappliedChange()
}

// hasUnappliedChange is also true if the entries cannot be read.
func (r *Replica) hasUnappliedChange() bool {
	for index := r.applied + 1; index <= r.log.lastIndex; {
		entries, err := r.log.Entries(index, r.log.lastIndex+1, maxAppendBytes)
		if err != nil || slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }) {
			return true
		}
		index += uint64(len(entries))
	}
	return false
}

func (r *Replica) tickCandidate() {
	if r.voteRequest.term != r.term || !r.canCampaign() {
		return
	}
	if !r.hasGrant(r.id) {
		r.extendCandidacy()
	}
	// Once the answers are overdue, the voters' timers must run too.
	if r.tickCount%heartbeatTicks != 0 || r.idleTicks > electionTicks/2+r.getExcessRoundTripTicks() {
		return
	}
	request := r.voteRequest
	request.token = r.getVoteToken()
	for _, voter := range append(r.membership.voters[:], r.membership.incoming) {
		if request.to = voter; voter != 0 {
			r.send(&request, false)
		}
	}
}

// extendCandidacy takes evidence that the election is making progress.
func (r *Replica) extendCandidacy() {
	if r.role == raft.StateCandidate && r.now-r.askedAt < maxCandidacyDuration {
		r.idleTicks = 0
	}
}

func (r *Replica) handleVotePending(m *message) {
	if m.term == r.term && r.membership.hasMember(m.from) && !r.hasGrant(m.from) {
		r.extendCandidacy()
	}
}

// confirmVote follows the library's handling of request. It does nothing unless the vote was granted.
func (r *Replica) confirmVote(request *message) {
	if request.term != r.term || ID(r.node.BasicStatus().GetVote()) != request.from {
		return
	}
	r.voteToken, r.idleTicks, r.campaignTicks = request.token, 0, 0
	if !r.isDiskStalled() {
		r.send(&message{kind: kindVotePending, to: request.from, term: r.term}, false)
	}
}

// SetPeakRoundTrip says how long the nearest quorum may currently take to answer. Each timeout that waits for a
// first answer allows for that.
func (r *Replica) SetPeakRoundTrip(roundTrip time.Duration) {
	r.peakRoundTripTicks = int(roundTrip / TickInterval)
}

// listRoundTripTicks returns the known round trips to the other voters in ascending order.
func (r *Replica) listRoundTripTicks() (ticks []int) {
	for _, voter := range r.membership.voters {
		if voter == 0 || voter.getSlot() == r.id.getSlot() {
			continue
		}
		if roundTrip := min(r.host.GetRoundTrip(voter.Node()), maxVoterRoundTrip); roundTrip != 0 {
			ticks = append(ticks, int(roundTrip/TickInterval))
		}
	}
	slices.Sort(ticks)
	return ticks
}

// getRoundTripTicks returns the time in which voterCount other voters can answer, or all known ones if they are fewer.
func (r *Replica) getRoundTripTicks(voterCount int) int {
	ticks := r.listRoundTripTicks()
	if len(ticks) == 0 {
		return r.peakRoundTripTicks
	}
	return max(ticks[min(voterCount, len(ticks))-1], r.peakRoundTripTicks)
}

// getExcessRoundTripTicks returns what a candidate and a new leader add to their timeouts, which allow for a round
// trip of half of electionTicks. SetExpectedStall covers the gaps between later answers.
func (r *Replica) getExcessRoundTripTicks() int {
	// With marked votes, a candidate needs three other voters.
	return max(0, r.getRoundTripTicks(cluster.Threshold)-electionTicks/2)
}
