package retry

import (
	"cmp"
	"slices"
	"time"
)

// retryInterval is the time between the retries of a lane that gets no answers.
const retryInterval = 100 * time.Millisecond

type laneKey struct {
	shard int
	class Class
	// isExcess selects the calls beyond Config.MaxCallsPerWallet.
	isExcess bool
}

// A lane holds the calls of one class to one shard, because a shard can be without a quorum while the others work.
type lane struct {
	// inFlightCount is the number of calls with a running attempt.
	inFlightCount, maxInFlight int
	// ready calls wait until inFlightCount falls, and suspended ones for an answer to another call, or for resumeAt.
	ready, suspended callQueue
	resumeAt         Time
	// These count the retries since the last answer. Those after StatusUnavailable must not delay a failover.
	failoverCount, unavailableCount int
}

// callQueue is sorted by age.
type callQueue []*Call

func (c *Call) findQueueIndex() int {
	index, _ := slices.BinarySearchFunc(*c.queue, c, compareAges)
	return index
}

// leaveQueue moves the older calls, which are usually none.
func (c *Call) leaveQueue() {
	if queue := c.queue; queue != nil {
		copy((*queue)[1:], (*queue)[:c.findQueueIndex()])
		(*queue)[0], *queue, c.queue = nil, (*queue)[1:], nil
	}
}

func (s *Scheduler) getLane(key laneKey) *lane {
	l := s.lanesByKey[key]
	if l == nil {
		l = &lane{maxInFlight: s.config.MaxInFlight, resumeAt: Never}
		if key.class == ClassPoll { // A waiting poll is no work for a node.
			l.maxInFlight += s.config.MaxQueued
		}
		s.lanesByKey[key], s.lanes = l, append(s.lanes, l)
	}
	return l
}

// enqueue moves call to one of its lane's queues, or ends it if they are full.
func (s *Scheduler) enqueue(call *Call, queue *callQueue) {
	call.leaveQueue()
	if l := call.lane; len(call.running) == 0 && len(l.ready)+len(l.suspended) >= s.config.MaxQueued {
		s.endCall(call, OutcomeQueueFull)
		return
	}
	call.checkAt, call.queue = Never, queue
	*queue = slices.Insert(*queue, call.findQueueIndex(), call)
}

// startOrEnqueue starts an attempt, unless that would exceed the lane's calls in flight or overtake an older call.
func (s *Scheduler) startOrEnqueue(call *Call) {
	if l := call.lane; len(call.running) > 0 || l.inFlightCount < l.maxInFlight && (len(l.ready) == 0 || call.sequence < l.ready[0].sequence) {
		s.startAttempt(call)
	} else {
		s.enqueue(call, &l.ready)
	}
}

func (s *Scheduler) startReadyCalls(l *lane) {
	for l.inFlightCount < l.maxInFlight && len(l.ready) > 0 {
		oldest := l.ready[0]
		oldest.leaveQueue()
		s.startAttempt(oldest)
	}
	if l.inFlightCount == 0 && len(l.suspended) == 0 {
		l.failoverCount, l.unavailableCount = 0, 0
	}
}

// retryCall makes the next attempt of a call whose attempts have failed or stalled. retryCount is one of its lane's.
func (s *Scheduler) retryCall(call *Call, retryCount *int) {
	isRoundComplete := call.countTriedNodes() == len(s.nodes)
	switch {
	case call.Class == ClassPublic && !isRoundComplete:
		s.startOrEnqueue(call)
	case call.Class == ClassPublic:
		if len(call.running) == 0 {
			s.endCall(call, OutcomeExhausted)
		}
	case isRoundComplete || *retryCount >= s.config.RetriesPerAnswer:
		s.suspendCall(call, retryInterval)
	default:
		*retryCount++
		s.startOrEnqueue(call)
	}
}

func (s *Scheduler) suspendCall(call *Call, delay time.Duration) {
	l := call.lane
	call.retryAt = s.now + max(delay, retryInterval)
	l.resumeAt = min(l.resumeAt, call.retryAt)
	s.wakeAt = min(s.wakeAt, l.resumeAt)
	s.enqueue(call, &l.suspended)
}

// resumeOldestCalls follows an answer, which shows that the shard works and has room for another call.
func (s *Scheduler) resumeOldestCalls(l *lane) {
	for l.failoverCount, l.unavailableCount = 0, 0; l.failoverCount < s.config.RetriesPerAnswer && len(l.suspended) > 0; {
		oldest, cost := l.suspended[0], 1
		if oldest.isShed { // Two for each answer find spare capacity quickly, and cause at most one 429.
			cost = s.config.RetriesPerAnswer / 2
		}
		l.failoverCount += cost
		s.resumeCall(oldest)
	}
}

// resumeDueCall selects the due call with the fewest attempts, so that one that always fails cannot starve the others.
// Of those it takes the newest, because the oldest may time out before its answer can resume the others.
func (s *Scheduler) resumeDueCall(l *lane) {
	var selected *Call
	l.resumeAt = Never
	for _, call := range l.suspended {
		l.resumeAt = min(l.resumeAt, call.retryAt)
		if call.retryAt <= s.now && (selected == nil || cmp.Or(call.attemptCount-selected.attemptCount, compareAges(selected, call)) < 0) {
			selected = call
		}
	}
	if selected != nil {
		l.resumeAt = s.now + retryInterval
		s.resumeCall(selected)
	}
}

// resumeCall omits a hedge that has become needless during the suspension.
func (s *Scheduler) resumeCall(call *Call) {
	if call.leaveQueue(); s.checkStall(call) {
		s.startOrEnqueue(call)
	}
}

func compareAges(a, b *Call) int { return cmp.Compare(a.sequence, b.sequence) }
