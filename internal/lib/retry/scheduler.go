// Package retry decides when and where a client sends the attempts of its calls.
//
// A [Scheduler] is a state machine without I/O, clock or goroutine. The Go SDK and the load generator run it through
// an [Executor]. The TypeScript SDK has a port of it, and both pass the vectors in testdata.
//
// Each lane bounds its calls in flight, and queues a bounded number more, oldest first. A call whose attempt fails
// or stalls goes to another node at once, unless many have done so since the lane's last answer. Then it is
// suspended, as it is after a 429. Each answer resumes the oldest suspended calls, so a backlog drains as fast as
// the shard answers. Without answers, a timer resumes one call at a time.
package retry

import (
	"slices"
	"time"
)

const (
	// MaxConcurrentAttempts lets a call pass two nodes that hang.
	MaxConcurrentAttempts = 3
	// AttemptTimeout is when the caller must end an attempt, beyond its allowance. It leaves a margin over
	// the 2 s within which a node answers or says 503.
	AttemptTimeout = 5 * time.Second
	// rejectionTimeout is how long a call waits for its other attempts after StatusCopyRejected.
	rejectionTimeout = time.Second
)

// Config configures a Scheduler.
type Config struct {
	// HedgeDelay is how long a node that holds a call may be silent before the call also goes to another.
	HedgeDelay time.Duration
	// MaxInFlight and MaxQueued apply to each lane.
	MaxInFlight, MaxQueued int
	// MaxCallsPerWallet keeps a runaway agent from filling its lane. Further calls get another one.
	MaxCallsPerWallet int
	// RetriesPerAnswer is the number of retries and hedges that a lane starts at once after each answer. It is even.
	RetriesPerAnswer int
	// DrawIndex returns a random number from 0 to count-1.
	DrawIndex func(count int) int
}

// Output carries out a Scheduler's decisions. Its methods must not call the Scheduler.
type Output interface {
	// StartAttempt must lead to one call of Scheduler.Finish.
	StartAttempt(call *Call, node int)
	// StartProbe leads to a call of Scheduler.RecordProbeAnswer if the node answers a request without work.
	StartProbe(node int)
	EndCall(call *Call, outcome Outcome)
}

// Scheduler holds the calls of one client. It numbers nodes from 0. It is not safe for concurrent use.
type Scheduler struct {
	config Config
	output Output
	// now is the time of the current input.
	now, wakeAt Time

	nodes   []nodeState
	leaders map[int]int
	// probeLatency is that of the latest answered probe. It is the estimate for a node that has answered none.
	probeLatency time.Duration

	calls            []*Call
	lastSequence     uint64
	lanes            []*lane
	lanesByKey       map[laneKey]*lane
	walletCallCounts map[[2]string]int
}

// NewScheduler returns a scheduler without nodes.
func NewScheduler(config Config, output Output) *Scheduler {
	return &Scheduler{
		config: config, output: output, wakeAt: Never, leaders: map[int]int{}, lanesByKey: map[laneKey]*lane{}, walletCallCounts: map[[2]string]int{},
	}
}

// GetWakeTime returns when Tick is next needed.
func (s *Scheduler) GetWakeTime() Time { return s.wakeAt }

// Submit begins a call. The scheduler must have a node.
func (s *Scheduler) Submit(call *Call, now Time) {
	s.now = now
	s.lastSequence++
	if call.Wallet != [2]string{} {
		s.walletCallCounts[call.Wallet]++
	}
	call.lane = s.getLane(laneKey{call.Shard, call.Class, s.walletCallCounts[call.Wallet] > s.config.MaxCallsPerWallet})
	call.sequence, call.index, call.deadline = s.lastSequence, len(s.calls), now+call.Timeout
	s.calls, s.wakeAt = append(s.calls, call), min(s.wakeAt, call.deadline)
	s.startOrEnqueue(call)
}

// Cancel ends a call with OutcomeCanceled, unless it has ended.
func (s *Scheduler) Cancel(call *Call, now Time) {
	if s.now = now; call.outcome == "" {
		s.endCall(call, OutcomeCanceled)
		s.startReadyCalls(call.lane)
	}
}

// Finish reports the end of call's attempt on node. It ignores an attempt that has outlived its call.
func (s *Scheduler) Finish(call *Call, node int, result Result, now Time) {
	if s.now = now; call.outcome != "" {
		return
	}
	if call.running = slices.DeleteFunc(call.running, func(a attempt) bool { return a.node == node }); len(call.running) == 0 {
		call.lane.inFlightCount--
	}
	call.downloads.recordEnd(node)
	call.mayHaveApplied = call.mayHaveApplied || result.MayHaveApplied
	s.recordResult(node, result.Status)
	switch result.Status {
	case StatusAnswered:
		s.confirmLeader(call.Shard, result.Leader)
		s.endCall(call, OutcomeAnswered)
		s.resumeOldestCalls(call.lane)
	case StatusRejected, StatusCopyRejected:
		if call.leaveQueue(); call.rejection == "" {
			s.setCheckTime(call, now+rejectionTimeout)
		}
		call.rejection = result.Status
		s.continueCall(call, result)
		s.resumeOldestCalls(call.lane)
	case StatusOverloaded:
		call.isShed, call.failedNodes = true, nil // Another node would only forward the call to the same leader.
		s.continueCall(call, result)
	case StatusUnavailable, StatusFailed:
		call.failedNodes = append(call.failedNodes, node)
		s.continueCall(call, result)
	}
	s.startReadyCalls(call.lane)
}

// continueCall takes the next step of a call whose attempt has ended without an answer.
func (s *Scheduler) continueCall(call *Call, result Result) {
	switch {
	case call.rejection != "":
		// An attempt that is still running may take effect despite the rejection of another.
		if call.rejection == StatusRejected || len(call.running) == 0 {
			s.reportRejection(call)
		}
	case call.isShed && call.EndsWhenShed:
		s.checkCall(call)
	case result.Status == StatusOverloaded:
		s.suspendCall(call, result.RetryAfter)
	case call.queue != nil || !s.checkStall(call):
	case result.Status == StatusUnavailable:
		s.retryCall(call, &call.lane.unavailableCount)
	default:
		s.retryCall(call, &call.lane.failoverCount)
	}
}

// Tick handles the timeouts that have passed.
func (s *Scheduler) Tick(now Time) {
	s.now, s.wakeAt = now, Never
	var due []*Call
	for _, call := range s.calls {
		if wakeAt := min(call.deadline, call.checkAt); wakeAt <= now {
			due = append(due, call)
		} else {
			s.wakeAt = min(s.wakeAt, wakeAt)
		}
	}
	slices.SortFunc(due, compareAges)
	for _, call := range due {
		if s.checkCall(call); call.outcome == "" {
			s.wakeAt = min(s.wakeAt, call.deadline)
		}
	}
	for _, l := range s.lanes {
		if l.resumeAt <= now {
			s.resumeDueCall(l)
		}
		s.startReadyCalls(l)
		s.wakeAt = min(s.wakeAt, l.resumeAt)
	}
}

func (s *Scheduler) checkCall(call *Call) {
	switch {
	case call.deadline <= s.now:
		s.avoidRunningNodes(call)
		s.endCall(call, OutcomeTimedOut)
	case call.rejection != "":
		s.reportRejection(call)
	case !s.checkStall(call):
	case call.isShed && call.EndsWhenShed:
		s.endCall(call, OutcomeShed)
	default:
		s.avoidRunningNodes(call)
		if s.setCheckTime(call, s.now+s.getCheckInterval()); len(call.running) < min(MaxConcurrentAttempts, len(s.nodes)) {
			s.retryCall(call, &call.lane.failoverCount)
		}
	}
}

func (s *Scheduler) setCheckTime(call *Call, checkAt Time) {
	call.checkAt, s.wakeAt = checkAt, min(s.wakeAt, checkAt)
}

func (s *Scheduler) startAttempt(call *Call) {
	if call.countTriedNodes() == len(s.nodes) {
		call.failedNodes = nil
	}
	if len(call.running) == 0 {
		call.lane.inFlightCount++
		call.inFlightSince = s.now
	}
	next := attempt{node: s.chooseNode(call), startedAt: s.now, allowance: call.Allowance}
	if call.Class == ClassPoll && call.attemptCount > 0 {
		next.allowance = 0
	}
	call.running, call.isShed = append(call.running, next), false
	s.setCheckTime(call, s.now+s.config.HedgeDelay)
	s.output.StartAttempt(call, next.node)
	if call.attemptCount++; call.attemptCount < min(call.RandomCopyCount, len(s.nodes)) {
		s.startAttempt(call)
	}
}

func (s *Scheduler) reportRejection(call *Call) {
	if call.rejection == StatusCopyRejected && (call.mayHaveApplied || len(call.running) > 0) {
		s.endCall(call, OutcomeAmbiguous)
	} else {
		s.endCall(call, OutcomeRejected)
	}
}

// endCall leaves it to the caller to start the lane's ready calls.
func (s *Scheduler) endCall(call *Call, outcome Outcome) {
	if call.leaveQueue(); len(call.running) > 0 {
		call.lane.inFlightCount--
	}
	if s.walletCallCounts[call.Wallet] > 1 {
		s.walletCallCounts[call.Wallet]--
	} else {
		delete(s.walletCallCounts, call.Wallet)
	}
	last := len(s.calls) - 1
	s.calls[last].index, s.calls[call.index] = call.index, s.calls[last]
	s.calls, call.outcome = slices.Delete(s.calls, last, last+1), outcome
	s.output.EndCall(call, outcome)
}
