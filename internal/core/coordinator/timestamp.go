package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// drainTimeout bounds how long unsealed payments delay a step of the timestamps by more than peers.MaxClockJitter.
const drainTimeout = 1500 * time.Millisecond

// entryClock is the time that the coordinator puts in its entries. It differs from the cluster's time only after a step
// forward, because log time cannot go back.
type entryClock struct {
	// offset converts the monotonic time, in milliseconds, to a timestamp. It is zero until the clocks first have a quorum.
	offset    int64
	hasQuorum bool
	// drainDeadline is set while a step waits for the unsealed payments, which it would expire. New requests wait too.
	drainDeadline time.Duration
	// clientOffset is like offset, for the clock of a client that has confirmed the current step, or zero.
	clientOffset int64
	// confirmedOffset is like offset, for the latest time that log time or a client's timestamp has supported. It needs no wall clock.
	confirmedOffset int64
	// hasAgreeingClient says that a read has arrived after confirmedOffset was last set.
	hasAgreeingClient bool
	// proposedTime is the log time after the latest entry of this coordinator.
	proposedTime int64
	// isHeld says that an undecided round keeps the timestamps back, or may once the clocks have a quorum. Requests then wait.
	isHeld bool
}

// updateEntryClock runs at the start of each Process.
func (c *Coordinator) updateEntryClock() {
	c.followClusterTime()
	roundTime, hasRound := c.findOldestRoundTime()
	c.entryClock.isHeld = hasRound && (!c.entryClock.hasQuorum || c.getConfirmedTime() > ledger.ComputeTimestampLimit(roundTime))
}

func (c *Coordinator) followClusterTime() {
	clock := &c.entryClock
	now, steady, hasQuorum := c.service.config.Peers.GetClusterTimes()
	if clock.hasQuorum = hasQuorum; !hasQuorum {
		clock.drainDeadline = 0
		// These requests wait in the proposer, and their entry must not precede their timestamps.
		for _, submission := range c.intake.unchecked {
			c.ConfirmTime(submission.Request.Timestamp)
		}
		return
	}
	c.rejectRequestsBehindLogTime(now)
	if now <= steady {
		clock.clientOffset = 0
	} else if !c.isConfirmedByClient(now, steady) {
		//guard:effect I9 sim.TestSmallStepOfAllClocksLeavesLogTime
		now = steady
	}
	offset, deadline := now-c.now.Milliseconds(), cmp.Or(clock.drainDeadline, c.now+drainTimeout)
	if clock.offset != 0 && offset > clock.offset+peers.MaxClockJitter && c.now < deadline && c.hasUnsealedPayments() {
		clock.drainDeadline = deadline
	} else {
		clock.offset, clock.drainDeadline = offset, 0
	}
	if clock.hasAgreeingClient || slices.ContainsFunc(c.intake.unchecked, func(s *SubmittedRequest) bool { return peers.IsClockNear(s.Request.Timestamp, now) }) {
		clock.confirmedOffset, clock.hasAgreeingClient = offset, false
	}
}

// ConfirmTime lets log time advance to unixMilli, which a client has signed.
func (c *Coordinator) ConfirmTime(unixMilli int64) {
	c.entryClock.confirmedOffset = max(c.entryClock.confirmedOffset, unixMilli-c.now.Milliseconds())
}

// scheduleLateExpiries returns the index of the entry that will expire what became due while no client confirmed the time, or zero.
func (c *Coordinator) scheduleLateExpiries() uint64 {
	timestamp, expiry := c.getEntryTimestamp(), c.config.Ledger.GetNextExpiry()
	if !c.entryClock.hasQuorum || expiry == 0 || timestamp <= expiry || !peers.IsFarAhead(timestamp, c.config.Ledger.GetHead().Time) {
		return 0
	}
	c.ProposeCommands(nil)
	return c.status.LastIndex + 1
}

// getEntryTimestamp passes neither midnight nor the signing timeout of an undecided round (rule 3 of package vote).
func (c *Coordinator) getEntryTimestamp() int64 {
	//guard:reject I4 sim.TestLateRecordCountsOnTheDayOfItsAnswer
	if roundTime, hasRound := c.findOldestRoundTime(); hasRound {
		return min(c.getConfirmedTime(), ledger.ComputeTimestampLimit(roundTime))
	}
	return c.getConfirmedTime()
}

func (c *Coordinator) getProposedLogTime() int64 {
	return max(c.entryClock.proposedTime, c.config.Ledger.GetHead().Time)
}

// isLogTimeOld reports whether the next entry would advance log time by more than the signing timeout.
func (c *Coordinator) isLogTimeOld() bool {
	return c.getEntryTimestamp() > c.getProposedLogTime()+ledger.SigningTimeout
}

// getConfirmedTime lets the operators' clocks alone move log time by at most api.MaxClockSkew. Beyond that, log time follows
// the monotonic clock until a client agrees, because three wrong clocks would otherwise lock the shard.
func (c *Coordinator) getConfirmedTime() int64 {
	clock, elapsed, logTime := &c.entryClock, c.now.Milliseconds(), c.config.Ledger.GetHead().Time
	clock.confirmedOffset = max(clock.confirmedOffset, logTime-elapsed)
	//guard:reject I9 sim.TestShardServesAfterClocksThatStayedAhead
	if peers.IsFarAhead(clock.offset, clock.confirmedOffset) {
		return clock.confirmedOffset + elapsed
	}
	return clock.offset + elapsed
}

// isConfirmedByClient reports whether a client's clock has made the same step as the operators' clocks.
// Otherwise those may share a faulty time source.
func (c *Coordinator) isConfirmedByClient(now, steady int64) bool {
	for _, submission := range c.intake.unchecked {
		request := submission.Request
		if !peers.SupportsTime(request.Timestamp, now, steady) {
			continue
		}
		//guard:require I9 sim.TestOnlyAKeyWithARoleConfirmsAClockStep
		if c.hasRole(request, steady) {
			c.entryClock.clientOffset = request.Timestamp - c.now.Milliseconds()
		}
	}
	return peers.SupportsTime(c.entryClock.clientOffset+c.now.Milliseconds(), now, steady) ||
		peers.SupportsTime(min(c.config.Ledger.GetHead().Time, now), now, steady)
}

// hasRole reports whether the key of request has a role in its business or wallet at now, or is a platform key.
func (c *Coordinator) hasRole(request *logformat.Request, now int64) bool {
	return c.config.Ledger.CheckAnyRole(request.Key, request.Business, request.Wallet, now) == nil ||
		c.config.Ledger.CheckAnyRole(request.Key, "", "", now) == nil
}

func (c *Coordinator) hasUnsealedPayments() bool {
	for range c.listPayments(phaseSigning, phaseProposed) {
		return true
	}
	return c.intake.proposed.Len() > 0
}

// rejectRequestsBehindLogTime answers the requests that the ledger would take for old only because log time is ahead of now.
func (c *Coordinator) rejectRequestsBehindLogTime(now int64) {
	logTime := c.config.Ledger.GetHead().Time
	if logTime <= now+peers.MaxClockJitter {
		return
	}
	for _, submission := range c.intake.unchecked {
		if peers.IsFarAhead(logTime, submission.Request.Timestamp) {
			submission.finish(ledger.Outcome{Problem: api.NewProblem(api.ProblemUnavailable, "%s", peers.DescribeLogTimeAhead(c.config.Shard, logTime, now))}, nil)
		}
	}
}
