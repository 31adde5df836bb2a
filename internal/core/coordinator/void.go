package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/vote"
)

// A direct round without a sum gets a Close, together with one ordinary round. The vote.Tally then proposes either a Seal of
// the reported sums, or a Void. The ordinary round's Seal, or an Abort, follows that Void in the same entry.

// voteAvoidDuration is how long avoidSigners has an effect. Honest signers are named too, after a lost connection.
const voteAvoidDuration = 5 * time.Second

// pinProgress is what a coordinator has seen and done about the pin of one payment.
type pinProgress struct {
	// reported is the pin as of the latest HandlePayment.
	reported pinSnapshot
	// These say what this coordinator has proposed. namedSigners are those of its Close commands.
	isClosed, isVoided, isSealProposed bool
	namedSigners                       cluster.OperatorSet
	// sum is that of the direct round, once this node knows it.
	sum logformat.Sum
	// voteShares is nil unless this coordinator has opened the round.
	voteShares *shareSet
	// heldAbort waits for the Void.
	heldAbort *logformat.Abort
}

type pinSnapshot struct {
	state        record.PinState
	namedSigners cluster.OperatorSet
}

func makePinSnapshot(pin *ledger.Pin) pinSnapshot {
	if pin == nil {
		return pinSnapshot{}
	}
	return pinSnapshot{pin.GetState(), pin.GetNamedSigners()}
}

// awaitsVoid reports whether an ordinary Seal or an Abort of p would have no effect if it were proposed now.
func (p *payment) awaitsVoid() bool { return p.open.Pin.IsUndecided() && !p.pin.isVoided }

// followPin takes the pin of a payment in record.PhaseSigning.
func (c *Coordinator) followPin(p *payment) {
	if p.pin.reported.state == record.PinNone && p.open.Pin.IsUndecided() {
		//guard:effect I8 sim.TestReadAfterASignatureShowsIt
		c.barriers.addSeal(c.now, p)
	}
	p.pin.reported = makePinSnapshot(p.open.Pin)
	c.updateGateHold(p, p.phase)
	if p.pin.isClosed && !p.open.Pin.IsUndecided() {
		c.followVoid(p)
	}
}

// followVoid takes a payment whose Void is proposed or applied.
func (c *Coordinator) followVoid(p *payment) {
	if p.pin.isVoided = true; p.pin.heldAbort != nil {
		//guard:effect I1 sim.TestObjectionToADirectRoundGivesNoSignature
		c.proposer.add(logformat.AppendAbort(c.proposer.commands, *p.pin.heldAbort))
		p.pin.heldAbort = nil
	}
	if p.block != nil {
		c.markChanged(p.block)
	}
}

// closePins proposes Close for those of members that are pinned, unless the log needs none for a round with signers (rules 6
// and 8). All members belong to one block. It reports whether any of them waits for a Void.
func (c *Coordinator) closePins(members []*payment, signers cluster.OperatorSet) (awaitsVoid bool) {
	command, closedCount := logformat.CloseRound{Signers: signers}, uint64(0)
	for _, p := range members {
		pin := p.open.Pin
		if !pin.HoldsReservation() {
			continue
		}
		isFirst := pin.IsUndecided() && !p.pin.isClosed
		if isFirst {
			closedCount++
		}
		// The signers of a voided payment need a recent timestamp in the log.
		if isFirst || signers&^(p.pin.namedSigners|pin.GetNamedSigners()) != 0 || signers != 0 && c.isLogTimeOld() {
			command.Round, command.Members = pin.GetRound().ID, command.Members.With(pin.GetPosition())
		}
		p.pin.isClosed, p.pin.namedSigners, awaitsVoid = true, p.pin.namedSigners|signers, awaitsVoid || p.awaitsVoid()
	}
	if command.Members != 0 {
		c.proposer.add(logformat.AppendCloseRound(c.proposer.commands, command))
	}
	if closedCount > 0 {
		c.service.Counters.DirectCloses.Add(closedCount)
		c.direct.hasFailedRound = true
		c.tally.Add(c.now, command.Round)
	}
	return awaitsVoid
}

// closeRoundsOfQuietSigners waits neither for the apply nor for the timeout of a direct round whose signer has probably failed.
// The followers can then sign its Void even if this leader is the next to fail.
func (c *Coordinator) closeRoundsOfQuietSigners() {
	lacksQuietSigner := func(r *round) bool {
		for rank, node := range r.signers {
			if r.isDirect() && r.replies[rank] == nil && c.hasProbablyFailed(node) {
				return true
			}
		}
		return false
	}
	for _, r := range c.early.pending {
		if !r.isClosed && lacksQuietSigner(r) {
			r.isClosed = true
			c.ProposeCommands(logformat.AppendCloseRound(nil, logformat.CloseRound{Round: r.id, Members: 1<<len(r.members) - 1}))
		}
	}
	for _, b := range c.blocks {
		if len(b.rounds) == 1 && b.rounds[0].objectors == 0 && lacksQuietSigner(b.rounds[0]) {
			b.roundTimer.deadline = min(b.roundTimer.deadline, c.now)
		}
	}
}

// hasProbablyFailed reports whether voter has been quiet for twice the timeout, while two others are not. Otherwise this node's own
// link may be the cause, and a Close could reach the followers together with the entry, before their votes.
func (c *Coordinator) hasProbablyFailed(voter cluster.NodeID) bool {
	if voter == c.service.config.Self || c.now-c.config.HeardAt[voter.Operator()-1] <= 2*quietTimeout {
		return false
	}
	return c.countQuietVoters() <= cluster.OperatorCount-cluster.Threshold
}

func (c *Coordinator) countQuietVoters() (count int) {
	for _, voter := range c.status.Voters {
		if voter == 0 || c.isQuiet(voter) {
			count++
		}
	}
	return count
}

// resumeAfterVoid stops the timeout of a block that has had its one round before the Void, and starts it again afterwards.
// While any undecided round holds log time back, a Seal waits too, because the ledger could not see that its bytes have expired.
func (c *Coordinator) resumeAfterVoid(b *block) {
	//guard:reject I3 sim.TestOutageRefusesNoPayment group=held-seal
	if c.entryClock.isHeld {
		b.roundTimer.deadline = c.now // Each check of the deadlines calls again.
		return
	}
	waiting := slices.DeleteFunc(slices.Clone(b.members), func(p *payment) bool { return p.phase != phaseSigning || !p.awaitsVoid() })
	if len(waiting) == b.phaseCounts[phaseSigning] {
		b.roundTimer.deadline = math.MaxInt64
		return
	}
	if len(waiting) > 0 {
		c.splitBlock(b, waiting)
	}
	b.awaitsVoid, b.roundTimer.deadline = false, c.now
	if len(b.rounds) > 0 && b.rounds[0].isDirect() {
		c.dropRound(b.rounds[0])
	}
	if len(b.rounds) == 0 {
		return
	}
	held := b.rounds[len(b.rounds)-1]
	if b.roundTimer.start(held.sentAt, c.computeRoundTimeout(b)); held.objectors != 0 {
		held.startedAt = c.now // They have waited for the Void.
		held.awaitObjectors()
	} else if held.isComplete() {
		c.completeRound(held)
	}
}

// resumeVote lets a payment of an earlier leader's round be sealed at once, if this replica has voted for it.
func (c *Coordinator) resumeVote(p *payment) {
	if p.phase != phaseSigning || !p.open.Pin.IsUndecided() || p.pin.isVoided {
		return
	}
	if sum := c.config.FindVote(p.open); sum != nil {
		c.awaitVotes(p, *sum) // The timers of a new block have expired.
	}
}

// HandleVoteReport takes a replica's report about a closed round.
func (c *Coordinator) HandleVoteReport(from cluster.NodeID, report *peerproto.VoteReport) {
	c.tally.HandleReport(c.now, from, report)
}

func (c *Coordinator) newTally() *vote.Tally {
	config := &c.service.config
	return vote.NewTally(vote.TallyConfig{
		Self: config.Self, Shard: c.config.Shard, Ledger: c.config.Ledger, Network: config.Network, Propose: c.ProposeCommands,
		GetVoters:          func() [cluster.OperatorCount]cluster.NodeID { return c.status.Voters },
		GetSilentOperators: func() cluster.OperatorSet { return config.Peers.GetView().GetSilentOperators(fork.TimeoutTicks) },
		GetRoundTrip:       c.getFastQuorumRoundTrip,
		HasObjection: func(id logformat.PaymentID) bool {
			p := c.findPayment(id)
			return p != nil && p.pin.heldAbort != nil
		},
		HandleVoidProposed: func(open *ledger.Payment) {
			if p := c.getTracked(open); p != nil {
				c.followVoid(p)
			}
		},
		Avoid: c.avoidSigners,
	})
}

// avoidSigners ranks signers that have made a direct round fail as unhealthy. They still precede one that has just failed the same block.
func (c *Coordinator) avoidSigners(_ logformat.RoundID, signers cluster.OperatorSet) {
	for operator := range signers.Without(c.service.config.Self.Operator()).All() {
		c.avoidedUntil[operator-1] = c.now + voteAvoidDuration
	}
}

// getFastQuorumRoundTrip returns the time in which this node hears from three other voters, or from all that respond.
func (c *Coordinator) getFastQuorumRoundTrip() time.Duration {
	view, roundTrips := c.service.config.Peers.GetView(), []time.Duration{0}
	for _, voter := range c.status.Voters {
		if peer := view.GetPeer(voter); peer != nil && peer.IsResponsive && voter != c.service.config.Self {
			roundTrips = append(roundTrips, peer.RoundTrip)
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[min(len(roundTrips), cluster.FastThreshold)-1]
}
