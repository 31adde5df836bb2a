package retry

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// maxInFlight is enough for 80,000 payments a second to one shard, at a latency of 50 ms.
	maxInFlight = 4096
	// maxQueued holds 20 s of an outage at 3,000 payments a second to one shard.
	maxQueued = 65536
	// maxCallsPerWallet is enough for 300 payments a second at a latency of 1.7 s.
	maxCallsPerWallet = 512
	// retriesPerAnswer resumes a thousand calls within two round trips.
	retriesPerAnswer = 32
	// minTickInterval bounds the time that ticks take, because each visits all calls.
	minTickInterval = 10 * time.Millisecond
)

// ErrQueueFull describes OutcomeQueueFull.
var ErrQueueFull = fmt.Errorf("the client already holds %d waiting calls to this shard", maxQueued)

// Sender makes the attempts of one call.
type Sender interface {
	// Send begins an attempt, which must lead to one call of ticket.Finish. It runs on the goroutine
	// of Execute, and must not block for longer than Config.HedgeDelay.
	Send(ticket Ticket)
}

// Attempt is a finished attempt.
type Attempt interface {
	// Evaluate decodes and verifies the response. It runs on the goroutine of Execute, unless the call has ended.
	Evaluate() Result
}

// Ticket permits one attempt.
type Ticket struct {
	Node int
	// IsFirst is false for a retry or a hedge, and IsHedge says that other attempts of the call have stalled.
	IsFirst, IsHedge bool
	call             *Call
}

// Finish hands the attempt to its call. It does not block.
func (t Ticket) Finish(finished Attempt) { t.call.events <- event{ticket: t, finished: finished} }

// event is the end of a call, the end of an attempt, or else a ticket for an attempt.
type event struct {
	outcome  Outcome
	finished Attempt
	ticket   Ticket
}

// Executor runs a Scheduler on the real clock. It is safe for concurrent use.
type Executor struct {
	origin    time.Time
	probeNode func(node int) error

	mutex     sync.Mutex
	scheduler *Scheduler
	timer     *time.Timer
	// tickAt is when timer fires, and tickedAt when it last did.
	tickAt, tickedAt Time
}

// NewExecutor returns an executor without nodes. probeNode makes a request that needs no work.
func NewExecutor(hedgeDelay time.Duration, probeNode func(node int) error) *Executor {
	e := &Executor{origin: time.Now().Add(-time.Hour), probeNode: probeNode, tickAt: Never}
	config := Config{
		HedgeDelay: hedgeDelay, MaxInFlight: maxInFlight, MaxQueued: maxQueued, MaxCallsPerWallet: maxCallsPerWallet,
		RetriesPerAnswer: retriesPerAnswer, DrawIndex: rand.IntN,
	}
	e.scheduler, e.timer = NewScheduler(config, executorOutput{e}), time.AfterFunc(Never, e.tick)
	e.timer.Stop()
	return e
}

// Update calls update with exclusive access to the scheduler.
func (e *Executor) Update(update func(s *Scheduler, now Time)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Since(e.origin)
	update(e.scheduler, now)
	if tickAt := max(e.scheduler.GetWakeTime(), e.tickedAt+minTickInterval); tickAt < e.tickAt {
		e.tickAt = tickAt
		e.timer.Reset(tickAt - now)
	}
}

func (e *Executor) tick() {
	e.Update(func(s *Scheduler, now Time) {
		e.tickAt, e.tickedAt = Never, now
		s.Tick(now)
	})
}

// RecordActivity is [Scheduler.RecordActivity].
func (e *Executor) RecordActivity(node int) {
	e.Update(func(s *Scheduler, now Time) { s.RecordActivity(node, now) })
}

// RecordProgress is [Scheduler.RecordProgress] for the attempt of ticket.
func (e *Executor) RecordProgress(ticket Ticket, size int) (mayContinue bool) {
	e.Update(func(s *Scheduler, now Time) { mayContinue = s.RecordProgress(ticket.call, ticket.Node, size, now) })
	return mayContinue
}

// Execute runs a call to its end. Attempts that are still running then are left to the sender.
func (e *Executor) Execute(ctx context.Context, request Request, sender Sender) Outcome {
	if ctx.Err() != nil {
		return OutcomeCanceled
	}
	// Each running attempt has at most one event in the channel, so no send blocks.
	call := &Call{Request: request, events: make(chan event, MaxConcurrentAttempts+1)}
	e.Update(func(s *Scheduler, now Time) { s.Submit(call, now) })
	for {
		var next event
		select {
		case next = <-call.events: // This case alone does not take the lock of ctx.Done, which many calls share.
		default:
			select {
			case next = <-call.events:
			case <-ctx.Done():
				e.Update(func(s *Scheduler, now Time) { s.Cancel(call, now) })
				return OutcomeCanceled
			}
		}
		switch {
		case next.finished != nil:
			result := next.finished.Evaluate()
			e.Update(func(s *Scheduler, now Time) {
				if result.Status == StatusFailed && ctx.Err() != nil { // The node is not at fault.
					s.Cancel(call, now)
				}
				s.Finish(call, next.ticket.Node, result, now)
				next.outcome = call.outcome // No other attempt may be evaluated after the one that ends the call.
			})
		case next.outcome == "":
			sender.Send(next.ticket)
		}
		if next.outcome != "" {
			return next.outcome
		}
	}
}

// executorOutput passes the scheduler's decisions to the goroutines of their calls.
type executorOutput struct{ executor *Executor }

func (executorOutput) StartAttempt(call *Call, node int) {
	isHedge := len(call.running) > 1 && call.attemptCount >= call.RandomCopyCount
	call.events <- event{ticket: Ticket{Node: node, IsFirst: call.attemptCount == 0, IsHedge: isHedge, call: call}}
}

func (executorOutput) EndCall(call *Call, outcome Outcome) { call.events <- event{outcome: outcome} }

func (o executorOutput) StartProbe(node int) {
	go func() {
		if o.executor.probeNode(node) == nil {
			o.executor.Update(func(s *Scheduler, now Time) { s.RecordProbeAnswer(node, now) })
		}
	}()
}
