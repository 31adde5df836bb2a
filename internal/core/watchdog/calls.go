package watchdog

import (
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const (
	// OfferInterval is the period at which a node offers each command that it has forwarded, and that has no answer yet.
	OfferInterval = 200 * time.Millisecond
	// MinCallTimeout is the time that an offered call must have left. A sender could otherwise make calls expire at a working leader.
	MinCallTimeout = time.Second

	// appendTimeout leaves a client the time to reach a follower, and a successor to answer, within 2 s.
	appendTimeout = 500 * time.Millisecond
	// answerTimeout exceeds both the wait in an overloaded leader's queue and the delay that two dishonest signers can cause.
	answerTimeout    = 3 * time.Second
	precheckInterval = 100 * time.Millisecond
)

// Call is a client's command that this node has sent to the leader. Its signature may be invalid.
type Call struct {
	Request *logformat.Request
	// PacingDelay is how long a working leader may hold the command back after its latest entry.
	PacingDelay time.Duration
	// Relay sends a copy to each of followers, which forward and offer it too. It must not block. It is nil in such a copy.
	Relay func(followers []cluster.NodeID)

	isFinished, isAnswered atomic.Bool
}

// Finish ends the call, from any goroutine. A 429 is an answer, and a 503 is none.
func (c *Call) Finish(isAnswered bool) {
	c.isAnswered.Store(isAnswered)
	c.isFinished.Store(true)
}

// callStage is how far a command has come in the follower's own ledger.
type callStage uint8

const (
	// stageNotOwed is that of a command for which no work can be demanded.
	stageNotOwed callStage = iota
	stageNotAppended
	stageSigning
	stageDecided
)

// CallHost is the replica of a CallTracker.
type CallHost interface {
	IsAuthentic(*logformat.Request) bool
	// Precheck is ledger.Ledger.Precheck at the cluster's time.
	Precheck(*logformat.Request) (outcome ledger.Outcome, isDone bool, err error)
	GetAppliedIndex() uint64
	// ListOtherFollowers returns the voters other than the leader and this node.
	ListOtherFollowers() []cluster.NodeID
}

// CallTracker derives WorkAppend and WorkAnswer from at most two calls at a time, so its cost does not grow with the load.
type CallTracker struct {
	// first is the call that the leader must answer. Once that is appended, next is one that is not, and later takes its position.
	first, next trackedCall
}

type trackedCall struct {
	// call is nil while none is tracked.
	call         *Call
	stage        callStage
	nextPrecheck time.Duration
	// servedCount is the number of tracked calls that were answered or signed.
	servedCount uint64
}

// Tick tracks the calls of a follower in w. offered is the latest call since the last Tick, or nil. allowance extends the timeouts.
func (t *CallTracker) Tick(w *Watchdog, host CallHost, offered *Call, allowance time.Duration) {
	first, next := &t.first, &t.next
	first.updateCall(w.now, host)
	next.updateCall(w.now, host)
	if first.call == nil {
		first.call, first.stage, next.call = next.call, next.stage, nil
	} else if !next.isAwaitingAppend() {
		next.call = nil
	}
	if offered != nil && offered != first.call && !offered.isFinished.Load() {
		if first.call == nil {
			first.adoptCall(host, offered, stageDecided)
		} else if next.call == nil && !first.isAwaitingAppend() {
			next.adoptCall(host, offered, stageNotAppended)
		}
	}
	latest, timeout := first, appendTimeout+allowance
	if next.call != nil {
		latest = next
	}
	if latest.call != nil {
		timeout += latest.call.PacingDelay
	}
	w.Track(WorkAppend, latest.isAwaitingAppend(), first.servedCount+next.servedCount+host.GetAppliedIndex(), timeout)
	w.Track(WorkAnswer, first.call != nil, first.servedCount, answerTimeout+4*allowance) // A payment has four steps.
}

func (t *trackedCall) isAwaitingAppend() bool { return t.call != nil && t.stage == stageNotAppended }

// adoptCall tracks call if work is owed for it, and it has not passed maxStage.
func (t *trackedCall) adoptCall(host CallHost, call *Call, maxStage callStage) {
	//guard:reject I7 sim.TestDishonestFollowersDeposeNoLeader
	if !host.IsAuthentic(call.Request) {
		return
	}
	if t.stage = findStage(host, call.Request); t.stage == stageNotOwed || t.stage > maxStage {
		return
	}
	if t.call = call; call.Relay != nil {
		call.Relay(host.ListOtherFollowers())
	}
}

// updateCall keeps a reserved payment after its call has timed out, because the leader still owes its signature.
func (t *trackedCall) updateCall(now time.Duration, host CallHost) {
	if t.call == nil {
		return
	}
	isFinished, previous := t.call.isFinished.Load(), t.stage
	if now >= t.nextPrecheck {
		t.stage, t.nextPrecheck = findStage(host, t.call.Request), now+precheckInterval
	}
	isOver := t.stage == stageNotOwed || isFinished && t.stage != stageSigning
	if t.call.isAnswered.Load() || isOver && t.stage != previous {
		t.servedCount++
	} else if !isOver {
		return
	}
	t.call = nil
}

func findStage(host CallHost, request *logformat.Request) callStage {
	switch outcome, isDone, err := host.Precheck(request); {
	//guard:reject I7 sim.TestDishonestFollowersDeposeNoLeader only=Problem
	case err != nil || outcome.Problem != nil:
		return stageNotOwed
	case !isDone:
		return stageNotAppended
	case outcome.Open != nil && outcome.Open.Phase == record.PhaseSigning:
		return stageSigning
	//guard:reject I7 sim.TestUnopenableSealDeposesNoLeader only=Open
	case outcome.Open != nil || outcome.Payment != nil && outcome.Payment.Status == api.StatusSigning:
		return stageNotOwed // One dishonest signer can make a seal that no leader can open.
	}
	return stageDecided
}
