package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
)

// ErrOutcomeUnknown matches, through errors.Is, the error of a call that may have taken effect.
// It is not a failure: repeat the call with the same request ID, never with a new one.
var ErrOutcomeUnknown = errors.New("outcome unknown")

// ErrAccessRevoked matches an [ErrOutcomeUnknown] that a retry with the same key cannot resolve, because the
// key has lost its role.
var ErrAccessRevoked = fmt.Errorf("%w: the payment may be signed, and only a key that still has the role can resume it, with the same request ID", ErrOutcomeUnknown)

// ErrUnavailable matches, through errors.Is, the error of a call to which no node gave a valid answer. If the
// call may have taken effect, the error also matches [ErrOutcomeUnknown].
var ErrUnavailable = errors.New("no valid answer")

// newAbandonedError returns the error of a call whose retries ended with cause, a context's error. lastErr is that
// of the last attempt, or nil.
func newAbandonedError(cause, lastErr error) error {
	if errors.Is(cause, context.DeadlineExceeded) {
		cause = fmt.Errorf("%w: %w", ErrUnavailable, cause)
	}
	if lastErr == nil {
		return cause
	}
	return fmt.Errorf("%w (last error: %s)", cause, lastErr.Error())
}

// newUnknownOutcomeError wraps cause, unless that says that nothing changed: a caller that tests for
// *api.Problem or *InvalidTransactionError first must not mistake an unknown outcome for one.
func newUnknownOutcomeError(cause error) error {
	switch {
	case errors.Is(cause, ErrOutcomeUnknown):
		return cause
	case getProblemCode(cause) != "" || isInvalidTransaction(cause):
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, opaqueError{cause})
	}
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause)
}

// ambiguousConflictError is an unknown outcome in which one copy of a request got conflict, and another may have taken effect.
type ambiguousConflictError struct {
	error
	conflict *api.Problem
}

func (e ambiguousConflictError) Unwrap() error { return e.error }

// opaqueError has the text of cause, and hides it from errors.As.
type opaqueError struct{ cause error }

func (e opaqueError) Error() string { return e.cause.Error() }

// wrapErrorAfterEffect returns the error of a call whose earlier step has taken effect. It keeps an
// *InvalidTransactionError and a failed preflight, which also ask for the same request ID: a retry without a correction would never end.
func wrapErrorAfterEffect(err error) error {
	if err == nil || isInvalidTransaction(err) || isFailedPreflight(err) || getProblemCode(err) == api.ProblemReconciliationRequired {
		return err
	}
	if getProblemCode(err) == api.ProblemForbidden {
		return fmt.Errorf("%w: %s", ErrAccessRevoked, err.Error())
	}
	return newUnknownOutcomeError(err)
}

// getProblemCode returns "" unless err is an *api.Problem.
func getProblemCode(err error) api.ProblemCode {
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		return problem.Code
	}
	return ""
}

func isInvalidTransaction(err error) bool {
	_, isInvalid := errors.AsType[*InvalidTransactionError](err)
	return isInvalid
}

// RefusedError reports a payment that is refused for good. No signature exists or ever will.
type RefusedError struct {
	api.Reason
	Payment *api.Payment
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("payment %q refused: %s: %s; the refusal is final for this ID", e.Payment.RequestID, e.Code, e.Message)
}

// InvalidTransactionError reports bytes that the cluster does not sign. The same request ID still takes
// corrected ones, and keeps any reservation of an earlier submission.
type InvalidTransactionError struct {
	api.Reason
	RequestID string
}

func (e *InvalidTransactionError) Error() string {
	return fmt.Sprintf("the cluster rejects the transaction of payment %q: %s: %s; correct it and retry with the same ID, "+
		"under which an earlier submission may still reserve the amount", e.RequestID, e.Code, e.Message)
}

// FailedError reports a payment for which a signer sent a bad share. The amount stays counted, and
// that operator may hold a valid signature: check the chain before paying again.
type FailedError struct {
	api.Reason
	Payment *api.Payment
}

func (e *FailedError) Error() string {
	return fmt.Sprintf("payment %q failed and may still reach the chain: %s; check the chain before paying again", e.Payment.RequestID, e.Message)
}

// QuotaError reports a call that a quota stopped. It is no refusal: the cluster recorded nothing, and the
// same request ID can be used again.
type QuotaError struct {
	// Problem has the code quota_exceeded, and names the quota in its Detail.
	Problem *api.Problem
	// RetryAfter is how long the quota is expected to last.
	RetryAfter time.Duration
}

func (e *QuotaError) Error() string {
	return fmt.Sprintf("%v; this call recorded nothing, and can be repeated in %s", e.Problem, e.RetryAfter)
}

func (e *QuotaError) Unwrap() error { return e.Problem }

// PendingChangeError reports an admin change that is recorded but not in effect, because the
// business's admin quorum requires more admins to send the same change, or it waits until Change.NotBefore.
type PendingChangeError struct {
	Change *api.Change
}

func (e *PendingChangeError) Error() string {
	if notBefore := e.Change.NotBefore; !notBefore.IsZero() {
		return fmt.Sprintf("change %s waits for the business's withdrawal_delay_seconds until %s, and an admin's freeze of the business cancels it",
			e.Change.ID, notBefore.Add(time.Second-1).UTC().Format(time.RFC3339))
	}
	return fmt.Sprintf("change %s is pending: %d of %d admins have sent it", e.Change.ID, len(e.Change.SentBy), e.Change.Required)
}
