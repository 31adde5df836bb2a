package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/httppool"
	"github.com/cuvane/cuvane/internal/lib/retry"
)

// resignInterval keeps the timestamp of a long series of retries within api.MaxClockSkew.
const resignInterval = time.Minute

// execution connects one call to package retry, which decides when and where its attempts start.
type execution struct {
	ctx     context.Context
	client  *Client
	request *call
	accept  func(*response) error
	trace   Trace

	credentials    credentials
	signedAt       time.Time
	signatureCount int
	// hasUnprovenVerdict says that a node gave a verdict without a valid receipt.
	hasUnprovenVerdict bool
	rejection          *api.Problem
	lastErr            error
	// signerErr is that of a signature after the first.
	signerErr error
}

// attempt is one copy of a call at one node.
type attempt struct {
	execution *execution
	ticket    retry.Ticket
	request   requestCopy
	response  response
	err       error
	startedAt time.Time
}

// execute sends request until accept takes an answer, the cluster rejects it, or time runs out.
// accept runs on the caller's goroutine.
func (c *Client) execute(ctx context.Context, request *call, accept func(*response) error) error {
	if request.err != nil {
		return request.err
	}
	c.refreshNodes()
	e := &execution{ctx: ctx, client: c, request: request, accept: accept}
	e.trace, _ = ctx.Value(traceKey{}).(Trace)
	// Nodes serve calls in the order of their timestamps, so the time in the queue must count.
	if err := e.refreshSignature(time.Now()); err != nil {
		return err
	}
	err := e.convertOutcome(c.router.executor.Execute(ctx, request.describe(c.timeout), e))
	if request.isMutation && (err == nil || errors.Is(err, ErrOutcomeUnknown)) {
		c.mayHaveChangedState.Store(true)
	}
	if err != nil && e.signerErr != nil {
		return fmt.Errorf("%w; before a retry, %w", err, e.signerErr)
	}
	return err
}

// refreshSignature keeps the previous signature after an error.
func (e *execution) refreshSignature(now time.Time) error {
	if e.request.isPublic || !e.request.needsSignature(e.signedAt, now) {
		return nil
	}
	signed, err := e.client.signCall(e.request, now)
	if e.signedAt = now; err == nil {
		e.credentials, e.signatureCount = signed, e.signatureCount+1
	}
	return err
}

// needsSignature reports whether an attempt at now must be signed, if the last signature is from signedAt. Only
// reads, payments and freezes are signed again. A decision or another change would overtake those made since the call began.
func (c *call) needsSignature(signedAt, now time.Time) bool {
	return signedAt.IsZero() || (!c.isMutation || c.resolvesConflict || c.callKey != nil) && now.Sub(signedAt) > resignInterval
}

// Send implements retry.Sender. An attempt that loses to a hedge runs to its end, because canceling it closes an
// HTTP/1.1 connection. The exception is a large response, which would slow the next call.
func (e *execution) Send(ticket retry.Ticket) {
	c, now := e.client, time.Now()
	if !ticket.IsFirst && e.request.retry != nil {
		e.request, e.signedAt = e.request.retry, time.Time{}
	}
	e.signerErr = cmp.Or(e.refreshSignature(now), e.signerErr)
	target := c.router.getNode(ticket.Node)
	if !e.request.isPublic {
		target.calledAt.Store(now.Unix())
	}
	copied := requestCopy{call: e.request, credentials: e.credentials, traceparent: e.trace.Traceparent}
	if e.request.transaction != nil {
		copied.deadline = c.clusterClock.computeDeadline(e.ctx)
	}
	(&attempt{execution: e, ticket: ticket, request: copied, response: response{node: target, credentials: e.credentials}, startedAt: now}).start()
}

func (a *attempt) start() {
	request := &a.request
	request.recoveryTime = a.execution.client.recoveryTimes.getTime(request.shard)
	if !request.isMultiplexed || request.traceparent != "" || !a.response.node.payments.TrySend(new(request.buildStreamRequest()), a) {
		go a.makeSingleCall(*request)
	}
}

// finish repeats an attempt that named an outdated recovery. That is no failure of its node, and the recovered log has not run it.
func (a *attempt) finish() {
	a.reportToTrace()
	isOutdated := false
	if a.err == nil {
		isOutdated, a.err = a.execution.client.adoptRecovery(&a.request, &a.response)
	}
	//guard:reject I3 TestClientGetsNoAnswerFromALogBeforeAKnownRecovery
	if isOutdated {
		a.startedAt = time.Now()
		go a.start()
	} else {
		a.ticket.Finish(a)
	}
}

func (a *attempt) makeSingleCall(request requestCopy) {
	e := a.execution
	var reportProgress func(size int) bool
	if request.mayHaveLargeResponse() {
		reportProgress = func(size int) bool { return e.client.router.executor.RecordProgress(a.ticket, size) }
	}
	a.err = e.client.sendWithProgress(e.ctx, request, reportProgress, &a.response)
	a.finish()
}

// ReceiveAnswer implements httppool.PaymentReceiver.
func (a *attempt) ReceiveAnswer(answer *api.StreamAnswer, err error) {
	if err != nil {
		a.err = fmt.Errorf("%s: %w", a.response.node.url, err)
	} else {
		a.response.setStreamAnswer(answer)
	}
	a.finish()
}

// Evaluate implements retry.Attempt.
func (a *attempt) Evaluate() retry.Result {
	e, answer, err := a.execution, &a.response, a.err
	if err == nil {
		if err = e.accept(answer); err == nil {
			leader := e.client.router.findLeader(answer)
			if !a.request.isPublic {
				e.client.router.recordLeader(a.request.shard, leader)
			}
			return retry.Result{Status: retry.StatusAnswered, Leader: leader.index}
		}
		err = fmt.Errorf("%s: %w", answer.node.url, err)
	}
	e.hasUnprovenVerdict = e.hasUnprovenVerdict || errors.Is(err, errInvalidReceipt)
	result := retry.Result{Status: retry.StatusFailed, MayHaveApplied: !errors.Is(err, httppool.ErrNotSent)}
	problem, isProblem := errors.AsType[*api.Problem](err)
	if e.lastErr = err; !isProblem {
		return result
	}
	e.client.clusterClock.recordTime(problem.ClusterTime)
	switch {
	case isNodeFailure(problem.Status):
		result.Status = retry.StatusUnavailable
	case problem.Code == api.ProblemUnauthenticated && a.isStaleRead():
		result.Status, e.signedAt = retry.StatusUnavailable, time.Time{}
	case problem.Status == http.StatusTooManyRequests && problem.Code != api.ProblemQuotaExceeded:
		result.Status, result.RetryAfter = retry.StatusOverloaded, answer.retryAfter
	default:
		// A proxy may have sent an earlier copy.
		result.Status, result.MayHaveApplied = retry.StatusRejected, problem.IsExecuted || hasExpiredTimestamp(problem)
		if e.rejection = problem; e.isRejectionAmbiguous() {
			result.Status = retry.StatusCopyRejected
		}
	}
	return result
}

// isStaleRead reports whether a is a read whose timestamp is old by the wall clock, as after a suspend. A mutation
// from before a suspend may no longer be intended.
func (a *attempt) isStaleRead() bool {
	request := a.execution.request
	return !request.isPublic && !request.isMutation && time.Since(time.UnixMilli(a.response.credentials.timestamp)) > resignInterval
}

// isNodeFailure reports whether status says only that a node could not read or serve the request.
func isNodeFailure(status int) bool {
	return status >= http.StatusInternalServerError || status == http.StatusRequestTimeout || status == http.StatusRequestHeaderFieldsTooLarge
}

// hasExpiredTimestamp reports whether problem leaves open that a copy was executed before its timestamp expired.
func hasExpiredTimestamp(problem *api.Problem) bool {
	return problem.Code == api.ProblemUnauthenticated && problem.ClusterTime != 0 && !problem.IsUnexecuted
}

// isRejectionAmbiguous reports whether the rejection could hide the effect of another attempt. One that the log
// remembers holds for all copies with its signature. But it has no receipt, so it must not deny a signature that another attempt may have got.
func (e *execution) isRejectionAmbiguous() bool {
	code := e.rejection.Code
	isResolved := e.request.resolvesConflict && (code == api.ProblemRequestIDConflict || code == api.ProblemTransactionRejected)
	// reconciliation_required says itself that the outcome is unknown.
	if !e.request.isMutation || code == api.ProblemReconciliationRequired || isResolved {
		return false
	}
	isRemembered := code != api.ProblemQuotaExceeded && code != api.ProblemUnauthenticated && e.signatureCount <= 1
	return !isRemembered || e.rejection.IsExecuted || e.request.transaction != nil
}

func (e *execution) convertOutcome(outcome retry.Outcome) error {
	switch outcome {
	case retry.OutcomeAnswered:
		return nil
	case retry.OutcomeRejected:
		if e.rejection.Code == api.ProblemQuotaExceeded {
			return &QuotaError{Problem: e.rejection, RetryAfter: e.rejection.RetryAfter}
		}
		return e.rejection
	case retry.OutcomeAmbiguous:
		cause := fmt.Errorf("another copy of the request may have taken effect before one got %w", e.rejection)
		if hasExpiredTimestamp(e.rejection) {
			cause = fmt.Errorf("%w; correct the client's clock if it is slow", cause)
		}
		if e.rejection.Code == api.ProblemRequestIDConflict {
			return ambiguousConflictError{newUnknownOutcomeError(cause), e.rejection}
		}
		return newUnknownOutcomeError(cause)
	case retry.OutcomeExhausted:
		return fmt.Errorf("%w: %w", ErrUnavailable, e.lastErr)
	case retry.OutcomeQueueFull:
		return e.abandon(fmt.Errorf("%w: %w", ErrUnavailable, retry.ErrQueueFull))
	case retry.OutcomeCanceled:
		return e.abandon(e.ctx.Err())
	default:
		return e.abandon(context.DeadlineExceeded)
	}
}

func (e *execution) abandon(cause error) error {
	cause = newAbandonedError(cause, e.lastErr)
	if e.request.isMutation || e.hasUnprovenVerdict {
		return newUnknownOutcomeError(cause)
	}
	return cause
}
