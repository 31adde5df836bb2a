package coordinator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

const (
	// suspectAvoidDuration is how long a signer whose share seems wrong, but cannot be proved so, is chosen
	// only as a last resort.
	suspectAvoidDuration = time.Hour
	// A voter is slow if its latency exceeds twice the median by slowMargin, which is about what it takes to
	// run the fork check for a plain mask share.
	slowMargin = replica.TickInterval
	// quietTimeout is a tick more than the period at which a follower answers heartbeats, and one for jitter. A node counts as
	// responsive for five times as long, and a direct round with a signer that has just failed costs six one-way delays more.
	quietTimeout = 4 * replica.TickInterval
	// scoreSpread is the relative difference in latency up to which two voters share rounds.
	scoreSpread = 0.25
	// maxFailureCount is the number of a signer's failures in one block that lower its rank.
	maxFailureCount = 3
	// A leader starts to leave rounds to three followers when it is toleratedExcessPercent busier than they and than
	// minRelievingPercent, and leaves them all at twice that.
	toleratedExcessPercent, minRelievingPercent = 8, 50
)

// signerCriteria is what the choice of a round's signers depends on.
type signerCriteria struct {
	scheme scheme.ID
	// mayBeDirect says that the round becomes direct if it gets fixed nonces. keyEpoch is then that of its keys.
	mayBeDirect bool
	keyEpoch    api.KeyEpoch
	// confirmed holds the operators that have verified their key shares.
	confirmed cluster.OperatorSet
	// failureCounts is the block's.
	failureCounts [cluster.OperatorCount]uint8
	// evaluationAge is the time since this node applied the block's entry at evaluationIndex, or zero.
	evaluationAge   time.Duration
	evaluationIndex uint64
}

// prepareRound picks the best three of candidates that have precomputed material. It prefers to wait for that
// material over turning to signers with a higher penalty, which may well be down.
func (c *Coordinator) prepareRound(criteria *signerCriteria, candidates cluster.OperatorSet, next *round) (_ cluster.OperatorSet, isReady bool) {
	eligible, maxPenalty := candidates&^c.service.config.Bans.Get(), uint32(math.MaxUint32)
	for {
		signers, penalty := c.chooseSigners(criteria, eligible)
		if !signers.IsQuorum() || penalty > maxPenalty {
			return 0, false
		}
		next.signers = c.listSignerNodes(signers)
		unready := c.service.protocols[criteria.scheme].prepareRound(criteria, next)
		if unready == 0 {
			next.hasSlowSigner = signers&c.ranking.slow != 0
			return signers, true
		}
		eligible, maxPenalty = eligible&^unready, penalty
	}
}

func (c *Coordinator) listSignerNodes(signers cluster.OperatorSet) (nodes [cluster.Threshold]cluster.NodeID) {
	for operator := range signers.All() {
		nodes[signers.Rank(operator)] = c.status.Voters[operator-1]
	}
	return nodes
}

// A rank is an integer that orders signers, best first. From the most significant bit down, it holds the
// penalty flags, a latency score in microseconds, and the operator's number.
const (
	scoreShift              = 3
	penaltyUnhealthy uint32 = 1 << (iota + 23)
	// An operator that has not confirmed its key share yet verifies it when asked, or abstains.
	penaltyUnconfirmed
	penaltyDepletedPool
	penaltySuspect
	// penaltyFailure is multiplied by the failure count, which takes two bits.
	penaltyFailure
	_
	penaltySilent
)

// ranking is the part of the voters' ranks that is the same for all blocks.
type ranking struct {
	isCurrent bool
	// ranks is zero for an operator whose voter is not connected.
	ranks [cluster.OperatorCount]uint32
	// slow holds the voters that are far slower than the median one.
	slow cluster.OperatorSet
	// quiet holds the voters that have sent nothing for quietTimeout.
	quiet cluster.OperatorSet
	// fastVoterCount is the number of voters that answer seals about as soon as the median one.
	fastVoterCount int
}

// getRanking ranks the voters once in a Process, so that its rounds form batches at the same signers.
//
// A voter's score is its latency times a random factor. Voters of about equal latency thus share the rounds,
// and each gets fewer as its queues grow. This node's factor is that of chooseOwnFactor.
func (c *Coordinator) getRanking() *ranking {
	if c.ranking.isCurrent {
		return &c.ranking
	}
	c.ranking = ranking{isCurrent: true}
	var latencies [cluster.OperatorCount]time.Duration
	for i := range latencies {
		latencies[i] = c.latencies[i].getLatency(c.now)
	}
	sorted, view, self := latencies, c.service.config.Peers.GetView(), c.service.config.Self
	slices.Sort(sorted[:])
	for operator := range cluster.AllOperators.All() {
		peer, latency, rank := view.GetPeer(c.status.Voters[operator-1]), latencies[operator-1], uint32(operator)
		if peer == nil {
			continue
		}
		isFast := latency <= 2*sorted[cluster.Threshold-1]+slowMargin
		isUnhealthy := view.GetShard(c.config.Shard).SelectHealthier(peer.Status.Health).Len() >= cluster.Threshold
		if c.isQuiet(peer.ID) {
			//guard:effect I7 sim.TestQuietVotersGetNoDirectRound group=quiet
			c.ranking.quiet = c.ranking.quiet.With(operator)
		}
		if isUnhealthy && peer.ID != self || c.ranking.quiet.Contains(operator) || c.now < c.avoidedUntil[operator-1] {
			rank |= penaltyUnhealthy
		}
		if !isFast || isUnhealthy && peer.Status.Health >= peerproto.HealthSlow {
			c.ranking.slow = c.ranking.slow.With(operator)
		}
		if c.now < c.suspectedUntil[operator-1] {
			rank |= penaltySuspect
		}
		isCaughtUp := peer.ID == self || view.GetShard(c.config.Shard).CaughtUp.Contains(operator)
		if !peer.IsResponsive || !isCaughtUp || !view.HasCorrectClock(peer) {
			rank |= penaltySilent
		} else if isFast {
			c.ranking.fastVoterCount++
		}
		var factor float64
		if peer.ID == self {
			factor = c.chooseOwnFactor(view, peer)
		} else {
			factor = 1 + scoreSpread*c.config.Random.Float64()
		}
		c.ranking.ranks[operator-1] = rank | uint32(factor*float64(max(latency, peer.RoundTrip).Microseconds()))<<scoreShift
	}
	return &c.ranking
}

// chooseOwnFactor usually prefers this node, which needs no message and has verified the agents' signatures already. But a
// node that leads most of the load saturates first, and a share is a fifth of its work (journal/cpu-in-small-steps.md).
func (c *Coordinator) chooseOwnFactor(view *peers.View, own *peers.Peer) float64 {
	const preferredFactor, avoidedFactor = 0.5, 2
	percents := make([]int, 0, cluster.OperatorCount)
	for _, voter := range c.status.Voters {
		if peer := view.GetPeer(voter); peer != nil && peer != own && peer.IsResponsive {
			percents = append(percents, int(peer.Status.BusyPercent))
		}
	}
	if slices.Sort(percents); len(percents) >= cluster.Threshold {
		excess := int(own.Status.BusyPercent) - max(percents[cluster.Threshold-1], minRelievingPercent) - toleratedExcessPercent
		if excess > 0 && c.config.Random.IntN(toleratedExcessPercent) < excess {
			return avoidedFactor
		}
	}
	return preferredFactor
}

func (c *Coordinator) isQuiet(voter cluster.NodeID) bool {
	return voter != c.service.config.Self && c.now-c.config.HeardAt[voter.Operator()-1] > quietTimeout
}

// chooseSigners returns the best three eligible operators that can sign together, or none, and their highest penalty.
// Any other round would fail, and in an interactive scheme only after it has used pooled correlations.
func (c *Coordinator) chooseSigners(criteria *signerCriteria, eligible cluster.OperatorSet) (signers cluster.OperatorSet, penalty uint32) {
	depleted := c.service.config.Peers.GetView().GetDepletedOperators(criteria.scheme, c.config.Shard)
	suspects := c.getAvoidedSuspects(criteria, depleted)
	ranks := make([]uint32, 0, cluster.OperatorCount)
	for operator := range eligible.All() {
		rank := c.getRanking().ranks[operator-1]
		if rank == 0 {
			continue
		}
		if !criteria.confirmed.Contains(operator) {
			rank |= penaltyUnconfirmed
		}
		if depleted.Contains(operator) {
			rank |= penaltyDepletedPool
		}
		failureCount := criteria.failureCounts[operator-1]
		if criteria.scheme.IsInteractive() && c.isReportOverdue(c.status.Voters[operator-1], criteria) {
			failureCount = max(failureCount, 1) // A round with it would wait for its log.
		}
		// A signer that is only distant still works, so it precedes the suspects.
		isPreferred := suspects != 0 && !suspects.Contains(operator) && c.latencies[operator-1].getLatency(c.now) < maxTimeout
		if c.ranking.slow.Contains(operator) && !isPreferred || rank&penaltySuspect != 0 {
			failureCount = max(failureCount, maxFailureCount-1) // One failure may have been another signer's fault.
		}
		if suspects.Contains(operator) && failureCount < maxFailureCount { // Once the counts saturate, any signer may be the one that works.
			// It ranks after a signer whose rounds were hedged twice, which may only have slowed down.
			rank, failureCount = rank|penaltySuspect, max(failureCount, maxFailureCount-1)
		}
		ranks = append(ranks, rank|uint32(failureCount)*penaltyFailure)
	}
	slices.Sort(ranks)
	for _, rank := range c.findCompatibleRanks(criteria.scheme, ranks) {
		signers, penalty = signers.With(cluster.Operator(rank&7)), rank&^(penaltyUnconfirmed-1)
	}
	return signers, penalty
}

// findCompatibleRanks returns the first three of the sorted ranks whose nodes can sign together, or nil: their bans
// allow it and, for an interactive scheme, they reach each other. It overwrites ranks.
func (c *Coordinator) findCompatibleRanks(id scheme.ID, ranks []uint32) []uint32 {
	view, self := c.service.config.Peers.GetView(), c.service.config.Self.Operator()
	getVoter := func(index int) cluster.NodeID { return c.status.Voters[ranks[index]&7-1] }
	for k := range ranks {
		for j := range k {
			for i := range j {
				nodes := []cluster.NodeID{getVoter(i), getVoter(j), getVoter(k)}
				signers := cluster.NewOperatorSet(nodes[0].Operator(), nodes[1].Operator(), nodes[2].Operator())
				if view.GetShard(c.config.Shard).Signers.AllowsRound(self, signers) && (!id.IsInteractive() || view.AreConnected(nodes)) {
					return append(ranks[:0], ranks[i], ranks[j], ranks[k])
				}
			}
		}
	}
	return nil
}

// blameSigners returns the signers for which a round has timed out. One signer of an interactive scheme holds
// up all three, so if some of those without a reply have turned slow since its start, it returns only these.
// Otherwise it returns those for which this node's own session waits, or else those that have not reported the
// block's entry as applied, if there are any.
func (c *Coordinator) blameSigners(r *round) (blamed cluster.OperatorSet, areSlow bool) {
	var awaited, lagging cluster.OperatorSet
	for i, node := range r.signers {
		if r.replies[i] != nil {
			continue
		}
		blamed = blamed.With(node.Operator())
		if r.block.scheme.IsInteractive() && c.isLagging(node, r.block.index) {
			//guard:effect I7 TestLaggingSignerIsBlamedIfNoAwaitedSignerIsKnown
			lagging = lagging.With(node.Operator())
		}
	}
	if quiet := blamed & c.getRanking().quiet; quiet != 0 && r.isDirect() {
		return quiet, true
	}
	if slow := blamed & c.getRanking().slow; slow != 0 && !r.hasSlowSigner {
		return slow, true
	}
	if r.block.scheme.IsInteractive() {
		//guard:effect I7 sim.TestBaseRoundsAvoidTwoSilentSigners
		awaited = blamed & c.service.config.FindAwaitedSigners(c.config.Shard, &r.requests[0])
	}
	return cmp.Or(awaited, lagging, blamed), false
}

// isLagging reports whether node is another node that has not reported index as applied.
func (c *Coordinator) isLagging(node cluster.NodeID, index uint64) bool {
	reported := c.service.config.Peers.GetView().FindShardStatus(node, c.config.Shard)
	return node != c.service.config.Self && (reported == nil || reported.Applied < index)
}

// isReportOverdue reports whether node has not reported the block's entry as applied, although it has had the time or is quiet.
func (c *Coordinator) isReportOverdue(node cluster.NodeID, criteria *signerCriteria) bool {
	peer := c.service.config.Peers.GetView().GetPeer(node)
	return peer != nil && (criteria.evaluationAge >= peers.StatusInterval+peer.RoundTrip || c.isQuiet(node)) && c.isLagging(node, criteria.evaluationIndex)
}

// recordSignerFailure lowers the rank of a signer that sent no share in r: briefly for all blocks, and for r's
// until it ends, because its next round may start much later.
func (c *Coordinator) recordSignerFailure(r *round, operator cluster.Operator) {
	c.latencies[operator-1].addSample(c.now, min(c.computeRoundTimeout(r.block), maxTimeout))
	c.ranking.isCurrent = false
	if !r.failed.Contains(operator) {
		r.failed = r.failed.With(operator)
		r.block.failureCounts[operator-1] = min(r.block.failureCounts[operator-1]+1, maxFailureCount)
	}
}

// recordRoundFailure is recordSignerFailure for a failure whose cause is unknown: it counts against all signers but this node.
func (c *Coordinator) recordRoundFailure(r *round) {
	for operator := range (r.requests[0].Signers.Without(c.service.config.Self.Operator()) &^ r.failed).All() {
		c.recordSignerFailure(r, operator)
	}
}

// demoteUnblamedSigner ranks a signer of r after all other available operators, once each of them has been blamed and it has not.
// It could otherwise sign in every round, and stall the third signer by withholding its messages from that one alone.
func (c *Coordinator) demoteUnblamedSigner(r *round) {
	var unblamed cluster.OperatorSet
	others := c.getAvailableSigners().Without(c.service.config.Self.Operator())
	for operator := range others.All() {
		if r.block.failureCounts[operator-1] == 0 {
			unblamed = unblamed.With(operator)
		}
	}
	if unblamed.Len() == 1 && others.Len() >= cluster.Threshold {
		for operator := range (unblamed & r.requests[0].Signers).All() {
			r.block.failureCounts[operator-1] = maxFailureCount - 1
		}
	}
}
