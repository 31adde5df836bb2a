package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/httppool"
)

const (
	// maxConcurrentAttempts lets a call pass two nodes that hang.
	maxConcurrentAttempts = 3
	// The backoff can be short, because the budget limits all calls together.
	minBackoff = 50 * time.Millisecond
	maxBackoff = 200 * time.Millisecond
	// resignInterval keeps the timestamp of a long series of retries within api.MaxClockSkew.
	resignInterval = time.Minute
	// rejectionTimeout is how long a call with an ambiguous rejection waits for its other attempts.
	rejectionTimeout = time.Second
	// stallTimeout is how long a large transfer may delay its own data, or a probe, before the call is hedged.
	stallTimeout = time.Second
)

type attempt struct {
	node      *node
	startedAt time.Time
	request   *call
	header    http.Header
	// budget granted the attempt. It is nil for the first.
	budget   *retryBudget
	response *response
	err      error
}

// execution is the state of one call. The call proceeds in rounds: a round asks each node at most
// once, and the next begins after a backoff. Each attempt after the first also waits for the budget.
type execution struct {
	client  *Client
	request *call
	accept  func(*response) error

	header   http.Header
	signedAt time.Time
	timer    *time.Timer // requests the next attempt
	budgets  *shardBudgets
	// class selects the budget of the next attempt, and budget is the one that the call waits for.
	class     attemptClass
	budget    *retryBudget
	downloads downloadSet
	// granted is nil unless the call waits for the budget, and withdraw ends that wait.
	granted  <-chan struct{}
	withdraw func()
	finished chan *attempt
	running  []*attempt
	tried    []*node // in this round
	backoff  time.Duration
	// retryAt is the latest Retry-After of a 429. That of a 503 would make the call miss the end of an outage.
	retryAt      time.Time
	isOverloaded bool
	// nextRoundAt is the end of the backoff, which the failure of an earlier attempt does not shorten.
	nextRoundAt time.Time

	// hasUnprovenVerdict says that a node gave a verdict without a valid receipt.
	hasUnprovenVerdict bool

	// mayHaveApplied says that a finished attempt may have taken effect.
	mayHaveApplied bool
	rejection      *api.Problem
	lastErr        error
}

// execute sends request until accept takes an answer, the cluster rejects it, or time runs out.
// accept runs on the caller's goroutine.
func (c *Client) execute(ctx context.Context, request *call, accept func(*response) error) (err error) {
	if request.err != nil {
		return request.err
	}
	defer func() {
		if request.isMutation && (err == nil || errors.Is(err, ErrOutcomeUnknown)) {
			c.mayHaveChangedState.Store(true)
		}
	}()
	e := &execution{
		client: c, request: request, accept: accept, backoff: minBackoff, budgets: c.router.getBudgets(request.shard),
		timer: time.NewTimer(c.timeout), finished: make(chan *attempt, maxConcurrentAttempts),
	}
	if request.retry != nil {
		e.class = classLongPoll
	}
	c.refreshNodes()
	defer e.downloads.cancelAll()
	defer e.timer.Stop()
	defer e.stopWaitingForBudget()
	if err := ctx.Err(); err != nil {
		return e.abandon(err)
	}
	e.startAttempt(ctx)
	deadline := time.After(c.timeout + request.hold)
	for {
		select {
		case <-ctx.Done():
			return e.abandon(ctx.Err())
		case <-deadline:
			e.avoidRunningNodes()
			return e.abandon(context.DeadlineExceeded)
		case <-e.timer.C:
			if e.rejection != nil {
				return e.reportRejection()
			}
			if !e.requestAttempt() {
				return fmt.Errorf("%w: %w", ErrUnavailable, e.lastErr)
			}
		case <-e.granted:
			e.granted = nil
			e.startAttempt(ctx)
		case finished := <-e.finished:
			if e.finishAttempt(finished) {
				return nil
			}
			// An attempt that is still running may take effect despite the rejection of another.
			if e.rejection != nil && (len(e.running) == 0 || !e.isRejectionAmbiguous()) {
				return e.reportRejection()
			}
		}
	}
}

// requestAttempt asks the budget for the next attempt, or schedules the next round. It returns false
// when a public call has failed on every node.
func (e *execution) requestAttempt() bool {
	if slices.ContainsFunc(e.running, e.isProgressing) {
		e.stopWaitingForBudget()
		e.timer.Reset(e.client.getCheckInterval())
		return true
	}
	e.avoidRunningNodes()
	switch isRoundComplete := len(e.tried) == e.client.router.countNodes(); {
	case len(e.running) == maxConcurrentAttempts:
	case isRoundComplete && e.request.isPublic:
		return len(e.running) > 0
	case isRoundComplete || e.isOverloaded:
		e.scheduleRound()
	default:
		if e.granted == nil {
			e.budget = &e.budgets[e.class]
			e.granted, e.withdraw = e.budget.requestAttempt()
		}
		// The hedge may become useless before the budget grants it. Payments must not poll, because the
		// timers of an outage's backlog would take the CPU that drains it.
		if len(e.running) > 0 && (e.request.mayHaveLargeResponse() || e.request.getAllowance() > 0) {
			e.timer.Reset(e.client.getCheckInterval())
		}
	}
	return true
}

func (e *execution) avoidRunningNodes() {
	for _, slow := range e.running {
		e.client.router.recordFailure(slow.node, slow.startedAt)
	}
}

// isProgressing reports whether a hedge would be useless: the attempt is the selected download, or it is
// within its allowance at a node that is alive.
func (e *execution) isProgressing(running *attempt) bool {
	if hasBegun, isSelected := e.downloads.getState(running.node, time.Now()); hasBegun {
		return isSelected
	}
	c, allowance := e.client, running.request.getAllowance()
	probeTimeout := c.getCheckInterval() * 3 / 2
	if running.request.hasLargeBody() {
		probeTimeout = max(probeTimeout, stallTimeout)
	}
	return allowance > 0 && time.Since(running.startedAt) < allowance+c.hedgeDelay+c.router.getLatency(running.node) &&
		c.probeNode(running.node, probeTimeout)
}

func (e *execution) stopWaitingForBudget() {
	if e.granted != nil {
		e.granted = nil
		e.withdraw()
	}
}

// startAttempt asks a node that this round has not tried.
func (e *execution) startAttempt(ctx context.Context) {
	c := e.client
	target := c.router.chooseNode(e.request.shard, e.tried)
	if e.budget != nil && e.request.retry != nil {
		e.request, e.signedAt = e.request.retry, time.Time{}
	}
	next := &attempt{node: target, startedAt: time.Now(), request: e.request, budget: e.budget}
	if !e.request.isPublic && e.request.needsSignature(e.signedAt, next.startedAt) {
		e.header, e.signedAt = c.signCall(e.request, next.startedAt), next.startedAt
	}
	e.running, e.tried = append(e.running, next), append(e.tried, target)
	e.setClass(classFailover)
	e.timer.Reset(c.hedgeDelay)
	next.header = e.header
	go e.runAttempt(ctx, next)
}

// needsSignature reports whether an attempt at now must be signed, if the last signature is from signedAt. Only
// reads and payments are signed again. A decision or a change would overtake those made since the call began.
func (c *call) needsSignature(signedAt, now time.Time) bool {
	return signedAt.IsZero() || (!c.isMutation || c.resolvesConflict) && now.Sub(signedAt) > resignInterval
}

// runAttempt lets an attempt that loses to a hedge run to its end, because canceling it closes an HTTP/1.1
// connection. The exception is a large response, which would slow the next call.
func (e *execution) runAttempt(ctx context.Context, a *attempt) {
	var reportProgress func(size int) error
	if a.request.mayHaveLargeResponse() {
		reportProgress = func(size int) error {
			e.client.router.recordLiveness(a.node)
			return e.downloads.recordProgress(a.node, size, time.Now())
		}
	}
	header := a.header
	if a.request.transaction != nil {
		header = e.client.clusterClock.addDeadline(ctx, header)
	}
	a.response, a.err = e.client.sendWithProgress(ctx, a.node.url, a.request, header, reportProgress)
	e.downloads.recordEnd(a.node)
	e.finished <- a
}

func (e *execution) setClass(class attemptClass) {
	if e.class != classLongPoll {
		e.class = class
	}
}

func (e *execution) addCredit(answered *attempt) {
	if answered.budget != nil {
		answered.budget.addCredit(extraAnswerCredit)
		return
	}
	for class := range e.budgets {
		e.budgets[class].addCredit(firstAnswerCredit)
	}
}

func (e *execution) scheduleRound() {
	e.tried, e.isOverloaded = e.tried[:0], false
	for _, running := range e.running {
		e.tried = append(e.tried, running.node)
	}
	delay := max(time.Until(e.retryAt), 0) + e.backoff/2 + rand.N(e.backoff/2)
	e.nextRoundAt = time.Now().Add(delay)
	e.timer.Reset(delay)
	e.backoff = min(2*e.backoff, maxBackoff)
}

// finishAttempt reports whether the attempt's answer ends the call successfully.
func (e *execution) finishAttempt(finished *attempt) bool {
	e.running = slices.DeleteFunc(e.running, func(running *attempt) bool { return running == finished })
	router, answer, err := e.client.router, finished.response, finished.err
	if err == nil {
		if err = e.accept(answer); err == nil {
			router.recordAnswer(finished.node)
			e.addCredit(finished)
			if len(e.request.ids) > 0 { // A call without a business has no fixed shard.
				router.recordLeader(e.request.shard, cmp.Or(answer.leaderURL, finished.node.url))
			}
			return true
		}
		err = fmt.Errorf("%s: %w", finished.node.url, err)
	}
	problem, _ := errors.AsType[*api.Problem](err)
	if problem != nil {
		e.client.clusterClock.recordTime(problem.ClusterTime)
	}
	switch {
	case problem == nil || isNodeFailure(problem.Status):
		if !errors.Is(err, context.Canceled) {
			router.recordFailure(finished.node, time.Now())
		}
		if problem != nil {
			e.setClass(classUnavailable)
		}
	case problem.Code == api.ProblemUnauthenticated && finished.isStaleRead():
		router.recordAnswer(finished.node)
		e.signedAt = time.Time{}
	case problem.Status == http.StatusTooManyRequests && problem.Code != api.ProblemQuotaExceeded:
		router.recordAnswer(finished.node)
		e.isOverloaded, e.retryAt = true, time.Now().Add(answer.retryAfter)
		e.setClass(classOverloaded)
		e.stopWaitingForBudget()
	default:
		router.recordAnswer(finished.node)
		if e.rejection == nil {
			e.timer.Reset(rejectionTimeout)
		}
		e.rejection = problem
		e.mayHaveApplied = e.mayHaveApplied || problem.IsExecuted || hasExpiredTimestamp(problem) // A proxy may have sent an earlier copy.
		e.stopWaitingForBudget()
		e.addCredit(finished)
		return false
	}
	e.mayHaveApplied = e.mayHaveApplied || !errors.Is(err, httppool.ErrNotSent)
	e.hasUnprovenVerdict = e.hasUnprovenVerdict || errors.Is(err, errInvalidReceipt)
	e.lastErr = err
	if e.rejection == nil && e.granted == nil {
		e.timer.Reset(time.Until(e.nextRoundAt))
	}
	return false
}

// isStaleRead reports whether a is a read whose timestamp is old by the wall clock, as after a suspend. A mutation
// from before a suspend may no longer be intended.
func (a *attempt) isStaleRead() bool {
	timestamp, err := strconv.ParseInt(a.header.Get(api.HeaderTimestamp), 10, 64)
	return err == nil && !a.request.isMutation && time.Since(time.UnixMilli(timestamp)) > resignInterval
}

// isNodeFailure reports whether status says only that a node could not read or serve the request.
func isNodeFailure(status int) bool {
	return status >= http.StatusInternalServerError || status == http.StatusRequestTimeout || status == http.StatusRequestHeaderFieldsTooLarge
}

func hasExpiredTimestamp(problem *api.Problem) bool {
	return problem.Code == api.ProblemUnauthenticated && problem.ClusterTime != 0
}

// isRejectionAmbiguous reports whether the rejection could hide the effect of another attempt. One that the log
// remembers holds for all copies. But it has no receipt, so it must not deny a signature that another attempt may have got.
func (e *execution) isRejectionAmbiguous() bool {
	code := e.rejection.Code
	isResolved := e.request.resolvesConflict && (code == api.ProblemRequestIDConflict || code == api.ProblemTransactionRejected)
	// reconciliation_required says itself that the outcome is unknown.
	if !e.request.isMutation || code == api.ProblemReconciliationRequired || isResolved {
		return false
	}
	isRemembered := code != api.ProblemQuotaExceeded && code != api.ProblemUnauthenticated
	return !isRemembered || e.rejection.IsExecuted || e.request.transaction != nil
}

func (e *execution) reportRejection() error {
	if e.isRejectionAmbiguous() && (e.mayHaveApplied || len(e.running) > 0) {
		cause := fmt.Errorf("another copy of the request may have taken effect before one got %w", e.rejection)
		if hasExpiredTimestamp(e.rejection) {
			cause = fmt.Errorf("%w; correct the client's clock if it is slow", cause)
		}
		return newUnknownOutcomeError(cause)
	}
	if e.rejection.Code == api.ProblemQuotaExceeded {
		return &QuotaError{Problem: e.rejection, RetryAfter: e.rejection.RetryAfter}
	}
	return e.rejection
}

func (e *execution) abandon(cause error) error {
	cause = newAbandonedError(cause, e.lastErr)
	if e.request.isMutation || e.hasUnprovenVerdict {
		return newUnknownOutcomeError(cause)
	}
	return cause
}
