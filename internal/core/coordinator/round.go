package coordinator

import (
	"iter"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// maxLiveRounds bounds the rounds of one block whose replies are still accepted.
	maxLiveRounds = 4
	// immediateRetryLimit is the number of attempts after which an abstention waits for the timeout.
	immediateRetryLimit = 6
	// signerPollInterval is how often a block looks for signers of an interactive scheme while it finds none.
	signerPollInterval = 40 * time.Millisecond
)

// round is one attempt to sign a block's unsealed members with three signers and fresh nonces. Its shares are
// masked, so a member that is not sealed can never become a signature, and any number of rounds may run at once.
type round struct {
	// block is nil in an early round whose entry is not applied yet.
	block *block
	// members is parallel to the requests' Members. It has nil for one that was not reserved, or has dropped out.
	members []*payment
	// proposed is parallel to members in an early round, until that is sent.
	proposed []proposedPayment
	// id and logTime are zero unless the round is direct.
	id      logformat.RoundID
	logTime int64
	// isClosed says that a Close was proposed before the round's entry was applied.
	isClosed bool
	// hasFixedNonces says that the requests name precomputed nonces, as those of a direct round must.
	hasFixedNonces bool
	// followsClose says that the round has waited for a Close or a Void, so its duration is no sample.
	followsClose bool
	// startedAt is when the round got its block, and repliedAt when its latest reply arrived.
	sentAt, startedAt, repliedAt time.Duration
	// failed holds the signers that are counted in the block's failureCounts for this round.
	failed cluster.OperatorSet
	// objectors holds the signers that have sent a peerproto.ObjectionNotice, until they reply or disconnect.
	objectors cluster.OperatorSet
	// hasSlowSigner says that a signer was chosen although it was slow, for lack of a better one.
	hasSlowSigner bool
	// The arrays are in ascending order of operator.
	signers  [cluster.Threshold]cluster.NodeID
	requests [cluster.Threshold]peerproto.SignRequest
	replies  [cluster.Threshold]*peerproto.SignReply
}

// listLiveMembers returns the members that r can still seal, with their positions.
func (r *round) listLiveMembers() iter.Seq2[int, *payment] {
	return func(yield func(int, *payment) bool) {
		for position, p := range r.members {
			if p != nil && p.block == r.block && p.phase == phaseSigning && !yield(position, p) {
				return
			}
		}
	}
}

func (r *round) isComplete() bool { return !slices.Contains(r.replies[:], nil) }

// isEarlyReply reports whether reply may be a prediction. No round that names payments by their IDs has one.
func (r *round) isEarlyReply(reply *peerproto.SignReply) bool {
	//guard:require I1 sim.TestSignerThatDiffersEarlyAndAfterTheApplyAbortsThePayment only=Payment
	//guard:require I1 sim.TestOtherDigestAfterTheApplyAbortsAnEarlyRound only=IsEarly
	return reply.IsEarly && r.requests[0].Members[0].Payment == 0
}

// startRound starts a block's first round, or hedges its latest one.
func (c *Coordinator) startRound(b *block) {
	budget, hedgeCost := &c.service.hedgeBudgets[b.scheme], time.Duration(0)
	if len(b.rounds) > 0 {
		latest := b.rounds[len(b.rounds)-1]
		blamed, areSlow := c.blameSigners(latest)
		hedgeCost = c.computeHedgeCost(b.scheme, latest, areSlow)
		if !budget.canAfford(hedgeCost, c.now) {
			return // the deadline has passed, so the next tick tries again
		}
		for operator := range latest.objectors.All() {
			c.ignoreNotices(operator)
		}
		for operator := range blamed.All() {
			c.recordSignerFailure(latest, operator)
		}
		if b.scheme.IsInteractive() {
			//guard:effect I7 sim.TestSignerThatSendsSessionMessagesOnlyToTheLeaderIsAvoided
			c.demoteUnblamedSigner(latest)
		}
	}
	next, draft, availability := new(round), newRoundDraft(b.index, b.phaseCounts[phaseSigning]), c.getAvailability()
	var unfit []*payment
	for _, p := range b.members {
		if p.phase != phaseSigning {
			continue
		}
		keys, holders := c.config.Ledger.SelectKeys(p.evaluation.Key, availability)
		if draft.tryAddMember(peerproto.RoundMember{Payment: p.open.ID}, p.verified, keys, holders) {
			next.members = append(next.members, p)
		} else {
			unfit = append(unfit, p)
		}
	}
	if len(unfit) > 0 {
		//guard:effect I7 sim.TestUnsignableMemberDelaysNoMemberWithOtherHolders
		c.splitBlock(b, unfit)
	}
	b.lacksHolders = (draft.holders & availability.Operators).Len() < cluster.Threshold
	criteria := signerCriteria{
		scheme: b.scheme, confirmed: draft.holders, failureCounts: b.failureCounts, evaluationAge: c.now - b.createdAt, evaluationIndex: b.index,
	}
	signers, isReady := c.prepareRound(&criteria, b.repeatedSigners, next)
	if b.repeatedSigners = 0; !isReady {
		signers, isReady = c.prepareRound(&criteria, cluster.AllOperators, next)
	}
	// The first retry is not limited, because an early round often fails only for being early.
	isRepeated := b.scheme.UsesCorrelationPool() && signers == b.abandonedSigners && b.roundTimer.attemptCount > 1
	if !isReady || isRepeated && !budget.allowRetry(signers, b.abandonedAt, c.now) {
		if c.closePins(next.members, 0); b.scheme.IsInteractive() {
			b.roundTimer.deadline = c.now + signerPollInterval
		}
		return
	}
	next.followsClose = next.members[0].open.Pin.HoldsReservation()
	if b.awaitsVoid = c.closePins(next.members, signers); isRepeated && !budget.hasFinishedSince(signers, b.abandonedAt) {
		// A probe uses the correlations of one payment. Each takes another member, because one may be unsignable.
		i, request := b.roundTimer.attemptCount%len(next.members), &draft.request
		next.members, request.Members, request.Verified = next.members[i:i+1], request.Members[i:i+1], request.Verified[i:i+1]
	}
	budget.spend(hedgeCost, c.now)
	c.addRound(b, next)
	next.completeRequests(signers, draft.request)
	c.sendRound(next)
}

// addRound makes next the block's latest round, and starts its timeout.
func (c *Coordinator) addRound(b *block, next *round) {
	if len(b.rounds) > 0 {
		c.service.Counters.Hedges.Add(uint64(len(next.members)))
	}
	if len(b.rounds) == maxLiveRounds {
		c.dropRound(b.rounds[0])
	}
	next.block, next.startedAt = b, c.now
	b.rounds, b.abandonedSigners = append(b.rounds, next), 0
	b.roundTimer.attemptCount++
	b.roundTimer.start(c.now, c.computeRoundTimeout(b))
}

// completeRequests fills the requests of a prepared round from common.
func (r *round) completeRequests(signers cluster.OperatorSet, common peerproto.SignRequest) {
	for rank := range r.requests {
		request := &r.requests[rank]
		common.Signers, common.NonceIDs, common.Parameters = signers, request.NonceIDs, request.Parameters
		*request = common
	}
}

// sendRound gives a round with complete requests the next ID, and sends them.
func (c *Coordinator) sendRound(next *round) {
	if c.service.Counters.Rounds.Add(uint64(len(next.members))); next.isDirect() {
		c.service.Counters.DirectRounds.Add(uint64(len(next.members)))
	}
	c.lastID++
	c.rounds[c.lastID], next.sentAt = next, c.now
	for rank, node := range next.signers {
		next.requests[rank].Round = c.lastID
		c.service.config.Network.Send(node, c.config.Shard, &next.requests[rank])
	}
}

// HandleDisconnect restarts the rounds that wait for a node whose connection has closed.
func (c *Coordinator) HandleDisconnect(node cluster.NodeID) {
	for _, b := range c.blocks {
		if len(b.rounds) > 0 {
			latest := b.rounds[len(b.rounds)-1]
			if rank := slices.Index(latest.signers[:], node); rank >= 0 && latest.replies[rank] == nil {
				c.recordSignerFailure(latest, node.Operator())
				latest.objectors = latest.objectors.Without(node.Operator())
				c.abandonRound(latest)
			}
		}
	}
}

// abandonRound drops a round that cannot seal another member. If it was the block's latest, the unsealed members
// get another at once. A round stays until its objectors have replied.
func (c *Coordinator) abandonRound(r *round) {
	//guard:reject I1 sim.TestSlowObjectorIsNotHedged
	if r.objectors != 0 {
		return
	}
	b := r.block
	isLatest := r == b.rounds[len(b.rounds)-1]
	if c.dropRound(r); !isLatest {
		return
	}
	b.abandonedSigners, b.abandonedAt = r.requests[0].Signers, c.now
	if b.roundTimer.attemptCount < immediateRetryLimit {
		b.roundTimer.deadline = c.now
		c.markChanged(b)
	}
}

// dropRound stops accepting a round's replies. The signers of an interactive scheme are told, because each
// would otherwise keep its session, and spend precomputed material on it, until a timeout.
func (c *Coordinator) dropRound(r *round) {
	b, request := r.block, &r.requests[0]
	b.rounds = slices.DeleteFunc(b.rounds, func(other *round) bool { return other == r })
	delete(c.rounds, request.Round)
	for rank, node := range r.signers {
		if r.replies[rank] == nil && b.scheme.IsInteractive() {
			c.service.config.Network.Send(node, c.config.Shard, &peerproto.CancelRequest{Index: request.Index, Round: request.Round})
		}
	}
}

// stopSigning drops all of a block's rounds.
func (c *Coordinator) stopSigning(b *block) {
	for len(b.rounds) > 0 {
		c.dropRound(b.rounds[0])
	}
	b.roundTimer = stoppedTimer
}
