package replica

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// recoveryState makes Raft safe on a disk that may have been rolled back. This comment holds the whole argument
// for the changed voting rule. journal/recovery.md has the alternatives that were tried.
//
// # The problem
//
// Raft is safe because any two quorums share a voter, and that voter remembers its vote and the entries
// that it acknowledged. A voter whose disk was restored from a backup has forgotten both. If it is the only
// shared voter, it can elect a second leader in one term, or a leader that lacks a committed entry. That
// entry may be a seal or a freeze. The data alone does not show a restore, so every start under a stored ID
// is treated as a rollback (mayBeRolledBack). The replica polls its peers, and their reports of term and
// last log position substitute for what it may have forgotten.
//
// # The rules
//
// The counts are those of five voters.
//
//  1. Reports. The replica handles no Raft message until three of the other four voters have reported, and
//     votes only while three reports are younger than reportLifetime (adoptReportedTerm, getVoteMode). A
//     nonce ties each report to this start. A learner's report does not count (isFromVoter).
//  2. Spent terms. It adopts the highest reported term, and grants no vote in that term or an earlier one
//     (spentTerm, handleVoteRequest). It sends its first poll only after voteLifetime, for which a candidate
//     accepts votes (startRecovery, handleVoteResponse).
//  3. Log comparison. It votes only for a log that is at least as up to date as every reported one, and
//     campaigns only if its own is (supportsCandidate).
//  4. Marked votes. Its vote is marked. A candidate needs three unmarked votes, or four of any kind
//     (hasQuorum).
//  5. Acknowledgements. A heartbeat names the last entry that this ID has acknowledged. If the log lacks it,
//     the leader relies on something that the disk has lost, so the replica takes a new ID and joins as a
//     learner (handleHeartbeat).
//
// The rules end once the replica has applied all that a leader held after this start (updateCaughtUp).
//
// # Why they are safe
//
// Suppose that one replica, R, was rolled back. Any earlier quorum that included R also included two of
// the other four voters, and three reports include at least one of those two.
//
// No term gets two leaders. When R first polls, a forgotten vote has either expired or completed a quorum.
// In the second case a reporter has reached that term, and rule 2 keeps R from voting in it again.
//
// No committed entry is lost. If an entry was committed with R's help before the reports were made, a
// reporter holds it. Under rule 3, R refuses every candidate whose log that reporter would refuse, so Raft's
// own argument applies with the reporter substituted for R.
//
// A leader can also count R's forgotten acknowledgement later, and commit an entry that no report shows.
// Rule 4 covers that case. Four votes share two voters with every other quorum, and three unmarked votes
// share one that has forgotten nothing. So R is never the only voter that two quorums share.
//
// # Proven disks
//
// Rules 1 and 4 need four running operators, but a shard must work with three. If the anchor proves that the
// disk was not rolled back, or its operator vouches for that (disk.TrustProven), plain Raft is safe. Such a
// replica polls at once. After reportLifetime it casts an unmarked vote if only two operators report, and after
// trustAnchorTicks without a leader it ignores the reports (usesRaftRules). An unproven replica has no such
// timeout, because it cannot tell a reporter that blocks elections from the last holder of a committed entry.
//
// # Restored disks
//
// Data without an anchor (disk.TrustRestored) is a copy. Its original may still exist with an anchor that proves it, and
// would know nothing of what the copy has voted for or acknowledged. So the copy handles no Raft message under the stored
// ID (hasCopiedID). Once three voters that were not restored report, and one leads, it takes a new ID and joins as a learner.
// Joint consensus then replaces the old ID, and an original that returns is a voter that was down during its replacement.
// The source of an offline recovery gets a new ID too (Survivor.DeriveID).
//
// The copy's report is flagged, and is not one of the three of rule 1 (hasEnoughReports). If three operators are restored or
// empty, nobody is elected until an offline recovery, which freezes the businesses. If two are restored and all voters
// report, the other three cast unmarked votes: waiting adds neither a report nor a fourth vote.
//
// # Images
//
// A copy that has its anchor equals a rebooted disk, so it keeps the ID. Its original may return later, with an anchor that proves
// it. So each start under a stored ID has an incarnation, with a rising number. The polls carry it, and a peer stores it before it
// reports. A report counts only if it echoes that incarnation (acceptEcho). The copy needs three reports, and the original two before
// it votes, so one of those has the copy's number, which is at least the original's. The original then counts as unproven.
//
// The original must not overtake that number unnoticed. So a disk leaves an incarnation only after voters that must include a reporter of
// any image have echoed it (markAnnounced, adoptReportedTerm), or while it stores that it is superseded (markSuperseded).
//
// # New voters
//
// A rebuilt or moved peer would lack that number, so each report to a joining replica holds all that its sender knows (inheritIncarnations).
// That replica asks for its promotion only while a majority of the voters report, which includes one of the copy's reporters. The copy's
// membership may still name the predecessor, whose report does not count once another shows its replacement (isReportedAsReplaced).
// A copy that starts between the request and the promotion, and hears neither the new voter nor the leader, remains unknown to both.
//
// # Originals that still run
//
// An original whose process has survived announces nothing before it votes. So each vote carries the incarnations of its voter and of
// that voter's peers. A quorum of three with the original includes one of the image's three reporters, so the candidate counts the
// original's vote as marked (markSupersededGrants). Once two operators report the image's incarnation, the original recovers as after
// a start (restartIfSuperseded).
//
// # Fencing
//
// Once the image has caught up, its unmarked vote can depose a leader with which the original still forms a quorum. So a leader's appends
// and heartbeats name the receiver's latest incarnation, and an earlier one drops them (isFenced). The leader with which the image catches up has
// its number from the poll, and the image applies all entries that this leader had sent before. Earlier leaders have no quorum, even with the original.
// A later one has the vote of the image, or those of two of its three reporters (inheritFences). Those two also keep the original from leading.
//
// # Data from before an offline recovery
//
// The voters that a recovery has replaced are still a quorum of their own log. So a replica that lacks the recovery
// of RequireRecoveryTime counts as restored, and so does each of its reporters that lacks it. Nor does it catch up with a
// log that lacks it, so it neither signs nor becomes a voter there.
//
// # A replaced operator
//
// A newcomer knows nothing of what its predecessor voted for or acknowledged, so it never takes that replica's ID: it
// refuses that data, and after changeKeyEpoch no message of that ID is accepted. The change itself alters no quorum. The
// departed voter stays in the configuration like one that is down, and so does that of a vacant slot. The newcomer is a
// learner, whose report counts as little as any other's, until joint consensus replaces that voter. The arguments above thus
// hold unchanged, with the departed operator as one that has lost its disk.
//
// # Limits
//
// The argument assumes true reports; package fork deals with dishonest operators. Two simultaneous rollbacks
// that their anchors miss can lose an entry whose third holder is unreachable. So can one rollback of a disk
// that counts as proven, while the entry's other two holders are unreachable. A copy for which its operator has vouched may
// start with two reports, so a proven original that returns to the other two operators is such a rollback.
type recoveryState struct {
	// nonce ties reports and read responses to this start.
	nonce                 uint64
	startedAt, nextPollAt time.Duration
	// reports holds the latest report of each operator's voter.
	reports [cluster.OperatorCount]report
	// heardUntil holds the expiry of each other operator's latest report, a learner's included.
	heardUntil [cluster.OperatorCount]time.Duration
	// echoingOperators have reported the current incarnation.
	echoingOperators cluster.OperatorSet
	// mayShareIncarnation says that an unproven disk has kept its stored incarnation, which its original may have too.
	mayShareIncarnation bool
	// hasHeardOfLearner says that a report had flagHasLearner.
	hasHeardOfLearner bool
	// supersedingOperators have reported another disk's incarnation since the replica has caught up.
	supersedingOperators cluster.OperatorSet
	// promotionRequests holds each operator's latest request to the only voter.
	promotionRequests [cluster.OperatorCount]promotionRequest

	// minRecoveryTime is the argument of RequireRecoveryTime.
	minRecoveryTime uint64

	mayBeRolledBack bool
	// hasAdoptedTerm is set once enough reports have arrived. No Raft message is stepped before.
	hasAdoptedTerm bool
	// spentTerm is the last term in which the replica may have voted without remembering it.
	spentTerm uint64

	// catchUpTarget is the end of the leader's log at some time after this start.
	catchUpTarget   position
	catchUpTargetAt time.Duration
	hasCaughtUp     bool

	// needsNewID is set if peers rely on something that this ID did and the disk does not record.
	// The replica keeps its log, which is a valid Raft log, and joins again as a learner.
	needsNewID bool
	// isMoveDeferred is the argument of DeferMove.
	isMoveDeferred bool
	// isRemoved is set once peers confirm that a replica on another node has taken over.
	isRemoved bool
	backfill  backfillState
}

// report is a peer's answer to a poll.
type report struct {
	from       ID
	receivedAt time.Duration
	term       uint64
	last       position
	membership membership
	isRestored bool
	// isAbstaining says that the sender neither votes nor campaigns.
	isAbstaining bool
	// mayBeImage says that the sender's disk is unproven, and that it lacks the reports that would show it a later incarnation.
	mayBeImage bool
}

// RequireRecoveryTime says that a recovery with this RecoveryPlan.Time has been applied. The host calls it right after New.
func (r *Replica) RequireRecoveryTime(recoveryTime uint64) { r.minRecoveryTime = recoveryTime }

func (r *Replica) lacksAppliedRecovery(m *membership) bool { return m.recoveryTime < r.minRecoveryTime }

func (r *Replica) isRestored() bool {
	//guard:reject I8 sim.TestVotersFromBeforeAnAppliedRecoveryElectNoLeader only=lacksAppliedRecovery
	return r.mayBeRolledBack && (r.config.Trust == disk.TrustRestored || r.lacksAppliedRecovery(&r.membership))
}

func (r *Replica) isProven() bool {
	return r.config.Trust == disk.TrustProven && !r.isRestored() && !r.incarnations.isSuperseded
}

func (r *Replica) startRecovery(isNewID bool) {
	r.recoveryState = recoveryState{
		nonce:           r.random.Uint64(),
		startedAt:       r.now,
		nextPollAt:      r.now,
		minRecoveryTime: r.minRecoveryTime,
		mayBeRolledBack: !isNewID,
		hasAdoptedTerm:  isNewID,
	}
	if r.log.hardState.Term > 1 {
		r.MarkUnstable()
	}
	// A forgotten vote may still be on its way to a candidate that no reporter has heard from (rule 2).
	if r.mayBeRolledBack && r.config.Trust != disk.TrustProven {
		r.nextPollAt += voteLifetime
	}
}

// pollPeers asks for reports while the replica is recovering, joining or without a leader.
func (r *Replica) pollPeers() {
	isMember := r.membership.hasMember(r.id)
	if r.now < r.nextPollAt || r.durableRevision < r.ownRevision || !r.isActive() || r.role == raft.StateLeader || r.hasCaughtUp && isMember && r.leader != 0 {
		return
	}
	// A learner needs no reports to vote, and on a slow link they would displace the entries that it replays.
	isReplaying := !isMember && r.leader != 0 && r.catchUpTarget.index > r.log.lastIndex+maxCatchUpEntries
	if isReplaying && r.now < r.nextPollAt+replayPollDelay {
		return
	}
	r.nextPollAt = max(r.nextPollAt+pollInterval, r.now+pollInterval/2)
	announced := r.getAnnouncement()
	poll := message{kind: kindPoll, token: r.nonce, index: announced.number, hint: announced.token}
	isJoining := !isMember && !r.isReplaced
	poll.setFlag(flagJoin, isJoining && r.hasAdoptedTerm)
	poll.setFlag(flagAwaitingReports, !r.hasAdoptedTerm)
	for _, node := range r.listPeerNodes() {
		poll.to = newID(node, 0)
		r.send(&poll, false)
	}
	//guard:require I8 TestNewVoterInheritsIncarnationsFromAMajority only=hasInheritedIncarnations
	if r.hasCaughtUp && isJoining && r.leader != 0 && !r.membership.isJoint() && !r.isPromotionDeferred() && r.hasInheritedIncarnations() {
		r.requestPromotion()
	}
}

func (r *Replica) requestPromotion() {
	scope, current := r.getScope(), &r.membership
	//guard:require I3 sim.TestNodesWithoutTheApprovalSignNothingWithoutTheFreeze only=lacksRecoveryEntries
	if identity := r.config.FindIdentity(current.keys.Epoch); identity != nil && !r.lacksRecoveryEntries() {
		r.send(&message{
			kind: kindPromote, to: r.leader, index: current.generations[r.id.getSlot()],
			payload: ed25519.Sign(identity, current.getKeys(scope).Bind(current.buildPromotion(scope, r.id))),
		}, false)
	}
}

// DeferMove keeps a caught-up learner from replacing a voter on another node, or allows that again.
func (r *Replica) DeferMove(isDeferred bool) { r.isMoveDeferred = isDeferred }

func (r *Replica) isPromotionDeferred() bool {
	return r.isMoveDeferred && r.isOnOtherNode(r.membership.voters[r.id.getSlot()])
}

func (r *Replica) listPeerNodes() []cluster.NodeID {
	nodes := append(slices.Clone(r.host.ListReplicaNodes()), r.leader.Node(), r.membership.incoming.Node())
	for slot, voter := range r.membership.voters {
		nodes = append(nodes, voter.Node())
		for _, reported := range r.reports[slot].membership.voters {
			nodes = append(nodes, reported.Node())
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node cluster.NodeID) bool { return !node.IsValid() || node == r.config.Self })
}

func (r *Replica) handlePoll(m *message) {
	if m.hasFlag(flagJoin) {
		r.admitLearner(m.from)
	}
	// A leader never polls, so one that does has stepped down or restarted.
	r.CampaignIfLeader(m.from.Node())
	latest, isDurable := r.recordIncarnation(m)
	if !isDurable {
		return
	}
	last := r.log.getLastPosition()
	answer := message{
		kind: kindReport, to: m.from, token: m.token, commit: latest.number, hint: latest.token,
		term: r.term, index: last.index, logTerm: last.term, payload: r.membership.encode(),
	}
	if m.hasFlag(flagJoin) {
		answer.payload = append(r.encodeKnownIncarnations(), answer.payload...)
		answer.setFlag(flagMayBeImage, !r.hasAdoptedTerm && !r.isProven())
	}
	// An incarnation that too few operators have stored gets no fence, because they could not tell its original of it. So it must not catch up.
	isUnconfirmed := m.index != 0 && m.hasFlag(flagAwaitingReports)
	if !isUnconfirmed {
		r.raiseFence(m.from, m.index)
	}
	answer.setFlag(flagLeader, r.role == raft.StateLeader && last.term == r.term && !isUnconfirmed)
	//guard:effect I8 TestReportOfACopyIsNotOneOfThree
	answer.setFlag(flagRestored, r.isRestored())
	answer.setFlag(flagAbstaining, r.hasCopiedID() && !r.lacksAppliedRecovery(&r.membership))
	answer.setFlag(flagHasLearner, r.hasLearner())
	r.send(&answer, false)
}

func (r *Replica) handleReport(m *message) error {
	known, payload, err := cutIncarnations(m.payload)
	if err != nil {
		return err
	}
	reported, err := decodeMembership(payload)
	if err != nil || m.token != r.nonce || !r.acceptEcho(m) {
		return err
	}
	if !r.membership.hasVoter(r.id) {
		r.inheritIncarnations(&known, &reported)
	}
	received := report{
		from: m.from, receivedAt: r.now, term: m.term, last: position{m.logTerm, m.index}, membership: reported,
		isRestored: m.hasFlag(flagRestored), isAbstaining: m.hasFlag(flagAbstaining), mayBeImage: m.hasFlag(flagMayBeImage),
	}
	if m.hasFlag(flagLeader) && m.from == r.leader && m.term == r.term &&
		(r.catchUpTarget.term != m.term || r.now-r.catchUpTargetAt > catchUpLifetime) {
		r.catchUpTarget, r.catchUpTargetAt = received.last, r.now
	}
	r.hasHeardOfLearner = r.hasHeardOfLearner || m.hasFlag(flagHasLearner)
	if r.hasAdoptedTerm && r.leader == 0 {
		r.commitReportedChange(&received)
	}
	if slot := m.from.getSlot(); slot != r.id.getSlot() {
		r.heardUntil[slot] = r.now + reportLifetime
	}
	r.needsNewID = r.needsNewID || r.isLearnerBeforeRecovery(&reported) || m.hasFlag(flagLeader) && r.canReplaceCopiedID(&reported)
	if !r.isFromVoter(&received) {
		return nil
	}
	r.reports[m.from.getSlot()] = received
	if !r.hasAdoptedTerm {
		r.adoptReportedTerm()
	} else if r.leader == 0 {
		r.adoptTerm(m.term)
	}
	r.detectReplacement()
	return nil
}

// isLearnerBeforeRecovery reports whether the replica is a restarted learner, and reported is the membership of an
// offline recovery that it has not applied. The reports that it awaits may never arrive: the voters of an unfinished recovery
// do not exist until it has joined, and if it counts as restored, it needs a fourth operator.
func (r *Replica) isLearnerBeforeRecovery(reported *membership) bool {
	if r.hasAdoptedTerm || r.membership.hasMember(r.id) {
		return false
	}
	lacksRecovery := r.lacksAppliedRecovery(&r.membership) && !r.lacksAppliedRecovery(reported)
	if getMajority(reported.voters.count()) < cluster.Threshold {
		return lacksRecovery || reported.changedAt.term >= r.membership.changedAt.term+recoveryTermStep
	}
	// A voter that has yet to replay its promotion keeps its ID, which the quorum may need.
	return lacksRecovery && !reported.hasMember(r.id) && r.applied >= r.log.hardState.Commit
}

// isFromVoter reports whether the sender is its operator's voter, or has replaced the voter that
// this replica knows. A learner's report says nothing about earlier quorums. If the sender has missed its own
// promotion, a third operator's report must show it: that log then holds the entries before the promotion, which the sender's may lack.
func (r *Replica) isFromVoter(p *report) bool {
	slot := p.from.getSlot()
	showsPromotion := func(m *membership) bool {
		return m.hasVoter(p.from) && m.generations[slot] > r.membership.generations[slot]
	}
	if r.membership.hasVoter(p.from) || showsPromotion(&p.membership) {
		return true
	}
	for i := range r.reports {
		witness := &r.reports[i]
		isCounted := i != r.id.getSlot() && !witness.isRestored && r.now-witness.receivedAt <= reportLifetime
		if isCounted && i != slot && witness.membership.recoveryTime == r.membership.recoveryTime && showsPromotion(&witness.membership) {
			return true
		}
	}
	return false
}

// visitCurrentReports calls visit for the unexpired reports of other operators, and counts them.
func (r *Replica) visitCurrentReports(visit func(*report)) (count int) {
	for slot := range r.reports {
		p := &r.reports[slot]
		if p.from != 0 && slot != r.id.getSlot() && r.now-p.receivedAt <= reportLifetime && r.isFromVoter(p) {
			visit(p)
			count++
		}
	}
	return count
}

func (r *Replica) countHeardOperators() (count int) {
	for _, expiry := range r.heardUntil {
		if expiry != 0 && r.now <= expiry {
			count++
		}
	}
	return count
}

// voteMode says whether a replica votes, and whether its vote counts toward a quorum of three (rule 4 of
// recoveryState).
type voteMode uint8

const (
	voteWithheld voteMode = iota
	voteMarked
	voteUnmarked
)

// usesRaftRules reports whether the replica votes without regard to reports. A replica whose disk
// is proven does so after a second without a leader: otherwise a reporter that has the longest log
// but cannot be elected would block every election.
func (r *Replica) usesRaftRules() bool {
	//guard:require I8 sim.TestRolledBackNodeElectsNoLeader expect=replicas disagree
	//guard:require I8 sim.TestRandomRollbacksBetweenPartitions expect=replicas disagree
	return !r.mayBeRolledBack || r.isProven() && r.leaderlessTicks >= trustAnchorTicks
}

func (r *Replica) getVoteMode() voteMode {
	if r.usesRaftRules() {
		return voteUnmarked
	}
	voterCount := r.membership.voters.count()
	if voterCount == 0 {
		voterCount = cluster.OperatorCount
	}
	majority := getMajority(voterCount)
	switch hasEnoughReports := r.hasEnoughReports(voterCount); {
	//guard:reject I8 TestOriginalReturnsAfterItsCopyHasRun
	case r.hasCopiedID():
		return voteWithheld
	case hasEnoughReports && r.countAbstainingVoters() == cluster.OperatorCount-cluster.Threshold:
		return voteUnmarked
	case hasEnoughReports:
		return voteMarked
	// Two may not, so they suffice only if the anchor shows that nothing was rolled back. Then a
	// learner's counts too: it may be a voter that has not heard of its promotion.
	case r.countHeardOperators() >= majority-1 && r.isProven() && r.now-r.startedAt >= reportLifetime:
		return voteUnmarked
	default:
		return voteWithheld
	}
}

// hasEnoughReports implements rule 1 of recoveryState for a configuration of voterCount voters.
func (r *Replica) hasEnoughReports(voterCount int) bool {
	unrestoredCount, reportCount := 0, 0
	r.visitCurrentReports(func(p *report) {
		//guard:reject I8 TestImageCountsNoReportOfAReplacedVoter
		if !r.isProven() && r.isReportedAsReplaced(p) {
			return
		}
		reportCount++
		//guard:reject I8 sim.TestNodesWithAnAppliedRecoveryJoinNoEarlierLog only=lacksAppliedRecovery
		isRestored := p.isRestored || r.lacksAppliedRecovery(&p.membership)
		if !isRestored {
			unrestoredCount++
		}
	})
	// The configuration in a backup may be the smaller one of an unfinished offline recovery.
	//guard:reject I8 TestThreeCopiesAwaitReportsAlthoughAllVotersReport
	if r.isRestored() {
		return unrestoredCount >= cluster.Threshold
	}
	// Three reports of four include another member of every quorum that this replica was in.
	requiredCount := min(voterCount-getMajority(voterCount)+1, voterCount-1)
	return unrestoredCount >= requiredCount || reportCount >= voterCount-1 && 1+unrestoredCount >= cluster.Threshold
}

// supportsCandidate reports whether the replica may vote for a log that ends at last, its own
// included. The library compares that log with the replica's own.
func (r *Replica) supportsCandidate(last position) bool {
	//guard:reject I8 sim.TestRecoveryFinishesAfterAPowerLossDuringTheExpansion group=expansion
	if r.findPendingExpansion() != 0 {
		return false
	}
	if r.usesRaftRules() {
		return !r.mayBeRolledBack || r.echoingOperators.Len() >= getMajority(r.membership.voters.count())-1
	}
	isBehind := false
	r.visitCurrentReports(func(p *report) { isBehind = isBehind || !p.isAbstaining && last.isBehind(p.last) })
	return !isBehind && r.getVoteMode() != voteWithheld
}

// adoptReportedTerm starts to step Raft messages once enough reports are current.
func (r *Replica) adoptReportedTerm() {
	if r.getVoteMode() == voteWithheld {
		return
	}
	// The reports of rule 1 include one of an image's reporters, and all have echoed this incarnation, so a higher number overtakes no image.
	// The voters of an unfinished offline recovery may need no report, which proves nothing.
	if r.mayShareIncarnation && r.echoingOperators.Len() >= cluster.Threshold-1 {
		r.replaceIncarnation(r.incarnations.own.number)
		r.nextPollAt = r.now
		return
	}
	term := r.term
	r.visitCurrentReports(func(p *report) { term = max(term, p.term) })
	r.adoptTerm(term)
	r.hasAdoptedTerm, r.spentTerm = true, r.term
	if r.getCampaignRank() == 0 || r.isOnlyCandidate() {
		r.campaign()
	}
}

// isOnlyCandidate reports whether the reporters need this replica's vote, and cannot get it because their
// logs are behind. Waiting for one of them to campaign would only prolong the outage.
func (r *Replica) isOnlyCandidate() bool {
	areAllBehind, own := true, r.log.getLastPosition()
	reportCount := r.visitCurrentReports(func(p *report) { areAllBehind = areAllBehind && p.last.isBehind(own) })
	return areAllBehind && reportCount < getMajority(r.membership.voters.count())
}

// commitReportedChange commits a membership change that a peer has applied and this log holds.
// Without a leader to announce it, replicas could otherwise wait for votes of a replaced voter.
func (r *Replica) commitReportedChange(p *report) {
	change := p.membership.changedAt
	if r.log.contains(change) {
		r.commitWithoutLeader(p.from, change.index)
	}
}

// commitWithoutLeader raises the commit index to index, on the word of the replica from.
func (r *Replica) commitWithoutLeader(from ID, index uint64) {
	if index > r.node.BasicStatus().GetCommit() && index <= r.commitLimit {
		// A heartbeat is the library's only way to raise the commit index.
		r.stepLibrary(&message{kind: kindHeartbeat, from: from, to: r.id, term: r.term, commit: index})
		r.forgetLeader()
	}
}

// detectReplacement retires this ID once cluster.Threshold operators report one successor. A voter
// that missed its replacement learns of it this way. One that has applied it waits for the reports
// too, because until then peers may need its vote in the joint configuration.
func (r *Replica) detectReplacement() {
	slot := r.id.getSlot()
	minGeneration := r.membership.generations[slot]
	if r.membership.hasMember(r.id) {
		minGeneration++
	} else if !r.isReplaced {
		return
	}
	var successors []ID
	for i := range r.reports {
		if reported := &r.reports[i].membership; reported.generations[slot] >= minGeneration && !reported.hasMember(r.id) {
			successors = append(successors, reported.voters[slot])
		}
	}
	slices.Sort(successors)
	// Of at most five sorted values, one that occurs three times is the third.
	if len(successors) < cluster.Threshold {
		return
	}
	successor := successors[cluster.Threshold-1]
	if len(slices.DeleteFunc(successors, func(id ID) bool { return id != successor })) < cluster.Threshold {
		return
	}
	// The host archives only applied entries, and compares its head with the peers' only after the replay.
	if r.isOnOtherNode(successor) && r.applied < r.log.hardState.Commit {
		return
	}
	r.logger.Info("replica was replaced", "id", r.id, "successor", successor)
	//guard:require I8 TestReplicaThatMissedARecoveryJoinsAgainInsteadOfLeaving sim.TestReplicaFromBeforeARecoveryIsNotRetired only=hasMissedRecovery
	r.isRemoved = r.isOnOtherNode(successor) && !r.hasMissedRecovery()
	if r.needsNewID = !r.isRemoved; r.isRemoved {
		//guard:effect I8 TestRemovedReplicaAppliesTheEntriesUpToItsRemoval
		r.startBackfill(successor)
	}
}

// hasMissedRecovery reports whether two operators report a later offline recovery than the replica knows. Its log may then
// be the only record of dropped entries, so it must not be deleted. As a learner it catches up only if it has none.
func (r *Replica) hasMissedRecovery() bool {
	reportCount := 0
	for i := range r.reports {
		reported, own := &r.reports[i].membership, &r.membership
		if cmp.Or(cmp.Compare(reported.recoveryTime, own.recoveryTime), cmp.Compare(reported.recoveryIndex, own.recoveryIndex)) > 0 {
			reportCount++
		}
	}
	return reportCount >= cluster.Threshold-1
}

// updateCaughtUp ends recovery once the replica has applied everything that the leader held after
// this start, which includes all that this ID can have acknowledged before.
func (r *Replica) updateCaughtUp() {
	//guard:reject I8 sim.TestNodesWithAnAppliedRecoveryJoinNoEarlierLog
	if r.lacksAppliedRecovery(&r.membership) {
		return
	}
	target := r.catchUpTarget
	if r.isEstablishedLeader() || target.index != 0 && r.applied >= target.index && r.appliedTerm >= target.term {
		if r.incarnations.isSuperseded {
			r.incarnations.isSuperseded, r.ownRevision = false, r.reviseIncarnations()
		}
		// A crash must not make a replica superseded again once it counts as recovered.
		if r.durableRevision >= r.ownRevision {
			r.markAnnounced()
			r.hasCaughtUp, r.mayBeRolledBack = true, false
			r.nextPollAt = r.now
		}
	}
}
