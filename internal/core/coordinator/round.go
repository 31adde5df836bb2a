package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// maxLiveRounds bounds the rounds of one payment whose replies are still accepted.
	maxLiveRounds = 4
	// immediateRetryLimit is the number of attempts after which an abstention waits for the timeout.
	immediateRetryLimit = 6
	// signerPollInterval is how often a payment looks for signers of an interactive scheme while it finds none.
	signerPollInterval = 40 * time.Millisecond
)

// round is one attempt to sign with three signers and fresh nonces. Its shares are masked, so a
// round that is not sealed can never become a signature, and any number may run at once.
type round struct {
	evaluation *ledger.Evaluation
	startedAt  time.Duration
	// failed holds the signers that are counted in the payment's failureCounts for this round.
	failed cluster.OperatorSet
	// hasSlowSigner says that a signer was chosen although it was slow, for lack of a better one.
	hasSlowSigner bool
	// The arrays are in ascending order of operator.
	signers  [cluster.Threshold]cluster.NodeID
	requests [cluster.Threshold]peerproto.SignRequest
	replies  [cluster.Threshold]*peerproto.SignReply
}

// startRound starts a payment's first round, or hedges its latest one.
func (c *Coordinator) startRound(p *payment) {
	budget, hedgeCost := &c.service.hedgeBudgets[p.getScheme()], time.Duration(0)
	if len(p.rounds) > 0 {
		latest := p.rounds[len(p.rounds)-1]
		blamed, areSlow := c.blameSigners(p, latest)
		hedgeCost = c.computeHedgeCost(p.getScheme(), latest, areSlow)
		if !budget.canAfford(hedgeCost, c.now) {
			return // the deadline has passed, so the next tick tries again
		}
		for operator := range blamed.All() {
			c.recordSignerFailure(p, latest, operator)
		}
	}
	next := &round{evaluation: p.evaluation, startedAt: c.now}
	criteria := signerCriteria{
		scheme: p.getScheme(), confirmed: p.keys.Confirmed, failureCounts: p.failureCounts,
		evaluationAge: c.now - p.phaseStartedAt, evaluationIndex: p.evaluation.Index,
	}
	signers, isReady := c.prepareRound(&criteria, next)
	// The first retry is not limited, because an early round often fails only for being early.
	isRepeated := criteria.scheme.UsesStock() && signers == p.abandonedSigners && p.attemptCount > 1
	if !isReady || isRepeated && !budget.allowRetry(signers, p.abandonedAt, c.now) {
		if criteria.scheme.IsInteractive() {
			p.deadline = c.now + signerPollInterval
		}
		return
	}
	budget.spend(hedgeCost, c.now)
	c.addRound(p, next)
	c.sendRound(next, peerproto.SignRequest{
		Payment: p.open.ID, Index: p.evaluation.Index, Signers: signers, Verified: p.verified,
	})
}

// addRound makes next the payment's latest round, and starts its timeout.
func (c *Coordinator) addRound(p *payment, next *round) {
	if len(p.rounds) > 0 {
		c.service.Counters.Hedges.Add(1)
	}
	if len(p.rounds) == maxLiveRounds {
		c.dropRound(p, 0)
	}
	p.rounds, p.abandonedSigners = append(p.rounds, next), 0
	p.attemptCount++
	p.deadline = c.now + c.computeTimeout(p)
}

// sendRound gives a prepared round the next ID, completes its requests from common, and sends them.
func (c *Coordinator) sendRound(next *round, common peerproto.SignRequest) {
	c.service.Counters.Rounds.Add(1)
	c.lastID++
	for i, node := range next.signers {
		request := &next.requests[i]
		common.Round, common.NonceID, common.Parameters = c.lastID, request.NonceID, request.Parameters
		*request = common
		c.service.config.Network.Send(node, c.config.Shard, request)
	}
}

// HandleDisconnect restarts the rounds that wait for a node whose connection has closed.
func (c *Coordinator) HandleDisconnect(node cluster.NodeID) {
	for _, p := range c.ordered {
		if p.phase == phaseSigning && len(p.rounds) > 0 {
			latest := p.rounds[len(p.rounds)-1]
			if rank := slices.Index(latest.signers[:], node); rank >= 0 && latest.replies[rank] == nil {
				c.recordSignerFailure(p, latest, node.Operator())
				c.abandonRound(p, len(p.rounds)-1)
			}
		}
	}
}

// abandonRound drops a round that cannot finish, and replaces it at once if it was the latest.
func (c *Coordinator) abandonRound(p *payment, index int) {
	signers := p.rounds[index].requests[0].Signers
	if c.dropRound(p, index); index < len(p.rounds) {
		return
	}
	p.abandonedSigners, p.abandonedAt = signers, c.now
	if p.attemptCount < immediateRetryLimit {
		p.deadline = c.now
		c.markChanged(p)
	}
}

// dropRound stops accepting a round's replies. The signers of an interactive scheme are told, because each
// would otherwise keep its session, and spend precomputed material on it, until a timeout.
func (c *Coordinator) dropRound(p *payment, index int) {
	dropped := p.rounds[index]
	p.rounds = slices.Delete(p.rounds, index, index+1)
	for rank, node := range dropped.signers {
		if request := &dropped.requests[rank]; dropped.replies[rank] == nil && p.getScheme().IsInteractive() {
			c.service.config.Network.Send(node, c.config.Shard, &peerproto.CancelRequest{Payment: request.Payment, Index: request.Index, Round: request.Round})
		}
	}
}

// stopSigning drops all of a payment's rounds.
func (c *Coordinator) stopSigning(p *payment) {
	for len(p.rounds) > 0 {
		c.dropRound(p, 0)
	}
}

// HandleSignReply takes a signer's answer. A disagreement aborts the payment: no other signers are
// asked. An abstention ends only the round.
func (c *Coordinator) HandleSignReply(from cluster.NodeID, reply *peerproto.SignReply) {
	if p := c.payments.get(reply.Payment); p != nil {
		c.handleRoundReply(p, from, reply)
	} else if reply.Payment == 0 {
		c.handleEarlyReply(from, reply)
	}
}

func (c *Coordinator) handleRoundReply(p *payment, from cluster.NodeID, reply *peerproto.SignReply) {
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
	//guard:reject I1 sim.TestRoundTakesOnlyTheFirstReplyOfEachSigner
	case rank < 0 || answered.replies[rank] != nil:
	//guard:reject I7 sim.TestUnusableReplyIsNotSealed
	case reply.Verdict == peerproto.VerdictAbstain:
		c.handleAbstention(p, index, from.Operator())
	//guard:reject I1 sim.TestOtherDigestIsTheCoordinatorsOwnObjection
	case reply.Digest != p.evaluation.Digest:
		c.proposeOwnAbort(p, fmt.Sprintf("the approval digest of operator %d is %x, not %x", from.Operator(), reply.Digest, p.evaluation.Digest))
	//guard:reject I1 sim.TestSignedObjectionRefusesPayment
	case reply.Verdict == peerproto.VerdictObject:
		abort := logformat.Abort{Payment: p.open.ID, Digest: reply.Digest, Objector: from.Operator(), Message: reply.Objection, Signature: *reply.Signature}
		//guard:require I1 sim.TestObjectionWithInvalidSignatureIsAnAbstention
		if abort.IsAuthentic(c.service.config.Manifest) {
			c.proposeAbort(p, abort)
		} else { // The abort would be a no-op, and the payment would wait for it until its expiry.
			c.handleAbstention(p, index, from.Operator())
		}
	default:
		answered.replies[rank] = reply
		if !slices.Contains(answered.replies[:], nil) && !c.proposeSeal(p, answered) {
			c.abandonRound(p, index)
		}
	}
}

func (c *Coordinator) handleAbstention(p *payment, roundIndex int, operator cluster.Operator) {
	c.service.Counters.Abstentions.Add(1)
	c.recordSignerFailure(p, p.rounds[roundIndex], operator)
	c.abandonRound(p, roundIndex)
}
