package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/lib/slottime"
)

// maxSubmissionCount bounds the submissions of one call that end without a result. It lets the call pass two
// nodes that report a conflict falsely.
const maxSubmissionCount = 3

// expiryMargin is the least validity that a signed authorization has left, unless it never had twice that.
const expiryMargin = 2 * time.Second

const (
	// defaultTransactionLifetime is how long after their build bytes may be signed.
	defaultTransactionLifetime = 35 * time.Second
	// maxSigningSlots is how many slots after its request a blockhash may be signed. The rest of its lifetime is for sending.
	maxSigningSlots = slottime.BlockhashLifetime / 3
)

// unsignedBuilds maps Solana bytes that a call has left unsigned to their first build, so that a later call keeps their age.
var unsignedBuilds, _ = lru.New[string, time.Time](4096) // Only a size below 1 is an error.

// buildTerms is what a builder requires of the submission of its bytes.
type buildTerms struct {
	// deadline, unless it is zero, shortens the time in which they may be signed.
	deadline time.Time
	// renewHold, unless it is nil, is called every holdRenewalInterval until the cluster has answered.
	renewHold func(ctx context.Context)
	// keepFundsHeld, unless it is nil, is called if the bytes may still be signed when their submission ends.
	keepFundsHeld func()
}

// buildTermsKey is the context key of a *buildTerms.
type buildTermsKey struct{}

// getBuildTerms returns terms without effect if ctx is not that of a submission's build.
func getBuildTerms(ctx context.Context) *buildTerms {
	terms, _ := ctx.Value(buildTermsKey{}).(*buildTerms)
	return cmp.Or(terms, new(buildTerms))
}

// limitLifetime lets the bytes be signed for at most lifetime from now.
func (t *buildTerms) limitLifetime(lifetime time.Duration) {
	if deadline := time.Now().Add(lifetime); t.deadline.IsZero() || deadline.Before(t.deadline) {
		t.deadline = deadline
	}
}

// LimitBlockhashAge lets the bytes that a [TransactionBuilder] is building with ctx be signed for 50 slots from now, and at most
// 10 s. Call it before requesting a blockhash from a source of your own, with the recent duration of a slot, or zero if that is unknown.
func LimitBlockhashAge(ctx context.Context, slotDuration time.Duration) {
	getBuildTerms(ctx).limitLifetime(maxSigningSlots * min(cmp.Or(slotDuration, slottime.Default), slottime.Default))
}

// submission is one PUT of a payment's or a withdrawal's transaction.
type submission struct {
	api.PaymentRequest
	requestID string
	// withdrawal is nil for an agent's payment.
	withdrawal *api.Withdrawal
	// validUntil is the value of api.ValidUntilParameter, or zero.
	validUntil      int64
	latestTimestamp int64
}

// matchesPayment reports whether payment makes the transfer that s asks for, with any bytes.
func (s *submission) matchesPayment(payment *api.Payment) bool {
	switch {
	case payment.HasUnknownOutcome():
		return true
	case s.withdrawal == nil || payment.Withdrawal == nil:
		return payment.Intent == s.Intent && payment.Withdrawal == s.withdrawal
	}
	return payment.Intent == s.Intent && payment.Withdrawal.Units == s.withdrawal.Units
}

// repetition says why fresh bytes may avoid a submission's error.
type repetition int

const (
	noRepetition repetition = iota
	// afterCorrection means that the bytes were built for another time or limit than the cluster's.
	afterCorrection
	// afterOutage means that their lifetime passed without an answer. Only the client's timeout bounds these.
	afterOutage
)

// repeatSubmission calls submit again while that asks for it or the payment is approved, as after a
// signing timeout or a request whose timestamp was too old.
func (w *Wallet) repeatSubmission(
	ctx context.Context, submit func(ctx context.Context, latestTimestamp int64) (*api.Payment, repetition, error),
) (*api.Payment, error) {
	deadline := time.Now().Add(w.client.timeout)
	payment, next, err := submit(ctx, 0)
	var latestTimestamp int64
	for count := 0; ; {
		if err == nil && payment.Status == api.StatusApproved {
			latestTimestamp, next = payment.LatestTimestamp, afterCorrection
		}
		if next == afterCorrection {
			count++
		}
		if next == noRepetition || count == maxSubmissionCount {
			return payment, err
		}
		limited, cancel := context.WithDeadline(ctx, deadline)
		payment, next, err = submit(limited, latestTimestamp)
		cancel()
		err = wrapErrorAfterEffect(err)
	}
}

func (w *Wallet) buildAndSubmit(ctx context.Context, requestID string, intent api.Intent, builder TransactionBuilder) (*api.Payment, error) {
	if err := errors.Join(api.CheckID("request_id", requestID), intent.Validate()); err != nil {
		return nil, err
	}
	limit := w.validityHint.selectLimit()
	initialLimit := limit
	payment, err := w.submitFreshTransactions(ctx, submission{PaymentRequest: api.PaymentRequest{Intent: intent}, requestID: requestID}, builder, &limit)
	w.validityHint.recordCall(initialLimit, limit, payment)
	return payment, err
}

// submitFreshTransactions builds the bytes of s, and builds them again if the cluster finds them outdated.
// validityLimit, unless zero, shortens the default validity of an authorization, and each rejection updates it.
func (w *Wallet) submitFreshTransactions(ctx context.Context, s submission, builder TransactionBuilder, validityLimit *time.Duration) (*api.Payment, error) {
	var firstBuiltAt time.Time
	payment, err := w.repeatSubmission(ctx, func(ctx context.Context, latestTimestamp int64) (_ *api.Payment, next repetition, err error) {
		previous, terms := s.Transaction, buildTerms{}
		buildContext := context.WithValue(context.WithValue(ctx, maxValidityKey{}, *validityLimit), buildTermsKey{}, &terms)
		if s.Transaction, err = w.buildTransaction(buildContext, s.requestID, s.Intent, builder); err != nil {
			return nil, noRepetition, err
		}
		startedAt, builtAt := time.Now(), w.client.clusterClock.estimateTime()
		if w.address.Chain == api.ChainBase || !bytes.Equal(s.Transaction, previous) { // Equal bytes have the same, older blockhash.
			firstBuiltAt = startedAt
			if earlierBuiltAt, isRepeated := unsignedBuilds.Get(string(s.Transaction)); isRepeated {
				firstBuiltAt = earlierBuiltAt
			}
		}
		terms.limitLifetime(w.computeLifetime(s.Transaction, builtAt) - time.Since(firstBuiltAt))
		lifetime := max(terms.deadline.Sub(startedAt), 0)
		s.validUntil, s.latestTimestamp = builtAt.Add(lifetime).UnixMilli(), latestTimestamp
		stopRenewal := startHoldRenewal(ctx, terms.renewHold)
		payment, err := w.submitOrResume(ctx, s)
		stopRenewal()
		if terms.keepFundsHeld != nil && (errors.Is(err, ErrOutcomeUnknown) || err == nil && payment.Status == api.StatusSigning) {
			terms.keepFundsHeld()
		}
		rejection, _ := errors.AsType[*api.Problem](err)
		if rejection == nil || rejection.Code != api.ProblemTransactionRejected {
			return payment, noRepetition, err
		}
		if rejection.Reason == nil || rejection.Limits == nil {
			return nil, afterCorrection, err
		}
		limit := time.Duration(rejection.Limits.MaxAuthorizationSeconds) * time.Second
		switch isLate := rejection.ClusterTime >= s.validUntil; {
		case isLate && time.Since(startedAt) >= max(lifetime, resubmitDelay):
			next = afterOutage
		case isLate || w.address.Chain == api.ChainBase && (limit != *validityLimit || rejection.ClusterTime < builtAt.UnixMilli()):
			next = afterCorrection
		}
		*validityLimit = limit
		return nil, next, &InvalidTransactionError{Reason: *rejection.Reason, RequestID: s.requestID}
	})
	if w.address.Chain == api.ChainSolana && s.Transaction != nil && (err != nil || !payment.Status.IsFinal()) {
		unsignedBuilds.Add(string(s.Transaction), firstBuiltAt)
	}
	return payment, err
}

// computeLifetime returns how long after builtAt, in the cluster's time, transaction is worth signing.
func (w *Wallet) computeLifetime(transaction []byte, builtAt time.Time) time.Duration {
	lifetime := w.client.transactionLifetime
	if w.address.Chain != api.ChainBase {
		return min(lifetime, maxSigningSlots*slottime.Default)
	}
	terms, err := evm.DecodeReplayTerms(transaction)
	if err != nil || terms.Authorization == nil {
		return lifetime
	}
	validity := time.Unix(int64(terms.Authorization.ValidBefore), 0).Sub(builtAt)
	if validity > 2*expiryMargin {
		validity -= expiryMargin
	}
	return min(max(validity, 0), lifetime)
}

func (w *Wallet) buildTransaction(ctx context.Context, requestID string, intent api.Intent, builder TransactionBuilder) ([]byte, error) {
	transaction, err := builder.BuildTransaction(context.WithValue(ctx, solanaNetworkKey{}, w.client.manifest.Solana), w.address, requestID, intent)
	if errors.Is(err, ErrPayeeIsNoOwner) || errors.Is(err, ErrServerIsBehind) {
		transaction, err = w.findStoredTransaction(ctx, requestID, err)
	}
	if err != nil {
		return nil, fmt.Errorf("build the transaction of payment %q: %w", requestID, err)
	}
	return transaction, nil
}

// submitOrResume is like submit, but returns the stored payment if an earlier call sent other bytes for the
// same transfer.
func (w *Wallet) submitOrResume(ctx context.Context, s submission) (*api.Payment, error) {
	payment, err := w.submit(ctx, s)
	for count := 1; getProblemCode(err) == api.ProblemRequestIDConflict; count++ {
		stored, readErr := w.getStoredPayment(ctx, s.requestID)
		switch {
		case readErr == nil && s.matchesPayment(stored):
			return stored, nil
		case readErr == nil:
			return nil, err
		case getProblemCode(readErr) != api.ProblemNotFound:
			return nil, wrapErrorAfterEffect(readErr)
		case count == maxSubmissionCount: // An agent with limits cannot read another key's payment, so nothing confirms the conflict.
			return nil, wrapErrorAfterEffect(err)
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

func (w *Wallet) newSubmissionCall(s *submission) *call {
	s.PayeeWallet = cmp.Or(s.PayeeWallet, w.payeeWallet)
	path, body := paymentPath, any(s.PaymentRequest)
	if s.withdrawal != nil {
		path, body = withdrawalPath+"/transaction", api.WithdrawalTransaction{Transaction: s.Transaction}
	}
	request := w.client.newCall(http.MethodPut, path, w.business, w.id, s.requestID).withBody(body, api.MaxPaymentBodySize)
	if s.validUntil != 0 {
		request.target += "?" + api.ValidUntilParameter + "=" + strconv.FormatInt(s.validUntil, 10)
		request.resolvesConflict = true
	}
	request.latestTimestamp, request.transaction, request.isMultiplexed = s.latestTimestamp, s.Transaction, s.withdrawal == nil
	request.needsSealReceipt = !w.containsRequestID(s.Transaction, s.requestID)
	return request
}

func (w *Wallet) submit(ctx context.Context, s submission) (*api.Payment, error) {
	return fetch(ctx, w.client, w.newSubmissionCall(&s), func(payment *api.Payment) error {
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
