package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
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
		if c.polls.tryAcquire() {
			defer c.polls.release()
			break
		}
		payment, err := fetch(ctx, c, newRequest(0), verify)
		if err == nil && payment.Status == api.StatusSigning { // That status ends soon, so its poll may exceed the limit.
			break
		}
		if err != nil || payment.Status != api.StatusPendingApproval {
			return payment, err
		}
		if err := ctxtime.Sleep(ctx, min(time.Until(deadline), pollWait)); err != nil {
			return nil, err
		}
	}
	return fetchLongPoll(ctx, c, wait, newRequest, verify, func(payment *api.Payment) bool {
		return payment.Status != api.StatusPendingApproval && payment.Status != api.StatusSigning
	})
}

// DecidePayment sends the caller's first decision on a payment; [Client.ReplaceDecision] sends a later one. intent is
// what the approver saw; if it is not the payment's, the error is a request_id_conflict problem. A payment that
// is signing or final is returned unchanged, so check the result's status.
func (c *Client) DecidePayment(
	ctx context.Context, business, wallet, requestID string, decision api.Decision, intent api.Intent,
) (*api.Payment, error) {
	return c.ReplaceDecision(ctx, business, wallet, requestID, decision, intent, api.Hash{})
}

// ReplaceDecision is like [Client.DecidePayment] for a caller that may have decided before. previous is the caller's entry in
// the DecisionIDs of the payment that it saw, or zero without one. If the caller has decided since, the error is a
// version_conflict problem: show the payment to the approver again.
func (c *Client) ReplaceDecision(
	ctx context.Context, business, wallet, requestID string, decision api.Decision, intent api.Intent, previous api.Hash,
) (*api.Payment, error) {
	request := c.newCall(http.MethodPost, paymentPath+"/approvals", business, wallet, requestID).
		withBody(api.DecisionRequest{Decision: decision, Intent: intent}, api.MaxPaymentBodySize)
	if previous != (api.Hash{}) {
		request.target += "?" + api.PreviousDecisionParameter + "=" + previous.String()
	}
	return fetch[api.Payment](ctx, c, request, nil)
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
