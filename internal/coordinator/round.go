package coordinator

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/ledger"
	"github.com/cuvane/cuvane/internal/peers"
	"github.com/cuvane/cuvane/internal/signer"
	"github.com/cuvane/cuvane/internal/wire"
)

const (
	// maxLiveRounds bounds the rounds of one payment whose replies are still accepted.
	maxLiveRounds = 4
	// minRoundTimeout and maxRoundTimeout bound the wait before a round is hedged with another.
	minRoundTimeout = 50 * time.Millisecond
	maxRoundTimeout = 600 * time.Millisecond
	// avoidDuration is how long an operator that abstained or timed out is chosen only as a last resort.
	avoidDuration = 250 * time.Millisecond
	// suspectAvoidDuration is the same for a signer whose share seems wrong, but cannot be proved so.
	suspectAvoidDuration = time.Hour
	// immediateRetryLimit is the number of attempts after which an abstention waits for the timeout.
	immediateRetryLimit = 4
)

// round is one attempt to sign with three signers and fresh nonces. Its shares are masked, so a
// round that is not sealed can never become a signature, and any number may run at once.
type round struct {
	evaluation *ledger.Evaluation
	startedAt  time.Duration
	// The arrays are in ascending order of operator.
	signers  [cluster.Threshold]cluster.NodeID
	requests [cluster.Threshold]wire.SignRequest
	replies  [cluster.Threshold]*wire.SignReply
}

func (c *Coordinator) getScheme(p *payment) scheme {
	return c.service.schemes[signer.GetGroup(p.evaluation.Chain)]
}

// computeTimeout returns how long to wait for the answers to a payment's current step.
func (c *Coordinator) computeTimeout(p *payment) time.Duration {
	timeout := minRoundTimeout + 3*c.roundLatency[signer.GetGroup(p.evaluation.Chain)]
	if own := c.service.config.Peers.GetView().GetPeer(c.service.config.Self); own != nil {
		timeout += own.Status.QuorumRoundTrip
	}
	return min(timeout*time.Duration(max(1, p.attemptCount)), maxRoundTimeout)
}

// startRound starts a payment's first round, or hedges its latest one.
func (c *Coordinator) startRound(p *payment) {
	if len(p.rounds) > 0 {
		latest := p.rounds[len(p.rounds)-1]
		if c.service.config.Peers.GetView().AreConnected(latest.signers[:]) && !c.getScheme(p).reserveHedge(c.now) {
			return // the next tick tries again
		}
		for i, node := range latest.signers {
			if latest.replies[i] == nil {
				c.avoid(node)
			}
		}
	}
	next := &round{evaluation: p.evaluation, startedAt: c.now}
	criteria := signerCriteria{scheme: c.getScheme(p), index: p.evaluation.Index, confirmed: p.keys.Confirmed, maxRoundTrip: math.MaxInt64}
	signers, isReady := c.prepareRound(&criteria, next)
	if !isReady {
		return // the deadline has passed, so the next tick tries again
	}
	c.addRound(p, next)
	c.sendRound(next, wire.SignRequest{
		Payment: p.open.ID, Index: p.evaluation.Index, Signers: signers, IsVerified: p.verified == p.evaluation.Request,
	})
}

// addRound makes next the payment's latest round, and starts its timeout.
func (c *Coordinator) addRound(p *payment, next *round) {
	if len(p.rounds) > 0 {
		c.service.Counters.Hedges.Add(1)
	}
	p.rounds = append(p.rounds[max(0, len(p.rounds)-maxLiveRounds+1):], next)
	p.attemptCount++
	p.deadline = c.now + c.computeTimeout(p)
}

// sendRound gives a prepared round the next ID, completes its requests from common, and sends them.
func (c *Coordinator) sendRound(next *round, common wire.SignRequest) {
	c.service.Counters.Rounds.Add(1)
	c.lastID++
	for i, node := range next.signers {
		request := &next.requests[i]
		common.Round, common.NonceID, common.Parameters = c.lastID, request.NonceID, request.Parameters
		*request = common
		c.service.config.Network.Send(node, c.config.Shard, request)
	}
}

// signerCriteria is what the choice of a round's signers depends on.
type signerCriteria struct {
	scheme scheme
	// A signer counts as behind if it has not acknowledged index, or is further away than maxRoundTrip.
	index        uint64
	maxRoundTrip time.Duration
	// confirmed holds the operators that have verified their key shares.
	confirmed cluster.OperatorSet
}

// prepareRound picks the best three signers that have precomputed material. It prefers to wait for that
// material over turning to signers with a higher penalty, which may well be down.
func (c *Coordinator) prepareRound(criteria *signerCriteria, next *round) (_ cluster.OperatorSet, isReady bool) {
	eligible, maxPenalty := cluster.AllOperators&^c.service.config.Bans.Get(), uint32(math.MaxUint32)
	for {
		signers, penalty := c.chooseSigners(criteria, eligible)
		if !signers.IsQuorum() || penalty > maxPenalty {
			return 0, false
		}
		for operator := range signers.All() {
			next.signers[signers.Rank(operator)] = c.status.Voters[operator-1]
		}
		unready := criteria.scheme.prepare(next)
		if unready == 0 {
			return signers, true
		}
		eligible, maxPenalty = eligible&^unready, penalty
	}
}

// chooseSigners returns up to three of the eligible operators, and the highest penalty among them. It
// prefers this node, and then those that have already acknowledged the evaluation's entry: they can
// sign at once, and having been first they are the nearest and least loaded. Ties are broken at random.
// For an interactive scheme it returns the best three that reach each other, if there are any.
func (c *Coordinator) chooseSigners(criteria *signerCriteria, eligible cluster.OperatorSet) (signers cluster.OperatorSet, penalty uint32) {
	const (
		penaltyRemote uint32 = 1 << (iota + 8)
		penaltyBehind
		// An operator that has not confirmed its key share yet verifies it when asked, or abstains.
		penaltyUnconfirmed
		penaltyAvoided
		penaltySilent
	)
	view, random := c.service.config.Peers.GetView(), c.config.Random.Uint64()
	// A rank holds the penalties, above five random bits, above the operator.
	ranks := make([]uint32, 0, cluster.OperatorCount)
	for operator := range eligible.All() {
		peer := view.GetPeer(c.status.Voters[operator-1])
		if peer == nil {
			continue
		}
		rank := uint32(random>>(8*operator))&0xf8 | uint32(operator)
		if peer.ID != c.service.config.Self {
			rank |= penaltyRemote
			if c.status.Match[operator-1] < criteria.index || peer.RoundTrip > criteria.maxRoundTrip {
				rank |= penaltyBehind
			}
		}
		if !criteria.confirmed.Contains(operator) {
			rank |= penaltyUnconfirmed
		}
		if c.now < c.avoidedUntil[operator-1] {
			rank |= penaltyAvoided
		}
		if !peer.IsResponsive || !view.HasCorrectClock(peer) {
			rank |= penaltySilent
		}
		ranks = append(ranks, rank)
	}
	slices.Sort(ranks)
	if criteria.scheme.isInteractive() {
		ranks = c.findConnectedRanks(view, ranks)
	}
	for _, rank := range ranks[:min(len(ranks), cluster.Threshold)] {
		signers, penalty = signers.With(cluster.Operator(rank&7)), rank&^(penaltyBehind-1)
	}
	return signers, penalty
}

// findConnectedRanks returns the first three of the sorted ranks whose nodes reach each other, or else ranks.
func (c *Coordinator) findConnectedRanks(view *peers.View, ranks []uint32) []uint32 {
	getVoter := func(index int) cluster.NodeID { return c.status.Voters[ranks[index]&7-1] }
	for k := range ranks {
		for j := range k {
			for i := range j {
				if view.AreConnected([]cluster.NodeID{getVoter(i), getVoter(j), getVoter(k)}) {
					return []uint32{ranks[i], ranks[j], ranks[k]}
				}
			}
		}
	}
	return ranks
}

func (c *Coordinator) avoid(node cluster.NodeID) {
	c.avoidedUntil[node.Operator()-1] = max(c.avoidedUntil[node.Operator()-1], c.now+avoidDuration)
}

// HandleDisconnect restarts the rounds that wait for a node whose connection has closed.
func (c *Coordinator) HandleDisconnect(node cluster.NodeID) {
	for _, p := range c.ordered {
		if p.phase == phaseSigning && len(p.rounds) > 0 {
			latest := p.rounds[len(p.rounds)-1]
			if rank := slices.Index(latest.signers[:], node); rank >= 0 && latest.replies[rank] == nil {
				c.abandonRound(p, len(p.rounds)-1)
			}
		}
	}
}

// abandonRound drops a round that cannot finish, and replaces it at once if it was the latest.
func (c *Coordinator) abandonRound(p *payment, index int) {
	p.rounds = slices.Delete(p.rounds, index, index+1)
	if index == len(p.rounds) && p.attemptCount < immediateRetryLimit {
		p.deadline = c.now
		c.markChanged(p)
	}
}

// HandleSignReply takes a signer's answer. A disagreement aborts the payment: no other signers are
// asked. An abstention ends only the round.
func (c *Coordinator) HandleSignReply(from cluster.NodeID, reply *wire.SignReply) {
	if p := c.payments[reply.Payment]; p != nil {
		c.handleRoundReply(p, from, reply)
	} else if reply.Payment == 0 {
		c.handleEarlyReply(from, reply)
	}
}

func (c *Coordinator) handleRoundReply(p *payment, from cluster.NodeID, reply *wire.SignReply) {
	if p.phase != phaseSigning {
		return
	}
	index := slices.IndexFunc(p.rounds, func(r *round) bool { return r.requests[0].Round == reply.Round })
	if index < 0 {
		return
	}
	answered := p.rounds[index]
	rank := slices.Index(answered.signers[:], from)
	switch {
	case rank < 0 || answered.replies[rank] != nil:
	case reply.Verdict == wire.VerdictAbstain:
		c.service.Counters.Abstentions.Add(1)
		c.avoid(from)
		c.abandonRound(p, index)
	case reply.Verdict == wire.VerdictObject:
		c.proposeAbort(p, from.Operator(), reply.Objection)
	case reply.Digest != p.evaluation.Digest:
		c.proposeAbort(p, from.Operator(), fmt.Sprintf("its approval digest is %x, not %x", reply.Digest, p.evaluation.Digest))
	default:
		answered.replies[rank] = reply
		if !slices.Contains(answered.replies[:], nil) && !c.proposeSeal(p, answered) {
			c.abandonRound(p, index)
		}
	}
}

func (c *Coordinator) proposeAbort(p *payment, objector cluster.Operator, objection string) {
	abort := wire.Abort{Payment: p.open.ID, Digest: p.evaluation.Digest, Objector: objector, Message: objection}
	c.proposer.add(wire.AppendAbort(c.proposer.commands, abort))
	c.setPhase(p, phaseProposed)
	p.rounds = nil
}

// proposeSeal appends the seal of a round that all three signers approved. It reports false if their
// replies do not fit together.
func (c *Coordinator) proposeSeal(p *payment, finished *round) bool {
	id := signer.GetGroup(p.evaluation.Chain)
	seal := wire.Seal{
		Payment: p.open.ID, Digest: p.evaluation.Digest, Signers: finished.requests[0].Signers,
		R: c.getScheme(p).combineNonces(&finished.replies),
	}
	for _, reply := range finished.replies {
		var err error
		if seal.Masked, err = id.Add(seal.Masked, reply.Masked); err != nil || seal.R == nil {
			return false
		}
	}
	if average := &c.roundLatency[id]; *average == 0 {
		*average = c.now - finished.startedAt
	} else {
		*average += (c.now - finished.startedAt - *average) / 8
	}
	c.proposer.add(wire.AppendSeal(c.proposer.commands, seal))
	c.setPhase(p, phaseProposed)
	p.rounds = append(p.rounds[:0], finished)
	return true
}
