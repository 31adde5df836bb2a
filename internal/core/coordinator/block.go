package coordinator

import (
	"iter"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

// block is the unit of signing: up to peerproto.MaxBlockSize payments of one scheme that one entry has evaluated. They
// share their signers, messages, commands and timers, and nothing secret. A member that a round leaves
// unsealed takes part in the block's next one. A member that is evaluated again, or needs other seeds or signers, moves to
// a new block. The members that have a pin all belong to one direct round.
type block struct {
	scheme scheme.ID
	// index is the log index of the evaluations.
	index     uint64
	createdAt time.Duration
	members   []*payment
	// phaseCounts holds the number of members in each phase.
	phaseCounts [phaseCount]int
	// enteredAt is when a member last entered each phase.
	enteredAt [phaseCount]time.Duration
	isChanged bool

	// roundTimer says when to start another round, and shareTimer when to ask for plain mask shares.
	roundTimer, shareTimer retryTimer
	// rounds holds the unfinished rounds, oldest first.
	rounds []*round
	// abandonedSigners are those of the latest round if that was abandoned, at abandonedAt.
	abandonedSigners cluster.OperatorSet
	abandonedAt      time.Duration
	// repeatedSigners, unless it is empty, are the first choice for the next round. One of them has predicted another digest.
	repeatedSigners cluster.OperatorSet
	// awaitsVoid says that the block has had the one ordinary round that may precede the Void of its members, or that its
	// seals wait for entryClock.isHeld to end.
	awaitsVoid bool
	// lacksHolders says that, at the latest attempt, no three available operators had the keys.
	lacksHolders bool
	// failureCounts holds, up to maxFailureCount, the rounds in which each operator withheld a share.
	failureCounts [cluster.OperatorCount]uint8
}

// newBlock returns an empty block whose timers have expired. A payment that joins it sealed thus gets plain shares
// at once, as its fast ones went to an earlier leader.
func (c *Coordinator) newBlock(id scheme.ID, index uint64) *block {
	b := &block{scheme: id, index: index, createdAt: c.now}
	c.blocks = append(c.blocks, b)
	c.markChanged(b)
	return b
}

func (b *block) addMember(p *payment) {
	p.block, b.members = b, append(b.members, p)
	b.phaseCounts[p.phase]++
}

func (b *block) removeMember(p *payment) {
	p.block, b.members = nil, slices.DeleteFunc(b.members, func(member *payment) bool { return member == p })
	b.phaseCounts[p.phase]--
}

// splitBlock moves members of b to a new block, so that they do not wait for the rounds of the others.
func (c *Coordinator) splitBlock(b *block, members []*payment) {
	split := c.newBlock(b.scheme, b.index)
	split.createdAt, split.failureCounts, split.repeatedSigners, split.awaitsVoid = b.createdAt, b.failureCounts, b.repeatedSigners, b.awaitsVoid
	for _, p := range members {
		b.removeMember(p)
		split.addMember(p)
	}
}

func (b *block) isFinished() bool { return b.phaseCounts[phaseFinal] == len(b.members) }

func (c *Coordinator) markChanged(b *block) {
	if !b.isChanged {
		b.isChanged, c.changed = true, append(c.changed, b)
	}
}

// listPayments returns the payments that are in one of phases.
func (c *Coordinator) listPayments(phases ...phase) iter.Seq[*payment] {
	return func(yield func(*payment) bool) {
		isStopping := func(p *payment) bool { return slices.Contains(phases, p.phase) && !yield(p) }
		if slices.ContainsFunc(c.unassigned, isStopping) {
			return
		}
		for _, b := range c.blocks {
			hasAny := slices.ContainsFunc(phases, func(selected phase) bool { return b.phaseCounts[selected] > 0 })
			if hasAny && slices.ContainsFunc(b.members, isStopping) {
				return
			}
		}
	}
}

// assignPayments puts each unassigned payment into the block of its early round, or else into one without a round.
func (c *Coordinator) assignPayments() {
	for _, p := range c.unassigned {
		if p.phase == phaseSigning {
			c.followPin(p) // The ledger reports a reservation before the same entry pins it.
		}
		c.abortIfObjected(p)
	}
	c.adoptEarlyRounds()
	var latest [scheme.Count]*block
	var latestRounds [scheme.Count]*ledger.Round
	for _, p := range c.unassigned {
		if p.block != nil || p.phase == phaseFinal {
			continue
		}
		id, direct := p.getScheme(), p.findDirectRound()
		if b := latest[id]; b == nil || b.index != p.evaluation.Index || len(b.members) == peerproto.MaxBlockSize || direct != latestRounds[id] {
			latest[id], latestRounds[id] = c.newBlock(id, p.evaluation.Index), direct
		}
		latest[id].addMember(p)
		c.resumeVote(p)
	}
	c.unassigned = slices.Delete(c.unassigned, 0, len(c.unassigned))
}

// advanceBlock takes the next steps for a block that has changed or timed out.
func (c *Coordinator) advanceBlock(b *block) error {
	if b.awaitsVoid {
		c.resumeAfterVoid(b)
	}
	if b.phaseCounts[phaseSigning] == 0 {
		c.stopSigning(b)
	} else if !b.awaitsVoid && c.now >= b.roundTimer.deadline {
		c.startRound(b)
	}
	return c.advanceOpening(b)
}
