package coordinator

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/signer"
)

// This file opens direct rounds, and void.go ends those that fail. Package vote states the rules that both refer to.

const (
	// commitOverdueDelay, plus two round trips, is the age of an unapplied round from which no further direct one opens.
	// An outage then pins few payments.
	commitOverdueDelay = 200 * time.Millisecond
	// timeLimitMargin is how long before the timestamp limit of a round, in milliseconds, no round opens and no record waits.
	timeLimitMargin = 1000
	// pauseDuration is how long no direct round opens after a call of AllowsPromotion, or after two voters were quiet.
	pauseDuration = 500 * time.Millisecond
	// After votes that stay missing, no direct round opens for minVotePause. The pause doubles up to maxVotePause.
	minVotePause = time.Second
	maxVotePause = 32 * time.Second
)

// directState is what decides whether the leader opens direct rounds.
type directState struct {
	pauseEnd, votePauseEnd time.Duration
	// votePause is the length of the latest pause for missing votes, or zero if votes have opened a payment since.
	votePause time.Duration
	// hasFailedRound says that this Process has closed or sealed a direct round. Fewer than four voters may be working.
	hasFailedRound bool
}

func (r *round) isDirect() bool { return r.id.Index != 0 }

// AllowsPromotion reports whether the replica may propose a new voter (rule 11). No direct round opens while the calls continue.
func (c *Coordinator) AllowsPromotion() bool {
	c.direct.pauseEnd = c.now + pauseDuration
	c.HastenRecords()
	_, hasRound := c.findOldestRoundTime()
	//guard:require I8 sim.TestPromotionWaitsForTheVoid
	return !hasRound
}

// findOldestRoundTime returns the log time of the oldest direct round that is undecided, or proposed and not applied.
func (c *Coordinator) findOldestRoundTime() (logTime int64, isFound bool) {
	if oldest := c.config.Ledger.FindOldestUndecidedRound(); oldest != nil {
		return oldest.Time, true
	}
	if i := slices.IndexFunc(c.early.pending, (*round).isDirect); i >= 0 {
		return c.early.pending[i].logTime, true
	}
	return 0, false
}

// mayOpenDirectRounds reports whether the next entry, whose log time is logTime, may have direct rounds.
func (c *Coordinator) mayOpenDirectRounds(logTime int64) bool {
	//guard:reject I7 sim.TestLeaderChoosesTheKindOfRoundByTheRoundTrip
	if c.service.config.Peers.GetView().QuorumDistance < c.service.config.MinDirectRoundTrip {
		return false
	}
	if c.proposer.isRejected || !c.HasFastQuorum() || c.now < c.direct.votePauseEnd {
		return false
	}
	if c.now < c.direct.pauseEnd || c.status.IsPromoting || !c.config.Ledger.AllowsDirectRounds() {
		return false
	}
	if pending := c.early.pending; len(pending) > 0 && c.now-pending[0].sentAt > commitOverdueDelay+2*c.getQuorumRoundTrip() {
		return false
	}
	// The signers judge the round's age by the confirmed time, which log time can trail after a step of the clocks.
	isCurrent := c.service.config.Peers.GetConfirmedTime() < logTime+ledger.SigningTimeout/2
	return isCurrent && !c.entryClock.isHeld && logTime+timeLimitMargin <= ledger.ComputeTimestampLimit(logTime)
}

// prepareDirectRounds returns the rounds for those of payments that the entry at index is expected to pin, and the other payments.
// It appends the commands of the direct ones to *commands, and does not modify payments.
func (c *Coordinator) prepareDirectRounds(index uint64, logTime int64, payments []proposedPayment, commands *[]byte) (rounds []*round, others []proposedPayment) {
	if len(payments) == 0 || !c.mayOpenDirectRounds(logTime) {
		return nil, payments
	}
	availability := c.getAvailability()
	var pinnable []proposedPayment
	for _, payment := range payments {
		if payment.prepared.MayBePinned && c.hasFourHolders(payment.Request, availability) {
			pinnable = append(pinnable, payment)
		} else {
			others = append(others, payment)
		}
	}
	for len(pinnable) > 0 && len(c.early.pending)+len(rounds) < maxEarlyRounds {
		var next *round
		if next, pinnable = c.prepareEarlyRound(index, pinnable, true); next == nil {
			continue
		}
		if rounds = append(rounds, next); next.hasFixedNonces && c.reachFourVoters(&next.signers) {
			*commands = logformat.AppendOpenRound(*commands, next.makeDirect(logTime))
		}
	}
	return rounds, others
}

// hasFourHolders reports whether request has keys of the epoch in force, whose masks four available operators can open.
func (c *Coordinator) hasFourHolders(request *logformat.Request, availability ledger.Availability) bool {
	keys, holders := c.config.Ledger.PredictKeys(request, availability)
	return keys.Seeds.Epoch == c.epoch && (holders&availability.Operators).Len() >= cluster.FastThreshold
}

// reachFourVoters reports whether four voters are connected to each of signers, and none of those nodes is quiet.
func (c *Coordinator) reachFourVoters(signers *[cluster.Threshold]cluster.NodeID) bool {
	view, quiet, count := c.service.config.Peers.GetView(), c.getRanking().quiet, 0
	if slices.ContainsFunc(signers[:], func(node cluster.NodeID) bool { return quiet.Contains(node.Operator()) }) {
		return false
	}
	for operator := range (cluster.AllOperators &^ quiet).All() {
		voter := c.status.Voters[operator-1]
		if !slices.ContainsFunc(signers[:], func(node cluster.NodeID) bool { return !view.AreConnected([]cluster.NodeID{node, voter}) }) {
			count++
		}
	}
	return count >= cluster.FastThreshold
}

// makeDirect turns a prepared early round into a direct one, and returns its command.
func (r *round) makeDirect(logTime int64) *logformat.OpenRound {
	for rank := range r.requests {
		r.requests[rank].IsDirect = true
	}
	request := &r.requests[0]
	r.id, r.logTime = signer.ComputeRoundID(request), logTime
	command := &logformat.OpenRound{Hash: r.id.Hash, Signers: request.Signers, Seeds: request.Seeds, Members: make([]logformat.RoundMember, len(r.proposed))}
	for position, payment := range r.proposed {
		command.Members[position] = logformat.RoundMember{Ordinal: payment.ordinal, KeyBatch: request.Members[position].KeyBatch}
	}
	return command
}

// hasMember reports whether the ledger has made open the member of r at position. Any payment can be that of an ordinary round.
func (r *round) hasMember(open *ledger.Payment, position int) bool {
	if !r.isDirect() {
		return !open.Pin.HoldsReservation()
	}
	return open.Pin.IsUndecided() && open.Pin.GetRound().ID == r.id && int(open.Pin.GetPosition()) == position
}

// awaitVotes takes the sum of a member that three signers of its direct round have approved.
func (c *Coordinator) awaitVotes(p *payment, sum logformat.Sum) {
	p.pin.sum = sum
	c.setPhase(p, phaseProposed) // StageSeal takes no time.
	c.setPhase(p, phaseSealed)
	if p.pin.isClosed {
		p.block.shareTimer.deadline = c.now // Fewer than four replicas may still vote.
	} else if p.block.shareTimer == stoppedTimer {
		p.block.shareTimer.start(c.now, c.computeRoundTimeout(p.block)+plainShareDelay)
	}
}

// sealOwnSums proposes the sums of the members of b that still wait for votes (rule 9), and reports whether there are any.
func (c *Coordinator) sealOwnSums(b *block) (hasUnsealed bool) {
	var command logformat.SealRound
	for _, p := range b.members {
		if p.phase != phaseSealed || !p.open.Pin.IsUndecided() {
			continue
		}
		if hasUnsealed = true; p.pin.isSealProposed {
			continue
		}
		command.Round, p.pin.isSealProposed = p.open.Pin.GetRound().ID, true
		command.Members = append(command.Members, logformat.MemberSums{Position: p.open.Pin.GetPosition(), Sums: []logformat.Sum{p.pin.sum}})
		if p.pin.voteShares != nil && !p.pin.isClosed {
			c.pauseForMissingVotes()
		}
	}
	if len(command.Members) > 0 {
		c.service.Counters.DirectSeals.Add(uint64(len(command.Members)))
		c.direct.hasFailedRound = true
		c.tally.Add(c.now, command.Round) // The reports name the signers whose replies the followers lack.
		c.proposer.add(logformat.AppendSealRound(c.proposer.commands, &command))
	}
	return hasUnsealed
}

// pauseForMissingVotes bounds the payments that are delayed while votes stay missing, whatever the cause. Votes that were only
// late end the pause when they arrive.
func (c *Coordinator) pauseForMissingVotes() {
	if d := &c.direct; c.now >= d.votePauseEnd {
		d.votePause = min(max(2*d.votePause, minVotePause), maxVotePause)
		d.votePauseEnd = c.now + d.votePause
	}
}

// pauseIfVotersAreQuiet keeps a leader with an erratic link from opening direct rounds whenever it happens to hear four voters.
func (c *Coordinator) pauseIfVotersAreQuiet() {
	if c.countQuietVoters() > cluster.OperatorCount-cluster.FastThreshold {
		c.direct.pauseEnd = c.now + pauseDuration
	}
}

// sealIfVotersAreMissing ends the wait for votes once fewer than four voters respond.
func (c *Coordinator) sealIfVotersAreMissing() {
	if c.config.Ledger.FindOldestUndecidedRound() == nil || c.getAvailableSigners().Len() >= cluster.FastThreshold {
		return
	}
	for _, b := range c.blocks {
		if b.phaseCounts[phaseSealed] > 0 {
			c.sealOwnSums(b)
		}
	}
}

// maxEarlyVoteMessages bounds each element of earlyRounds.voteShares.
const maxEarlyVoteMessages = 1 << 10

// handleVoteShares keeps a message that has overtaken this replica's apply of its round.
func (c *Coordinator) handleVoteShares(from cluster.Operator, message *peerproto.MaskShares) {
	if c.isAheadOfRounds(message) {
		if waiting := &c.early.voteShares[from-1]; len(*waiting) < maxEarlyVoteMessages {
			*waiting = append(*waiting, message)
		}
		return
	}
	for i := range message.Members {
		share := &message.Members[i]
		c.answerProbe(from, min(share.Payment, c.latencies[from-1].probe)) // A replica skips a vote whose payment has ended.
		if p := c.findPayment(share.Payment); p != nil && p.pin.voteShares != nil {
			c.addShare(p, p.pin.voteShares, from, &share.Share, cluster.FastThreshold)
		}
	}
}

func (c *Coordinator) isAheadOfRounds(message *peerproto.MaskShares) bool {
	return len(c.early.pending) > 0 && message.Members[0].Payment > c.early.adoptedPayment
}

// deliverEarlyVoteShares follows the adoption of rounds.
func (c *Coordinator) deliverEarlyVoteShares() {
	for from := range cluster.AllOperators.All() {
		c.early.voteShares[from-1] = slices.DeleteFunc(c.early.voteShares[from-1], func(message *peerproto.MaskShares) bool {
			if c.isAheadOfRounds(message) {
				return false
			}
			c.handleVoteShares(from, message)
			return true
		})
	}
}
