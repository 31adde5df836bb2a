package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
)

// GetPayment returns a payment in any state, with its transaction. A positive wait, at most
// api.MaxWait, holds the call while the payment is pending_approval or signing. A receipt binds a signed
// payment's transaction to requestID. Unlike [Wallet.GetPayment], it does not verify the signature,
// so an approver's key can use it.
func (c *Client) GetPayment(ctx context.Context, business, wallet, requestID string, wait time.Duration) (*api.Payment, error) {
	return c.fetchPayment(ctx, c.newCall(http.MethodGet, paymentPath, business, wallet, requestID), wait, nil)
}

func (c *Client) fetchPayment(ctx context.Context, read *call, wait time.Duration, verify func(*api.Payment) error) (*api.Payment, error) {
	newRequest := func(wait time.Duration) *call {
		request := *read
		request.needsSealReceipt = true
		if wait > 0 {
			request.target += fmt.Sprintf("?wait=%dms", wait.Milliseconds())
		}
		return &request
	}
	wait = min(wait, api.MaxWait)
	for deadline := time.Now().Add(wait); wait > 0; wait = time.Until(deadline) {
		if c.transport.tryAcquirePoll() {
			defer c.transport.releasePoll()
			break
		}
		payment, err := fetch(ctx, c, newRequest(0), verify)
		if err == nil && payment.Status == api.StatusSigning { // That status ends soon, so its poll may exceed the limit.
			break
		}
		if err != nil || payment.Status != api.StatusPendingApproval {
			return payment, err
		}
		if err := sleep(ctx, min(time.Until(deadline), pollWait)); err != nil {
			return nil, err
		}
	}
	return fetchLongPoll(ctx, c, wait, newRequest, verify, func(payment *api.Payment) bool {
		return payment.Status != api.StatusPendingApproval && payment.Status != api.StatusSigning
	})
}

// DecidePayment approves or rejects a payment, or retracts the caller's approval. intent is what the
// approver saw; if it is not the payment's, the error is a request_id_conflict problem. A payment that
// is signing or final is returned unchanged, so check the result's status.
func (c *Client) DecidePayment(
	ctx context.Context, business, wallet, requestID string, decision api.Decision, intent api.Intent,
) (*api.Payment, error) {
	request := c.newCall(http.MethodPost, paymentPath+"/approvals", business, wallet, requestID).
		withBody(api.DecisionRequest{Decision: decision, Intent: intent}, api.MaxPaymentBodySize)
	payment, err := fetch[api.Payment](ctx, c, request, nil)
	// A stop must work from any clock, but one that was only delayed stays void. An approval must not override
	// a decision that its sender has not seen.
	if conflict, _ := errors.AsType[*api.Problem](err); conflict != nil && conflict.LatestTimestamp > time.Now().UnixMilli() && decision != api.DecisionApprove {
		repeated := *request
		repeated.latestTimestamp = conflict.LatestTimestamp
		return fetch[api.Payment](ctx, c, &repeated, nil)
	}
	return payment, err
}

// CancelPayment cancels a payment that is pending_approval or approved. It returns any other
// payment unchanged, so check the result's status.
func (c *Client) CancelPayment(ctx context.Context, business, wallet, requestID string) (*api.Payment, error) {
	return fetch[api.Payment](ctx, c, c.newCall(http.MethodDelete, paymentPath, business, wallet, requestID), nil)
}

// CheckPayment returns what the policy would say to a payment now. It reserves nothing.
func (c *Client) CheckPayment(ctx context.Context, business, wallet string, payment api.CheckRequest) (*api.CheckResult, error) {
	request := c.newCall(http.MethodPost, walletPath+"/check", business, wallet).withBody(payment, api.MaxPaymentBodySize)
	request.isMutation = false
	return fetch[api.CheckResult](ctx, c, request, nil)
}
