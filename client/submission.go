package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
)

// maxSubmissionCount bounds the submissions of one call that end without a result. It lets the call pass two
// nodes that report a conflict falsely.
const maxSubmissionCount = 3

// expiryMargin is how long before its expiry a transaction is last sent: the time that a node may take.
const expiryMargin = 2 * time.Second

// defaultBlockhashLifetime leaves time to send a signed Solana transaction. Its blockhash is valid for about a
// minute, of which finalization has taken 13 s.
const defaultBlockhashLifetime = 35 * time.Second

// errTransactionExpiring ends the attempts of bytes that would soon be refused as expired.
var errTransactionExpiring = errors.New("the transaction was about to expire")

// errMaxValidityChanged discards unsubmitted bytes whose validity derives from an earlier policy.
var errMaxValidityChanged = errors.New("max_authorization_seconds has changed")

// submission is one PUT of a payment's or a withdrawal's transaction.
type submission struct {
	api.PaymentRequest
	request   *call
	requestID string
	// withdrawal is nil for an agent's payment.
	withdrawal *api.Withdrawal
}

func (w *Wallet) newPaymentSubmission(requestID string, sent api.PaymentRequest, latestTimestamp int64) *submission {
	request := w.client.newCall(http.MethodPut, paymentPath, w.business, w.id, requestID).withBody(sent, api.MaxPaymentBodySize)
	request.latestTimestamp = latestTimestamp
	return &submission{PaymentRequest: sent, request: request, requestID: requestID}
}

// matchesPayment reports whether payment makes the transfer that s asks for, with any bytes.
func (s *submission) matchesPayment(payment *api.Payment) bool {
	if s.withdrawal == nil || payment.Withdrawal == nil {
		return payment.Intent == s.Intent && payment.Withdrawal == s.withdrawal
	}
	return payment.Intent == s.Intent && payment.Withdrawal.Units == s.withdrawal.Units
}

func (w *Wallet) buildAndSubmit(ctx context.Context, requestID string, intent api.Intent, builder TransactionBuilder) (*api.Payment, error) {
	if err := errors.Join(api.CheckID("request_id", requestID), intent.Validate()); err != nil {
		return nil, err
	}
	return w.repeatSubmission(ctx, func(ctx context.Context, latestTimestamp int64) (*api.Payment, error) {
		for range maxSubmissionCount {
			if payment, err := w.submitFreshTransaction(ctx, requestID, intent, builder, latestTimestamp); !errors.Is(err, errMaxValidityChanged) {
				return payment, err
			}
		}
		return nil, newUnknownOutcomeError(errMaxValidityChanged)
	})
}

func (w *Wallet) submitFreshTransaction(ctx context.Context, requestID string, intent api.Intent, builder TransactionBuilder, latestTimestamp int64) (_ *api.Payment, err error) {
	request, limits := api.PaymentRequest{Intent: intent}, w.policy.limits.Load()
	if request.Transaction, err = w.buildTransaction(context.WithValue(ctx, maxValidityKey{}, limits.MaxValidity), requestID, intent, builder); err != nil {
		return nil, err
	}
	isBase, needsApproval := w.address.Chain == api.ChainBase, limits.needsApproval(intent.Amount)
	payment, err := w.runUntilExpiry(ctx, request.Transaction, func(attemptCtx context.Context) (*api.Payment, error) {
		if isBase && needsApproval || limits.version < w.policy.refusalVersion.Load() || !isAlwaysValid(builder, limits.Limits) {
			policyVersion, err := w.checkTransaction(attemptCtx, requestID, request)
			isStale := policyVersion != 0 && policyVersion != limits.version
			if isStale && hasDefaultValidity(builder) && (err != nil || limits.MaxValidity < defaultAuthorizationValidity) {
				if err := w.refreshPolicy(ctx, limits); err != nil {
					return nil, newUnknownOutcomeError(err) // An earlier call with requestID may have paid.
				}
				if w.policy.limits.Load().MaxValidity != limits.MaxValidity {
					return nil, errMaxValidityChanged
				}
			}
			if err != nil {
				return nil, err
			}
		}
		return w.submitOrResume(attemptCtx, w.newPaymentSubmission(requestID, request, latestTimestamp))
	})
	if err == nil && payment.PolicyVersion.Wallet > limits.version {
		hasStaleTiers := isBase && !needsApproval && payment.Status == api.StatusPendingApproval
		if hasStaleTiers || payment.Reason != nil && payment.Reason.Code == api.ReasonFeeLimitExceeded {
			w.policy.refusalVersion.Store(payment.PolicyVersion.Wallet)
		}
	}
	return payment, err
}

func hasDefaultValidity(builder TransactionBuilder) bool {
	authorization, isAuthorization := builder.(authorizationBuilder)
	return isAuthorization && authorization.validity == 0
}

// runUntilExpiry ends submit, which is a dry run and a submission, shortly before transaction expires.
// A slow local clock ends it too late, so a rejection that its expiry explains also gets errTransactionExpiring.
func (w *Wallet) runUntilExpiry(ctx context.Context, transaction []byte, submit func(context.Context) (*api.Payment, error)) (*api.Payment, error) {
	startedAt, lifetime := time.Now(), w.getLifetime(transaction)-expiryMargin
	if lifetime > expiryMargin && lifetime < 2*w.client.timeout {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, lifetime, errTransactionExpiring)
		defer cancel()
	}
	payment, err := submit(ctx)
	isUnanswered := errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, context.DeadlineExceeded)
	age := time.Since(startedAt)
	mayHaveExpired := w.address.Chain == api.ChainBase && lifetime > expiryMargin && age > expiryMargin && lifetime-age < api.MaxClockSkew
	if isUnanswered && errors.Is(context.Cause(ctx), errTransactionExpiring) || mayHaveExpired && hasExpiryCode(err) {
		err = fmt.Errorf("%w: %w", err, errTransactionExpiring)
	}
	return payment, err
}

// hasExpiryCode reports whether err has the code that a dry run or a submission gives an expired authorization.
func hasExpiryCode(err error) bool {
	if opaque, isOpaque := errors.AsType[opaqueError](err); isOpaque {
		err = opaque.cause
	}
	invalid, isInvalid := errors.AsType[*InvalidTransactionError](err)
	return isInvalid && invalid.Code == api.ReasonTransactionInvalid || getProblemCode(err) == api.ProblemInvalidRequest
}

// getLifetime returns the time until a transaction that was just built expires by the local clock, or zero if it never does.
func (w *Wallet) getLifetime(transaction []byte) time.Duration {
	if w.address.Chain == api.ChainSolana {
		return w.client.blockhashLifetime
	}
	terms, err := evm.DecodeReplayTerms(transaction)
	if err != nil || terms.Authorization == nil {
		return 0
	}
	return time.Until(time.Unix(int64(terms.Authorization.ValidBefore), 0))
}

// repeatSubmission calls submit again while the payment stays approved, because the request's timestamp
// was too old, or while an outage outlasts the bytes.
func (w *Wallet) repeatSubmission(ctx context.Context, submit func(ctx context.Context, latestTimestamp int64) (*api.Payment, error)) (*api.Payment, error) {
	deadline := time.Now().Add(w.client.timeout)
	payment, err := submit(ctx, 0)
	isApproved := func() bool { return err == nil && payment.Status == api.StatusApproved }
	if !isApproved() && !errors.Is(err, errTransactionExpiring) {
		return payment, err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var latestTimestamp int64
	for count := 1; errors.Is(err, errTransactionExpiring) || isApproved() && count < maxSubmissionCount; {
		wrapError := newUnknownOutcomeError
		if isApproved() {
			count, latestTimestamp, wrapError = count+1, payment.LatestTimestamp, wrapErrorAfterEffect
		}
		if payment, err = submit(ctx, latestTimestamp); err != nil {
			err = wrapError(err)
		}
	}
	return payment, err
}

func (w *Wallet) buildTransaction(ctx context.Context, requestID string, intent api.Intent, builder TransactionBuilder) ([]byte, error) {
	transaction, err := builder.BuildTransaction(context.WithValue(ctx, solanaNetworkKey{}, w.client.manifest.Solana), w.address, requestID, intent)
	if err != nil {
		return nil, fmt.Errorf("build the transaction of payment %q: %w", requestID, err)
	}
	return transaction, nil
}

// submitOrResume is like submit, but returns the stored payment if an earlier call sent other bytes for the
// same transfer.
func (w *Wallet) submitOrResume(ctx context.Context, s *submission) (*api.Payment, error) {
	s.request.resolvesConflict = true
	payment, err := w.submit(ctx, s)
	for count := 1; getProblemCode(err) == api.ProblemRequestIDConflict; count++ {
		stored, readErr := w.getStoredPayment(ctx, s.requestID)
		switch {
		case readErr == nil && s.matchesPayment(stored):
			return stored, nil
		case readErr == nil:
			return nil, err
		case getProblemCode(readErr) != api.ProblemNotFound || count == maxSubmissionCount:
			return nil, wrapErrorAfterEffect(readErr)
		}
		// The conflict was false, and the node that reported it may still pass the request on.
		if payment, err = w.submit(ctx, s); getProblemCode(err) != api.ProblemRequestIDConflict {
			err = wrapErrorAfterEffect(err)
		}
	}
	return payment, err
}

func (w *Wallet) getStoredPayment(ctx context.Context, requestID string) (*api.Payment, error) {
	payment, err := w.GetPayment(ctx, requestID, 0)
	if err == nil && payment.Status == api.StatusSigning {
		return w.GetPayment(ctx, requestID, pollWait)
	}
	return payment, err
}

func (w *Wallet) submit(ctx context.Context, s *submission) (*api.Payment, error) {
	s.request.transaction, s.request.needsSealReceipt = s.Transaction, !w.containsRequestID(s.Transaction, s.requestID)
	return fetch(ctx, w.client, s.request, func(payment *api.Payment) error {
		if !s.matchesPayment(payment) {
			return fmt.Errorf("the answer has intent %+v and withdrawal %+v, expected %+v and %+v", payment.Intent, payment.Withdrawal, s.Intent, s.withdrawal)
		}
		return w.verifyPayment(s.requestID, payment)
	})
}

// containsRequestID reports whether transaction has the nonce or the final memo that the SDK's builders derive
// from requestID. A signature of such bytes cannot be another payment's.
func (w *Wallet) containsRequestID(transaction []byte, requestID string) bool {
	if w.address.Chain == api.ChainBase {
		nonce := evm.DeriveNonce(requestID)
		return bytes.Contains(transaction, hex.AppendEncode(nil, nonce[:]))
	}
	// The memo has no accounts, and the message has no lookup tables.
	return bytes.HasSuffix(transaction, fmt.Appendf([]byte{0, byte(len(requestID))}, "%s\x00", requestID))
}
