package intake

import (
	"container/heap"
	"math"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const (
	// controlWindow is the capacity that is reserved for the commands that are not payments.
	controlWindow = 1536
	// A payment that has waited for overdueAge takes turns by its age too, and gets overdueTurnCount of them for each of the round
	// robin. Otherwise later calls of other businesses could pass it until its timeout.
	overdueAge       = 250 * time.Millisecond
	overdueTurnCount = 2
	// overdueShare is the part of the capacity on which a tenant's overdue calls can count while others have some too.
	overdueShare = 1.0 / 8
	// probeInterval is half of the time after which followers expect a waiting call in the log.
	probeInterval = 250 * time.Millisecond
	// maxCompletionGap is the longest time between two completions that counts as service.
	maxCompletionGap = 100 * time.Millisecond
)

// A class holds the commands that compete for one window.
type class struct {
	// chain is zero in the class of the commands that are not payments.
	chain  api.Chain
	queue  Queue[*submission]
	window window
	limit  paymentLimit
	rates  rates
	// unverified holds the unverified calls of the tenants that have a backlog, by their connection.
	unverified Queue[*submission]
	// byAge holds the payments of known callers that have had to wait, and some that have left the queue since.
	byAge itemHeap[*submission]
	// started holds the commands from the oldest one that holds a part of the window on.
	started []*submission
	// startedCount counts all starts, and overdueCount those by age since the last one of the round robin.
	startedCount, overdueCount int
	// probeCount is the number of commands that may start beyond the window.
	probeCount                    int
	lastStartAt, lastCompletionAt time.Duration
	// shedUntil is overloadTimeout after the latest shed call.
	shedUntil time.Duration
	// serviceTime is the clock of queue. It stops while no call completes, so that a stall is not taken for an overload.
	serviceTime time.Duration
	// idleLatency is window.latency before the current backlog.
	idleLatency time.Duration
	// More than BusinessesPerWindow tenants have waited from the serviceTime contendedSince to lastContendedAt.
	contendedSince, lastContendedAt time.Duration
}

func (in *Intake) findClass(request *logformat.Request) *class {
	for i := range in.classes {
		if request.Kind == logformat.PutPayment && in.classes[i].chain == request.Intent.Payee.Chain {
			return &in.classes[i]
		}
	}
	return &in.classes[0]
}

func (c *class) getWindowSize() int { return min(int(c.window.size), c.limit.getSize()) }

func (c *class) recordCompletion(s *submission, now time.Duration) {
	c.window.recordCompletion(now - s.startedAt)
	c.serviceTime += min(now-max(c.lastCompletionAt, s.startedAt), maxCompletionGap)
	c.lastCompletionAt = now
}

// updateMinLatency takes half the age of the oldest running payment while OT limits the rate. No input delay shows OT's queue, and
// after a restart the first completions are retries of final payments, which would suggest a hundred times the capacity.
func (c *class) updateMinLatency(limit int, now time.Duration) {
	if c.window.minLatency = 0; limit != math.MaxInt && len(c.started) > 0 && c.started[0].holdsWindow {
		c.window.minLatency = (now - c.started[0].startedAt) / 2
	}
}

// trackAge lets s become overdue, unless it has started.
func (c *class) trackAge(s *submission) {
	if s.isWaiting && c.chain != 0 && s.isKnown {
		heap.Push(&c.byAge, &Item[*submission]{Value: s, Order: int64(s.receivedAt)})
		s.isTracked = true
		s.intake.waitingCounts[s.paymentHash]++
	}
}

func (c *class) endWait(s *submission) {
	if s.isWaiting = false; s.isTracked {
		counts := s.intake.waitingCounts
		if counts[s.paymentHash]--; counts[s.paymentHash] == 0 {
			delete(counts, s.paymentHash)
		}
	}
}

// findOldest returns the payment that has waited longest, or nil.
func (c *class) findOldest() *submission {
	for len(c.byAge) > 0 {
		if s := c.byAge[0].Value; s.isWaiting {
			return s
		}
		heap.Pop(&c.byAge)
	}
	return nil
}

// startNext starts the command whose turn it is, and returns nil if none may start.
func (c *class) startNext(now time.Duration) *submission {
	size, oldest := c.getWindowSize(), c.findOldest()
	isOverdue := oldest != nil && now-oldest.receivedAt >= overdueAge
	var item *Item[*submission]
	if isOverdue && c.overdueCount < overdueTurnCount {
		item = c.queue.TakeOutOfTurn(&oldest.item, size)
	}
	if c.overdueCount++; item == nil {
		c.overdueCount, item = 0, c.queue.Take(size, c.window.getShares())
	}
	if item == nil && c.probeCount > 0 {
		c.probeCount, item = c.probeCount-1, c.queue.Take(math.MaxInt, Shares{1, 1, 1})
	}
	if item == nil {
		return nil
	}
	s := item.Value
	if now-s.receivedAt < standingDelay && !item.member.parent.isOverloaded(c.serviceTime) {
		c.rates.recordPromptStart(s.path)
	}
	c.endWait(s)
	s.startedAt, s.holdsWindow, c.lastStartAt = now, true, now
	c.started, c.startedCount = append(c.started, s), c.startedCount+1
	return s
}

// allowProbes lets each shard with a backlog start one command after a pause of probeInterval between completions. Followers
// would otherwise take a leader whose window is full for one that ignores its calls.
func (c *class) allowProbes(now time.Duration) {
	if c.probeCount = 0; now-c.lastStartAt >= probeInterval && c.serviceTime > 0 && now-c.lastCompletionAt < maxLatency {
		c.probeCount = c.queue.root.ringSize
	}
}

func (c *class) release(s *submission) {
	if s.holdsWindow {
		s.holdsWindow = false
		c.queue.Release(&s.item)
	}
}

// releaseAbandoned frees the window of the commands that are stuck, so that they do not block their wallets. While others
// complete, such a payment is in a queue that it still lengthens, so the window shrinks by as much.
func (c *class) releaseAbandoned(now time.Duration) {
	for len(c.started) > 0 && (!c.started[0].holdsWindow || now-c.started[0].startedAt > answerTimeout) {
		if c.started[0].holdsWindow && c.chain != 0 && now-c.lastCompletionAt < maxLatency {
			c.window.size = max(c.window.size-1, minWindow)
		}
		c.release(c.started[0])
		c.started[0], c.started = nil, c.started[1:]
	}
}
