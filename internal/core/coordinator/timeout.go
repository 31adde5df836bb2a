package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// minTimeout is added to each timeout. It is also the least time between two checks of the deadlines,
	// which a busy shard makes between its ticks.
	minTimeout = 4 * time.Millisecond
	maxTimeout = 600 * time.Millisecond
	// initialRoundTime is the estimated duration of a round until the first one has finished.
	initialRoundTime = 50 * time.Millisecond
	// plainShareDelay is added to the wait for fast mask shares. The fork check waits for every operator that is
	// up, so plain shares gain nothing during a short pause.
	plainShareDelay = 50 * time.Millisecond
	maxBackoffCount = 8
)

// roundTimeEstimator estimates the time from a round's start to its third share, as TCP does for its round trip (RFC 6298).
type roundTimeEstimator struct{ mean, deviation, sampledAt time.Duration }

// addSample takes one sample from each batch of rounds, because those finish together.
func (t *roundTimeEstimator) addSample(now, sample time.Duration) {
	if t.sampledAt == 0 {
		t.mean, t.deviation = sample, sample/2
	} else if now != t.sampledAt {
		t.deviation += ((sample - t.mean).Abs() - t.deviation) / 16
		t.mean += (sample - t.mean) / 16
	}
	t.sampledAt = now
}

func (t *roundTimeEstimator) getUpperBound() time.Duration {
	if t.sampledAt == 0 {
		return initialRoundTime
	}
	return t.mean + 4*t.deviation
}

// measureRound returns the sample of a finished round. If all its replies are early, that is the time that they would have
// taken after the apply, without the request's way to the signers. So the timeout also fits a round whose signers wait for the apply.
func (c *Coordinator) measureRound(r *round) time.Duration {
	if slices.ContainsFunc(r.replies[:], func(reply *peerproto.SignReply) bool { return !r.isEarlyReply(reply) }) {
		return c.now - r.startedAt
	}
	return max(0, r.repliedAt-r.sentAt-c.getQuorumRoundTrip()/2)
}

func (c *Coordinator) getQuorumRoundTrip() time.Duration {
	if own := c.service.config.Peers.GetView().GetPeer(c.service.config.Self); own != nil {
		return own.Status.QuorumRoundTrip
	}
	return 0
}

// computeRoundTimeout returns how long to wait for a block's first round.
func (c *Coordinator) computeRoundTimeout(b *block) time.Duration {
	return minTimeout + c.roundTimes[b.scheme].getUpperBound() + c.getQuorumRoundTrip()
}

// retryTimer is the deadline of one of a block's steps.
type retryTimer struct {
	deadline     time.Duration
	attemptCount int
}

var stoppedTimer = retryTimer{deadline: math.MaxInt64}

// start doubles timeout for each attempt after the first.
func (t *retryTimer) start(now, timeout time.Duration) {
	t.deadline = now + min(timeout<<min(max(0, t.attemptCount-1), maxBackoffCount), maxTimeout)
}

// computeShareTimeout returns how long to wait for the mask shares of p, which must have a block.
func (c *Coordinator) computeShareTimeout(p *payment) time.Duration {
	if p.open.ID <= c.plainSharesThrough { // The fork check for plain shares is running, and a request would only repeat it.
		return c.computeRoundTimeout(p.block) + fork.Timeout
	}
	return c.computeRoundTimeout(p.block) + plainShareDelay
}

// markOverdueBlocks makes Process advance the blocks whose deadline has passed.
func (c *Coordinator) markOverdueBlocks() {
	if c.now < c.nextDeadlineCheck {
		return
	}
	c.nextDeadlineCheck = c.now + minTimeout
	for _, b := range c.blocks {
		if c.now >= min(b.roundTimer.deadline, b.shareTimer.deadline) {
			c.markChanged(b)
		}
	}
}
