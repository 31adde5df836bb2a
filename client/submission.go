package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/cuvane/cuvane/api"
)

// maxSubmissionCount bounds the submissions of one call that end without a result. It lets the call pass two
// nodes that report a conflict falsely.
const maxSubmissionCount = 3

// submission is one PUT of a payment's or a withdrawal's transaction.
type submission struct {
	api.PaymentRequest
	request   *call
	requestID string
	// withdrawal is nil for an agent's payment.
	withdrawal *api.Withdrawal
}

func (w *Wallet) newPaymentSubmission(requestID string, sent api.PaymentRequest) *submission {
	request := w.client.newCall(http.MethodPut, paymentPath, w.business, w.id, requestID).withBody(sent, api.MaxPaymentBodySize)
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
	transaction, err := w.buildTransaction(ctx, requestID, intent, builder)
	if err != nil {
		return nil, err
	}
	request := api.PaymentRequest{Intent: intent, Transaction: transaction}
	if !isAlwaysValid(builder, w.limits) {
		if err := w.checkTransaction(ctx, requestID, request); err != nil {
			return nil, err
		}
	}
	return w.submitOrResume(ctx, w.newPaymentSubmission(requestID, request))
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
			return nil, newUnknownOutcomeError(readErr)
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
	return fetch(ctx, w.client, s.request, func(payment *api.Payment) error {
		if !s.matchesPayment(payment) {
			return fmt.Errorf("the answer has intent %+v and withdrawal %+v, expected %+v and %+v", payment.Intent, payment.Withdrawal, s.Intent, s.withdrawal)
		}
		payment.Transaction = bytes.Clone(s.Transaction)
		return w.verifyPayment(s.requestID, payment)
	})
}
